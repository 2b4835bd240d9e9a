// Measurements over a span of a run, from which the goals of each kind of event are built.
#pragma once

#include <functional>

#include "lab/check/flags.h"
#include "lab/check/goals.h"

namespace meshtime::check {

inline constexpr double kTightUs = 200;

using DeviceFilter = std::function<bool(Device)>;
using IntervalField = std::optional<Interval<MeshTime>> Answer::*;

/// The goals of one event. Instants are true time, and spans are [from, to).
class EventGoals {
 public:
  EventGoals(const Index& run, const std::vector<Moment>& timeline, const Event& happening, Goals& goals);

  void add(std::string figure, std::string unit, double value, double most = kInfinity,
           double least = -kInfinity);

  /// Adds how long after `from` a round last failed `holds`, watching for twice the limit and a minute, or
  /// until `until`. That is a lower bound, exact to the gap between rounds. Infinite if it never held again.
  void add_recovery(std::string figure, Nanos from, Nanos until, double limit_s,
                    const std::function<bool(const Round&)>& holds);
  /// The same until the next disturbance, for 99% of devices being tight.
  void add_tight_again(std::string figure, Nanos from, double limit_s);
  /// Adds the p99 over the sound answers of the span.
  void add_half_width(std::string figure, Nanos from, Nanos to, IntervalField interval,
                      const DeviceFilter& counted = {});

  [[nodiscard]] const Moment& moment(const Round& round) const;
  /// Whether any round of the span has an anchored device.
  [[nodiscard]] bool anchored(Nanos from, Nanos to) const;
  /// Whether an event of this kind, other than this one, lasts into [from, to].
  [[nodiscard]] bool overlapped_by(std::string_view action, Nanos from, Nanos to) const;
  /// When the next event after `from` that may widen bounds begins or ends; else the end of the run.
  [[nodiscard]] Nanos next_disturbance(Nanos from) const;

  const Index& index;
  const Event& event;
  const Nanos end;  ///< Of the event, or of the run if that comes first.
  const bool ends;  ///< Before the run does.

 private:
  const std::vector<Moment>* timeline_;
  Goals* goals_;
};

void add_cut_goals(EventGoals& goals);
/// For a lie, a broken clock or a wrong feed.
void add_fault_goals(EventGoals& goals, const std::vector<FaultResponse>& responses);
/// For every other kind of event.
void add_event_goals(EventGoals& goals);

/// Whether the event takes away devices, links or disks, so that the usual quality is not owed throughout.
bool disturbs(const Event& event);

}  // namespace meshtime::check
