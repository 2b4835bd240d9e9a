#include "device/bounds/track.h"

#include <cstdlib>

namespace meshtime {
namespace {

// Shocks are 60 true seconds apart, which is more than this on any counter.
constexpr Nanos kShockGap = 59 * kSecond;
// Two points further apart than this give no more than one of them does.
constexpr Nanos kLongestSpan = 100'000 * kSecond;

// Ratings are against true time. Against another oscillator they are larger, by less than a thousandth.
std::int64_t against_counter(std::int64_t rating) { return rating + divide_up(rating, 1000); }

std::int64_t wander_of(const Ratings& ratings, bool vehicle) {
  return vehicle ? ratings.vehicle_wander_ppb_s : ratings.wander_ppb_s;
}

// The effect of every shock that fits in the two spans on either side of a point, as one shock at that point.
std::int64_t shocks_across(Nanos one, Nanos other, std::int64_t shock_ppb) {
  const Nanos room = (one > kShockGap ? one : 0) + (other > kShockGap ? other : 0);
  return room == 0 ? shock_ppb : shock_ppb + scale_up(shock_ppb, room, 2 * kShockGap);
}

}  // namespace

Freedom between_devices(const Ratings& ratings, bool one_is_vehicle, bool other_is_vehicle) {
  return {against_counter(2 * ratings.offset_ppb), against_counter(2 * ratings.shock_ppb),
          against_counter(wander_of(ratings, one_is_vehicle) + wander_of(ratings, other_is_vehicle))};
}

Freedom against_true_time(const Ratings& ratings, bool vehicle) {
  return {against_counter(ratings.offset_ppb), against_counter(ratings.shock_ppb),
          against_counter(wander_of(ratings, vehicle))};
}

Edge edge_towards(Side side, Point near, const std::optional<Sample>& other, Nanos x) {
  if (!other || other->x == near.x) return {near};
  const bool between = (x < near.x) == (other->x < near.x) && x != near.x;
  if (!between) return {near, other->point(opposite(side))};
  if (std::abs(x - near.x) > std::abs(other->x - near.x)) return {near};
  return {near, other->point(side)};
}

Nanos project(Side side, const Edge& edge, Nanos x, const Freedom& freedom) {
  const Nanos outward = side == Side::lower ? -1 : 1;
  const Nanos step = x - edge.near.x;
  const Nanos level = edge.near.y + step;
  const Nanos crude = level + outward * drift(step, freedom.slope_ppb);
  if (!edge.far) return crude;

  const Nanos run = edge.far->x - edge.near.x;
  const Nanos rise = edge.far->y - edge.near.y - run;
  const Nanos reach = std::abs(step);
  const Nanos base = std::abs(run);
  const bool between = (step < 0) == (run < 0);
  if (base == 0 || base > kLongestSpan || reach > kLongestSpan || std::abs(rise) > base) return crude;
  if (between && reach > base) return crude;

  // How far the curve can leave the straight line through the two points, as a rate over `reach`.
  const Nanos rest = between ? base - reach : base + reach;
  const std::int64_t shock_ppb = between ? scale_up(shocks_across(reach, rest, freedom.shock_ppb), rest, base)
                                         : shocks_across(reach, base, freedom.shock_ppb);
  const std::int64_t bend_ppb = shock_ppb + scale_up(freedom.wander_ppb_s, rest, 2 * kSecond);

  const Nanos along = between ? reach : -reach;
  const Nanos line =
      level + (side == Side::lower ? scale_down(rise, along, base) : scale_up(rise, along, base));
  const Nanos refined = line + outward * drift(reach, bend_ppb);
  return tighter(side, refined, crude) ? refined : crude;
}

Nanos project(Side side, const Sample& latest, const std::optional<Sample>& baseline, Nanos x,
              const Freedom& freedom) {
  const bool earlier = baseline && baseline->x < latest.x && x < baseline->x;
  const Edge edge = earlier ? edge_towards(side, baseline->point(side), latest, x)
                            : edge_towards(side, latest.point(side), baseline, x);
  return project(side, edge, x, freedom);
}

}  // namespace meshtime
