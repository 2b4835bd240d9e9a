#include "device/timekeeper/vote_duty.h"

#include <gtest/gtest.h>

#include "device/bounds/test_group.h"
#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

/// Whether a voter pledges on fresh bounds, with the lines that it held that long before.
bool pledges(std::uint64_t seed, Nanos lines_kept_for) {
  constexpr Nanos kNow = 306 * kSecond;
  const TestMine mine(4);
  const MineRules& rules = mine.roster->rules();
  Random random(seed);
  const TestClock own = some_clock(rules.ratings, random);
  const TestGroup group(1, rules, {}, random);
  Datum datum = group.datum(static_cast<Exact>(kNow - lines_kept_for));
  for (auto& line : datum.lines) {
    if (line) line->asks = true;
    if (line) line->pedigree = Pedigree::kept;
  }
  const Grounds grounds{TestGroup::footing_on(datum, group.bearing(own, kNow))};
  const Counter now{own.reading(kNow)};
  Situation situation{.roster = mine.roster.get(), .grounds = &grounds, .self = {0, 1}, .now = now};
  situation.followed = GroupView{.footing = grounds.group,
                                 .summary = summarize(datum, *mine.roster),
                                 .course = {now.ns, std::llround(group.time(kNow))}};
  EXPECT_TRUE(grounds.group.time(now));
  DurableState durable(rules, mine.roster->era().id(), {});
  durable.restore({}, mine.roster->era(), now);
  VoteDuty duty(rules);
  EXPECT_FALSE(duty.review(situation, kSegment, test_key(0), durable)) << "nothing is on its disk yet";
  if (durable.poll(now)) durable.on_saved(true, now);
  return duty.review(situation, kSegment, test_key(0), durable).value_or(Vote{}).grant.has_value();
}

TEST(VoteDuty, PledgesOnLinesThatAreLateButNotOnThoseKeptThroughACut) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    EXPECT_TRUE(pledges(seed, 0)) << seed;
    EXPECT_TRUE(pledges(seed, kSegment)) << seed;
    EXPECT_FALSE(pledges(seed, 2 * kSegment)) << seed;
  }
}

}  // namespace
}  // namespace meshtime
