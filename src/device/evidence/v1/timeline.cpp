#include "device/evidence/v1/timeline.h"

#include <cstdlib>

namespace meshtime::v1 {
namespace {

Nanos member_time(Side side, const Certificate& certificate, const Line& line, Nanos counter,
                  const Ratings& ratings) {
  if (counter < line.from || counter > line.until) {
    const bool before = counter < line.from;
    const Nanos past = counter - (before ? line.from : line.until);
    const Nanos spread = drift(past, widening_rate(ratings));
    return (before ? certificate.from : certificate.until).ns + past +
           (side == Side::lower ? -spread : spread);
  }
  const Nanos length = line.until - line.from;
  const Nanos gain = certificate.span() - length;
  const Nanos into = counter - line.from;
  return certificate.from.ns + into +
         (side == Side::lower ? scale_down(gain, into, length) : scale_up(gain, into, length));
}

bool reachable(Nanos counter, Nanos mesh, const Ratings& ratings) {
  return counter >= 0 && mesh >= 0 &&
         std::abs(mesh - counter) <= scale_down(counter, kTimelinePpb - ratings.offset_ppb - kPpm, kSecond);
}

std::optional<std::size_t> member_left_out(Side side, const RulerBounds& times, std::size_t members,
                                           int tolerated_faults) {
  if (members_trimmed(members, tolerated_faults) == 0) return std::nullopt;
  std::size_t outermost = 0;
  std::optional<Nanos> edge;
  for (std::size_t m = 0; m < members; ++m) {
    const auto& time = times[m];
    if (!time) return m;
    if (!edge || tighter(side, *edge, edge_of(*time, side))) {
      edge = edge_of(*time, side);
      outermost = m;
    }
  }
  return outermost;
}

std::optional<Nanos> outer_edge(Side side, const RulerBounds& times, std::size_t members,
                                std::optional<std::size_t> left_out) {
  std::optional<Nanos> edge;
  for (std::size_t m = 0; m < members; ++m) {
    const auto& time = times[m];
    if (m == left_out) continue;
    if (!time) return std::nullopt;
    if (!edge || tighter(side, *edge, edge_of(*time, side))) edge = edge_of(*time, side);
  }
  return edge;
}

}  // namespace

bool well_formed(const Certificate& certificate, const MineRules& rules) {
  const std::size_t members = certificate.lines.size();
  return certificate.span() >= 5 * kSecond &&
         endorsements_needed(members, rules.tolerated_faults) <= members &&
         std::all_of(certificate.lines.begin(), certificate.lines.end(), [&](const Line& line) {
           return reachable(line.until - line.from, certificate.span(), rules.ratings);
         });
}

RulerBounds member_times(const Certificate& certificate, const RulerBounds& rulers, const Ratings& ratings) {
  RulerBounds times;
  for (std::size_t m = 0; m < certificate.lines.size(); ++m) {
    const auto& ruler = rulers[m];
    if (!ruler || ruler->earliest < -kMaxCounter || ruler->latest > kMaxCounter) continue;
    const Line& line = certificate.lines[m];
    times[m] = {member_time(Side::lower, certificate, line, ruler->earliest, ratings),
                member_time(Side::upper, certificate, line, ruler->latest, ratings)};
  }
  return times;
}

std::optional<Interval<MeshTime>> mesh_bounds(const Certificate& certificate, const RulerBounds& rulers,
                                              const MineRules& rules) {
  const RulerBounds times = member_times(certificate, rulers, rules.ratings);
  const std::size_t members = certificate.lines.size();
  const auto edge = [&](Side side) {
    return outer_edge(side, times, members, member_left_out(side, times, members, rules.tolerated_faults));
  };
  const auto lower = edge(Side::lower);
  const auto upper = edge(Side::upper);
  if (!lower || !upper || *lower > *upper) return std::nullopt;
  return Interval<MeshTime>{{*lower}, {*upper}};
}

}  // namespace meshtime::v1
