#include "device/groups/lease/headroom.h"

#include <gtest/gtest.h>

#include "device/bounds/test_group.h"
#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

/// The most that a line of this slope gains or loses on true time, for as long as one stated at `now` is
/// used.
Exact furthest_ppb(const TestClock& own, std::int64_t slope_ppb, Nanos now) {
  Exact furthest = 0;
  for (Nanos at = now; at < now + kLongestLead + kLongNotice; at += kSecond) {
    const Exact rate = (own.at(at + kSecond) - own.at(at)) / kSecond * (1 + slope_ppb * 1e-9L);
    furthest = std::max(furthest, std::abs(rate - 1) * 1e9L);
  }
  return furthest;
}

TEST(Headroom, NoLiarLetsASoundMembersLineLeaveTheRateOfMeshTime) {
  const MineRules rules{.ratings = {.offset_ppb = 200 * kPpm, .shock_ppb = 5 * kPpm, .wander_ppb_s = 100}};
  const TestMine mine(4, rules);
  int steep = 0;
  for (std::uint64_t seed = 0; seed < 2'000; ++seed) {
    Random random(seed);
    TestGroup group(1, rules, {}, random);
    // Member 0 is anywhere in its range, member 1 lies, and the others may be at the very ends of theirs.
    group.clocks[0].ppb *= random.unit();
    group.clocks[1] = {.ppb = static_cast<Exact>(either_way(1'000 * kPpm, random))};
    for (std::size_t m = 2; m < kMaxMembers && seed % 2 == 0; ++m)
      group.clocks[m] = {.ppb = random.below(2) == 0 ? 200e3L : -200e3L};
    const TestClock& own = group.clocks[0];
    const Nanos now = 150 * kSecond + random.below(250 * kSecond);
    const Bearing bearing = group.bearing(own, now, 0, kSecond + random.below(55 * kSecond));
    const Situation situation{
        .roster = mine.roster.get(),
        .now = {own.reading(now)},
        .followed = GroupView{.footing = TestGroup::footing_on(group.datum(now), bearing), .live = true}};
    const Interval<std::int64_t> slopes = slopes_allowed(situation);
    for (const std::int64_t slope : {slopes.earliest, slopes.latest}) {
      ASSERT_LE(furthest_ppb(own, slope, now), kTimelinePpb - 4 * kPpm) << seed;
      ASSERT_TRUE(well_formed({.after = kSegment, .slope_ppb = slope}, rules.ratings)) << seed;
      steep += std::abs(slope) > steering_limit(rules.ratings) ? 1 : 0;
    }
  }
  EXPECT_GT(steep, 500);
}

}  // namespace
}  // namespace meshtime
