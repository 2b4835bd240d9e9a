// The rows of a run in the orders that checks and figures need.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "lab/check/rows.h"

namespace meshtime::check {

/// The half-width that counts as tight.
inline constexpr Nanos kTight = 200 * kMicrosecond;
/// How long after a fault ends its device stays exempt, and how soon a provable fault must be flagged.
inline constexpr Nanos kGrace = 60 * kSecond;
/// A mine has this long to mend after it starts, and after anything but a fault disturbs it.
inline constexpr Nanos kMending = 300 * kSecond;
/// How long the loss of devices, or a fault, may stop the service of the others.
inline constexpr Nanos kHandOver = 120 * kSecond;
inline constexpr double kInfinity = std::numeric_limits<double>::infinity();
inline constexpr double kNotKnown = std::numeric_limits<double>::quiet_NaN();

using Observations = std::vector<const Observation*>;

struct Round {
  std::uint32_t number = 0;
  Nanos true_ns = 0;   ///< Of its earliest row.
  Observations sound;  ///< By device.
  Observations faulty;
};

/// Refers into an outcome, which must outlive it and not change. Throws BadInput for an unknown device.
class Index {
 public:
  explicit Index(const Outcome& outcome);

  [[nodiscard]] const Outcome& outcome() const { return *outcome_; }
  [[nodiscard]] const Setup& setup() const { return outcome_->setup; }
  /// By true time.
  [[nodiscard]] const std::vector<Round>& rounds() const { return rounds_; }
  /// The rounds in [from, to).
  [[nodiscard]] std::span<const Round> rounds(Nanos from, Nanos to) const;
  /// Every answer and issued stamp, by true time.
  [[nodiscard]] const Observations& history() const { return history_; }
  /// One device's share of `history`.
  [[nodiscard]] const Observations& track(Device device) const { return tracks_[device]; }
  /// The part of a track in [from, to).
  [[nodiscard]] std::span<const Observation* const> track(Device device, Nanos from, Nanos to) const;
  /// Whether a fault, or the grace after it, exempts the device at any instant in [from, to].
  [[nodiscard]] bool exempt(Device device, Nanos from, Nanos to) const;

  /// From its revocation on, a device is in no round and no figure. Its answers must still be true.
  [[nodiscard]] bool revoked(const Observation& seen) const {
    return seen.true_ns >= revoked_from_[seen.device];
  }

  [[nodiscard]] Nanos settled_ns() const { return setup().start_ns + setup().settle_ns; }
  [[nodiscard]] Nanos end_ns() const { return setup().start_ns + setup().duration_ns; }
  /// Seconds since the start of the run.
  [[nodiscard]] double seconds(Nanos true_ns) const;

 private:
  const Outcome* outcome_;
  std::vector<Nanos> revoked_from_;
  std::vector<Round> rounds_;
  Observations history_;
  std::vector<Observations> tracks_;
  std::vector<std::vector<const FaultRow*>> faults_;
};

inline double in_seconds(Nanos span) { return static_cast<double>(span) / 1e9; }
inline double in_micros(Nanos span) { return static_cast<double>(span) / 1e3; }

/// In microseconds. An absent interval is infinitely wide.
template <class T>
double half_width_us(const std::optional<Interval<T>>& interval) {
  return interval ? in_micros(interval->width()) / 2 : kInfinity;
}

/// Mesh time less true time, in microseconds; NaN for an answer with no time.
double offset_us(const Observation& seen);

/// Synchronized, and within `kTight`.
bool is_tight(const Answer& answer);
/// The group interval is within `kTight`.
bool is_group_tight(const Answer& answer);

/// The group that most sound devices have an interval in; 0 if none has one.
GroupId largest_group(const Round& round);

/// The least value that at least `share` of them do not exceed; NaN if there are none. Reorders `values`.
double percentile(std::vector<double>& values, double share);

/// Whether the event chose the device.
bool chose(const Event& event, Device device);
/// The `how` of a lie, else the `do`.
const std::string& kind_of(const Event& event);
/// Whether the fault is one of those that the event began.
bool caused(const Event& event, const FaultRow& fault);
/// Whether the event destroys its devices, or restarts them with an old or empty disk.
bool loses_disks(const Event& event);
/// Whether its devices stop, or are shut out, for a while or for good.
bool takes_away(const Event& event);
/// The same, or a cut.
bool is_loss(const Event& event);
/// Whether its devices stop, and start again.
bool restarts(const Event& event);
/// Whether it jams more than the quarter of the channels that a mine must do without.
bool jams_much(const Event& event);
/// Whether it takes so many of its devices' frames that they cannot be told from devices that have gone.
bool drowns(const Event& event);
/// Whether the event takes away devices, links, disks or air, so that the usual quality is not owed.
bool disturbs(const Event& event);
/// Whether its devices cannot save a record while it lasts.
bool stops_stamps(const Event& event);
/// Whether it is a burst of more stamps than any radio is meant to carry.
bool floods(const Event& event);
/// Whether it is under way at any instant in [from, to].
bool lasts_into(const Event& event, Nanos from, Nanos to);
/// One of the event's numeric keys, or zero.
double value_of(const Event& event, const std::string& key);

}  // namespace meshtime::check
