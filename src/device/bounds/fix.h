// A fix: everything that bounds a subject's rulers at one instant, and the second-best rule that combines it.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "device/bounds/ageing.h"
#include "device/bounds/link.h"
#include "device/bounds/windows.h"
#include "device/wire/datum.h"

namespace meshtime {

/// A neighbour's claim, and the link that carries it to this device's counter.
struct Witness {
  Claim claim;
  Crossing crossing;
  unsigned rulers = 0;  ///< One bit for each ruler that it counts for.
};

/// One pulse of a device's own feed: true time was within `time` when its counter read `reading`.
struct Pulse {
  Nanos reading = 0;
  Interval<Nanos> time;
  Nanos awaited = 0;         ///< The gap between the pulses of a slow feed, for which each stays news.
  std::uint32_t family = 0;  ///< As in `Source`.

  /// See `RulerClaim::origin`.
  [[nodiscard]] std::int64_t origin(Nanos at) const {
    return (time.earliest + std::clamp<Nanos>(at - reading, 0, awaited)) >> kOriginShift;
  }
};

/// Bounds on some rulers at one value of the counter, and what it takes to carry them to another.
struct Surveyed {
  Nanos at;
  RulerBounds bounds;
  Samples baselines;
  std::optional<std::size_t> own;  ///< The ruler that is the counter itself,
  Freedom freedom;
  Nanos shift = 0;  ///< and what it reads more than that.

  [[nodiscard]] Surveyed aged(const Ageing& ageing, Nanos counter) && {
    ageing.apply(at, bounds, baselines, freedom, counter);
    return *this;
  }
};
/// Bounds on the rulers throughout a span of the counter.
RulerBounds project_rulers(const Surveyed& surveyed, Interval<Nanos> counter);

/// Who surveys what.
struct Viewpoint {
  Member self;
  bool vehicle = false;
  MineRules rules;
  Subject subject = kTrueTime;
  std::optional<Charter> charter;  ///< Absent for true time.

  [[nodiscard]] std::size_t rulers() const { return charter ? charter->members.size() : 1; }
  /// Whether that ruler is this member's own counter.
  [[nodiscard]] bool is_ruler(std::size_t ruler, const Member& member) const {
    return charter && charter->members[ruler] == member;
  }
  [[nodiscard]] std::optional<std::size_t> own_ruler() const {
    return charter ? charter->index_of(self) : std::nullopt;
  }
  [[nodiscard]] std::size_t vouches_needed() const { return liars_in_reach(rules, vehicle) + 1; }
  [[nodiscard]] Freedom freedom() const;
  [[nodiscard]] Freedom link_freedom() const { return between_devices(rules.ratings, vehicle, false); }
};

/// One source's bounds on a ruler, carried to the instant of a fix.
struct Reckoning {
  Interval<Nanos> bounds;
  bool direct = false;  ///< From the ruler's own device, whose word on it needs no second.
};

/// What a claim says of a ruler, or nothing. A member's claim always gives its own counter.
std::optional<RulerClaim> claimed(const Viewpoint& view, const Claim& claim, std::size_t ruler);

/// Carries one edge to the counter value `at`.
inline Nanos carry(Side side, Point edge, const std::optional<Sample>& baseline, Nanos at,
                   const Freedom& freedom) {
  return project(side, edge_towards(side, edge, baseline, at), at, freedom);
}
/// Carries bounds that held at some counter value in `when` to the counter value `at`.
Interval<Nanos> carry(Interval<Nanos> bounds, Interval<Nanos> when, const std::optional<Sample>& baseline,
                      Nanos at, const Freedom& freedom);
Interval<Nanos> carry(const Pulse& pulse, const std::optional<Sample>& baseline, Nanos at,
                      const Viewpoint& view);

/// A claim at the instant of an upper edge, with a lower edge that may be later. Absent if no claim can carry
/// them.
std::optional<RulerClaim> claim_between(Point upper, Point lower, const std::optional<Sample>& baseline,
                                        const Freedom& freedom);

/// An edge that holds if at most `needed` - 1 sources lie, and the one or two sources that it rests on.
struct Ruling {
  Nanos value = 0;
  std::array<std::size_t, 2> sources{};
};

/// The tighter of a direct source's edge and the `needed`-th best edge. `needed` is 1 to 3.
std::optional<Ruling> second_best(Side side, std::span<const Reckoning> sources, std::size_t needed);

struct Fix {
  Viewpoint view;
  Nanos at = 0;
  Samples baselines;
  std::vector<Witness> witnesses;
  std::optional<Pulse> pulse;
  RulerBounds bounds;  ///< At `at`: what `evaluate` gives, or tighter by tips.
  Ageing ageing;
  /// Upper edges wait for an echo, so they were measured this long before `at`, as these.
  Nanos ahead = 0;
  std::array<Nanos, kMaxMembers> measured{};

  /// What to tell neighbours of the rulers: their upper edges at `first`, and their lower edges at `last`.
  [[nodiscard]] RulerClaims claims(Nanos first, Nanos last) const;
  /// What may be used of it at that counter value.
  [[nodiscard]] Surveyed aged(Nanos counter) const {
    return Surveyed{at, bounds, baselines, view.own_ruler(), view.freedom()}.aged(ageing, counter);
  }
  /// Bounds on the rulers at exactly that counter value.
  [[nodiscard]] RulerBounds exactly_at(Nanos counter) const { return across(counter, counter); }
  /// Bounds on the rulers whenever the counter reads this.
  [[nodiscard]] RulerBounds at_reading(Counter reading) const {
    return across(reading.ns, reading.ns + view.rules.ratings.tick_ns);
  }

 private:
  [[nodiscard]] RulerBounds across(Nanos first, Nanos last) const;
};

/// Applies the rule to a fix's witnesses, as records of version 1 did. A ruler with too few, or with edges
/// that cross, has no bounds.
RulerBounds evaluate(const Fix& fix);

}  // namespace meshtime
