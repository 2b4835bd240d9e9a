// What a certificate says of mesh time, inside its span and outside it. See docs/bound.md.
#pragma once

#include <optional>

#include "device/bounds/fix.h"

namespace meshtime {

/// Mesh time keeps within this of the rate of true time, in and between certificates.
inline constexpr std::int64_t kTimelinePpb = 480 * kPpm;
inline constexpr Nanos kShortestSpan = 5 * kSecond;

/// The most that mesh time may gain on a sound counter, or lose, and surely keep within `kTimelinePpb`.
constexpr std::int64_t steering_limit(const Ratings& ratings) {
  return kTimelinePpb - ratings.offset_ppb - kPpm;
}
/// The most that mesh time can gain on a sound counter, or lose.
constexpr std::int64_t widening_rate(const Ratings& ratings) {
  return kTimelinePpb + ratings.offset_ppb + kPpm;
}

/// Whether mesh time may advance by `mesh` while a sound counter advances by `counter`.
bool reachable(Nanos counter, Nanos mesh, const Ratings& ratings);
/// Whether every line keeps to the steering limit, and the datum is large enough for the mine's rules.
bool well_formed(const Certificate& certificate, const MineRules& rules);
/// Whether `next` continues the same group's time line from `previous`.
bool follows(const Certificate& previous, const Certificate& next, const Ratings& ratings);

/// Each member's reading of mesh time: its line inside the span, and a widening cone outside it.
RulerBounds member_times(const Certificate& certificate, const RulerBounds& rulers, const Ratings& ratings);

/// How many members may be left out at each edge.
constexpr std::size_t members_trimmed(std::size_t members, int tolerated_faults) {
  return members == kMaxMembers && tolerated_faults > 0 ? 1 : 0;
}

/// The member left out at that edge: one with no bounds, else the outermost.
std::optional<std::size_t> member_left_out(Side side, const RulerBounds& times, std::size_t members,
                                           int tolerated_faults);
/// The outermost edge of the others; absent if one of them has no bounds.
std::optional<Nanos> outer_edge(Side side, const RulerBounds& times, std::size_t members,
                                std::optional<std::size_t> left_out);

/// Bounds on the time line that a certificate is part of.
std::optional<Interval<MeshTime>> mesh_bounds(const Certificate& certificate, const RulerBounds& rulers,
                                              const MineRules& rules);

}  // namespace meshtime
