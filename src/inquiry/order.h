// What stamps prove about the order of their events, and about the true time between them.
#pragma once

#include <vector>

#include "device/bounds/track.h"
#include "device/record/record.h"
#include "device/wire/datum.h"
#include "inquiry/stretches.h"
#include "verify/corroboration.h"

namespace meshtime::inquiry {

/// How far a stamp rests on more than its issuer's word. See docs/evidence.md.
struct Witnessing {
  std::size_t vouching = 0;     ///< Holders that bear out every bound that it states.
  std::optional<Nanos> within;  ///< They had its record at most this long after its stated time.
  /// On each scale, from its counter reading until they had its record. Empty unless a pair vouches.
  Answer span;
  bool vouched = false;  ///< A pair is among those holders.
};
Witnessing witnessing_of(const Answer& stated, const Corroboration& heard);

/// Bounds on a clock that both sides of a split share. See inquiry/notes/hindsight.h.
struct Hindsight {
  Name name;
  Interval<MeshTime> bounds;
};

/// What is known about the instant of one event.
struct Timing {
  DeviceId device = 0;
  Answer answer;  ///< The stamp's, narrowed by any notes.
  Ratings ratings;
  /// Other answers of the same start, to which notes tie the event through the issuer's counter.
  std::vector<Answer> landmarks;
  std::int64_t excess_ppb = 0;  ///< How far outside its rating that counter's rate may have been meanwhile.
  bool in_doubt = false;        ///< By its judgement; see inquiry/judge/judge.h.
  Witnessing witnessing;
  /// The stretch of the issuer's counter around it that is known to be unbroken.
  std::optional<Interval<Counter>> unbroken;
  bool rewound = false;  ///< The counter had that reading twice, or it is not the event's.
  /// For a stamp with no time: when it was if its issuer's counter was sound, which nobody was there to see.
  /// It proves nothing.
  std::optional<Interval<MeshTime>> estimate;
  Seam seam{};
  bool knows_its_seam = true;  ///< Not if it was made before its device could learn of a blackout.
  bool no_later_than = false;  ///< See `may_be_a_retry`.
  std::optional<Hindsight> hindsight;

  /// With any estimate as its interval: for saying where its device was, and not for proving.
  [[nodiscard]] Answer likely() const;
};

/// `counter` is what an archive shows of that start.
Timing timing_of(const Entry& entry, std::size_t index, const Stretches& counter = {});

enum class Order : std::uint8_t { before, after, cannot_tell };
enum class Basis : std::uint8_t {
  none,
  counter,
  group,
  mine,
  true_time,
  landmarks,
  calendars,
  links,
  trails
};

/// A bound on a gap from trails that tie two counters. See inquiry/pairs/pair_book.h.
struct TiedGap {
  Interval<Nanos> gap;
  Interval<Nanos> trails;     ///< How long after one of the stamps the first was made, and the last.
  std::size_t hops = 0;       ///< Of links between the issuers, or 0 if it is by their own trails' intervals.
  bool by_a_vehicle = false;  ///< Nobody else logs a vehicle's counter, so its own journal is believed.
};

struct Comparison {
  Order order = Order::cannot_tell;  ///< Of the first event, against the second.
  /// Bounds on the second event's true time less the first's. Absent if they share no scale, or on a
  /// conflict.
  std::optional<Interval<Nanos>> gap;
  Basis basis = Basis::none;  ///< The narrowest of the scales; `gap` is the overlap of them all.
  bool conflict = false;      ///< Two scales contradict each other, so an issuer was faulty.
  /// Neighbours held the earlier record before the later stamp's instant, so the order of the stamps holds
  /// even if an issuer lied. Otherwise it is the issuers' word.
  bool witnessed = false;
  std::optional<TiedGap> tied;  ///< For the bases `links` and `trails`.
};

/// Right whenever both issuers were sound. Says nothing of an event that is in doubt. `tied` counts only
/// where it is the narrowest, so that the basis always shows it.
Comparison compare(const Timing& first, const Timing& second, const std::optional<TiedGap>& tied = {});

/// A span on one clock, as it may be on another whose rate is within `ppb` of it.
inline Interval<Nanos> stretched(Interval<Nanos> gap, std::int64_t ppb) {
  return {gap.earliest - drift(gap.earliest, ppb), gap.latest + drift(gap.latest, ppb)};
}

/// As in `-12.5 to 310.2 us` or `1.830121 to 1.830977 s`, rounded outward.
std::string format_gap(Interval<Nanos> gap);
std::string_view name(Order order);
std::string_view name(Basis basis);

/// Whether sums on an interval stay inside 64 bits. No sound device gives one that fails.
template <class T>
constexpr bool in_range(const std::optional<Interval<T>>& interval) {
  constexpr Nanos kSlack = Nanos{1} << 58U;
  return interval && interval->earliest.ns >= -kSlack && interval->earliest <= interval->latest &&
         interval->latest.ns <= 17 * kSlack;
}

/// Where an answer lies, for choosing and not for proving: its interval, or else its bounds on true time,
/// or else its group interval.
std::optional<Interval<MeshTime>> rough_interval(const Answer& answer);

/// Whether it has true time, or mesh time where that is not `astray`. A group's time may be any distance from
/// both.
inline bool is_dated(const Answer& answer, bool astray) {
  return in_range(answer.true_interval) || (!astray && in_range(answer.interval));
}
/// The hull of the rough intervals of an entry's stamps and trails.
std::optional<Interval<MeshTime>> stated_span(const Entry& entry);

/// Narrows `known` to its overlap with `more`. False, and no change, if they have none.
template <class T>
bool narrow(std::optional<Interval<T>>& known, const Interval<T>& more) {
  const Interval<T> both =
      known ? Interval<T>{std::max(known->earliest, more.earliest), std::min(known->latest, more.latest)}
            : more;
  if (both.earliest > both.latest) return false;
  known = both;
  return true;
}

}  // namespace meshtime::inquiry
