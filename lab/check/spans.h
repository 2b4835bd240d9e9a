// Measurements over a span of a run, from which the goals of each kind of event are built.
#pragma once

#include <functional>
#include <set>

#include "lab/check/flags.h"
#include "lab/check/standard.h"

namespace meshtime::check {

inline constexpr double kTightUs = 200;

using DeviceFilter = std::function<bool(Device)>;
using IntervalField = std::optional<Interval<MeshTime>> Answer::*;

/// The goals of one event. Instants are true time, and spans are [from, to).
class EventGoals {
 public:
  EventGoals(const Index& run, const std::vector<Moment>& timeline, const Standard& kind,
             const Event& happening, Goals& goals);

  void add(std::string figure, std::string unit, double value, Limit limit = {}, std::string remark = {});

  /// Adds the time from `from` to the first round from which `holds` stays true, so sparse rounds can only
  /// make it longer. It watches for 300 s or twice the limit, or until `until`, and asks about the rounds in
  /// order. Infinite if the last round fails, unless another event cut the watch short of the limit.
  void add_recovery(std::string figure, Nanos from, Nanos until, Limit limit,
                    const std::function<bool(const Round&)>& holds);
  /// The same until the next disturbance, for `good` being true of 99% of the counted devices.
  void add_share_again(std::string figure, Nanos from, Limit limit,
                       const std::function<bool(const Answer&)>& good, const DeviceFilter& counted = {});
  /// Adds the p99 over the sound answers of the span.
  void add_half_width(std::string figure, Nanos from, Nanos to, IntervalField interval,
                      const DeviceFilter& counted = {});

  [[nodiscard]] bool chose(Device device) const { return chosen_.contains(device); }
  [[nodiscard]] const Moment& moment(const Round& round) const;
  /// Whether any round of the span has an anchored device.
  [[nodiscard]] bool anchored(Nanos from, Nanos to) const;
  /// Whether an event of this kind, other than this one, lasts into [from, to].
  [[nodiscard]] bool overlapped_by(std::string_view action, Nanos from, Nanos to) const;
  /// When the next event after `from` that may widen bounds begins or ends; else the end of the run. Losses
  /// that follow within seconds are part of the same accident.
  [[nodiscard]] Nanos next_disturbance(Nanos from) const;

  const Index& index;
  const Standard& standard;
  const Event& event;
  const Nanos end;  ///< Of the event, or of the run if that comes first.
  const bool ends;  ///< Before the run does.

 private:
  std::set<Device> chosen_;
  const std::vector<Moment>* timeline_;
  Goals* goals_;
};

Goals whole_run_goals(const Index& index, const std::vector<Moment>& timeline, const Figures& figures,
                      const Standard& standard);
void add_cut_goals(EventGoals& goals);
void add_kill_goals(EventGoals& goals);
/// One goal covers all the stops of a run.
void add_stop_goals(EventGoals& goals);
/// For a lie, a broken clock or a wrong feed.
void add_fault_goals(EventGoals& goals, const std::vector<FaultResponse>& responses);
/// For every other kind of event.
void add_event_goals(EventGoals& goals);

/// Whether most of the mine loses its power, and gets it back.
bool is_blackout(const Index& index, const Event& event);
/// The p99 over the minute before that instant.
double usual_us(const Index& index, Nanos at);
/// The widest answer in [from, to), but for those of devices that started less than a minute before.
double widest_settled_us(const Index& index, Nanos from, Nanos to);
/// When the last stamp of a burst is asked for.
Nanos burst_end(const Event& event);
/// Over the counted stamps that sound devices issued. One that is not archived when the run ends is left out
/// if it is younger than `allowed`, and else is infinitely late.
double archive_delay_p99_s(const Index& index, Nanos allowed,
                           const std::function<bool(const StampRow&)>& counted);

}  // namespace meshtime::check
