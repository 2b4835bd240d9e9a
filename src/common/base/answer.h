// What a device says when it is asked the time.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "common/base/names.h"
#include "common/base/time.h"

namespace meshtime {

enum class Status : std::uint8_t { unsynchronized, holdover, synchronized };

/// Why an answer is not `synchronized`.
enum class Reason : std::uint8_t {
  none,
  starting,
  too_few_neighbours,
  no_quorum,
  no_survey,
  confirming_floor,
  lease_expired,
  own_clock_fault,
  alone_too_long,
  before_history,
  daemon_silent,
  awaiting_anchor,
  placing_datum,
  voters_cannot_save,
  earlier_time_unknown,
  other_time,
  awaiting_lease,
  revoked,
  earlier_time_lost,
  /// Only of a stamp. Its counter is the reading when it was logged, and says nothing of when its event was.
  earlier_capture,
};

struct Answer {
  Status status = Status::unsynchronized;
  Reason reason = Reason::starting;
  Counter counter;
  BootId boot = 0;
  EraId era;  ///< Intervals of different eras cannot be compared.
  /// `time` and `interval` are absent when the status is `unsynchronized`. The other intervals need not be.
  std::optional<MeshTime> time;
  std::optional<Interval<MeshTime>> interval;
  bool anchored = false;
  GroupId group = 0;  ///< Meaningful only with `group_interval`.
  std::optional<Interval<MeshTime>> group_interval;
  std::optional<Interval<TrueTime>> true_interval;

  friend bool operator==(const Answer&, const Answer&) = default;
};

/// The parts of a half-width. They add up to it.
struct BoundTerms {
  Nanos upstream = 0;  ///< What the vouching neighbours claimed.
  Nanos link = 0;      ///< The last hop.
  Nanos age = 0;       ///< Wander, shock and doubt about the rate, since the instant that was surveyed.
  Nanos datum = 0;     ///< Disagreement between the datum's members.
  Nanos expiry = 0;    ///< The margin of a hand-over, or widening with no lease.
  Nanos cover = 0;     ///< Stretching to hold true time and the device's own clock.
};

/// Bounds on any instant from the reading of `first` to that of `last`. It has `first`'s counter, and no
/// `time`.
Answer spanning(const Answer& first, const Answer& last);

std::string_view name(Status status);
/// One line for people.
std::string_view describe(Reason reason);
/// What an operator can do about it. Empty if it passes by itself.
std::string_view advice(Reason reason);

}  // namespace meshtime
