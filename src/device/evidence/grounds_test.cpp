#include "device/evidence/grounds.h"

#include <gtest/gtest.h>

#include "device/bounds/test_group.h"

namespace meshtime {
namespace {

constexpr Exact kNow = 305e9L;
constexpr Nanos kEpoch = TestCourse{}.ahead;

struct Scene {
  explicit Scene(std::uint64_t seed = 1, Nanos past_truth = 0)
      : random(seed), group(1, {}, {kEpoch + past_truth}, random), own(some_clock({}, random)) {}

  /// A footing whose lines all have this change.
  template <class Change>
  Footing footing(Change change) {
    Datum datum = group.datum(kNow);
    for (auto& line : datum.lines) {
      if (line) change(*line);
    }
    return TestGroup::footing_on(datum, group.bearing(own, kNow, random.below(100 * kMicrosecond)));
  }
  Footing leased(bool anchored) {
    return footing([&](Line& line) {
      line.exact_until = MeshTime::never();
      line.anchored = line.anchored_before = anchored;
    });
  }
  [[nodiscard]] MeshTime time() const { return {std::llround(group.time(kNow))}; }
  [[nodiscard]] Mark mark(Nanos slack) const {
    return {{own.reading(kNow)}, Interval<MeshTime>{time(), time()}.widened(slack)};
  }
  [[nodiscard]] std::shared_ptr<const Bearing> truth(Nanos slack) const {
    return std::make_shared<const Bearing>(bearing_on_truth({}, own, kNow, kEpoch, slack));
  }
  [[nodiscard]] Answer answer(const Grounds& grounds, Nanos clock_error = 0) const {
    return conclude(grounds, {9, 1, {own.reading(kNow)}, time() + clock_error}, {});
  }

  Random random;
  TestGroup group;
  TestClock own;
};

Nanos half_width(const Answer& answer) { return answer.interval ? answer.interval->half_width() : -1; }

TEST(Grounds, WhileAnybodyMaySayAnchoredEverybodyHoldsTrueTime) {
  int anchored = 0;
  for (std::uint64_t seed = 0; seed < 1'000; ++seed) {
    Random random(seed);
    Scene scene(seed, either_way(30 * kMillisecond, random));
    std::vector<Answer> answers;
    for (int device = 0; device < 12; ++device) {
      scene.own = some_clock({}, random);
      Grounds grounds{.mark = scene.mark(kMicrosecond)};
      if (device % 3 == 0) grounds.group = scene.leased(true);
      if (device % 3 == 1)
        grounds.other = scene.footing([](Line& line) {
          line.grant = {MeshTime::never(), 0, MeshTime::never(), false};
        });
      if (device % 4 != 0) grounds.truth = scene.truth(random.below(40 * kMillisecond) >> random.below(12));
      answers.push_back(scene.answer(grounds));
    }
    if (std::none_of(answers.begin(), answers.end(), [](const Answer& each) { return each.anchored; }))
      continue;
    ++anchored;
    for (const Answer& answer : answers)
      ASSERT_TRUE(answer.interval && room(*answer.interval, kEpoch + kNow) >= 0) << seed;
  }
  EXPECT_GT(anchored, 500);
}

TEST(Grounds, WithNoAnchorAdmittedTrueTimeCostsNoWidthAndIsNotClaimed) {
  Scene scene(1, 10 * kMillisecond);
  const Answer answer = scene.answer({.group = scene.leased(false), .truth = scene.truth(0)});
  EXPECT_EQ(answer.status, Status::synchronized);
  EXPECT_FALSE(answer.anchored);
  EXPECT_LT(half_width(answer), 150 * kMicrosecond);
}

TEST(Grounds, AGroupWithNoLeaseGivesOnlyItsOwnInterval) {
  Scene scene;
  Grounds grounds{.group = scene.footing([](Line&) {})};
  Answer answer = scene.answer(grounds);
  EXPECT_EQ(answer.status, Status::unsynchronized);
  EXPECT_TRUE(answer.group_interval && !answer.interval && !answer.time);
  grounds.mark = scene.mark(kSecond);
  answer = scene.answer(grounds);
  EXPECT_EQ(answer.status, Status::holdover);
  EXPECT_GE(half_width(answer), kSecond);
}

TEST(Grounds, AMarginWidensTheMineWideIntervalAlone) {
  Scene scene;
  const Answer answer = scene.answer({.group = scene.footing([](Line& line) {
    line.grant = {MeshTime::never(), kSecond};
  })});
  ASSERT_TRUE(answer.group_interval);
  EXPECT_EQ(answer.interval, answer.group_interval.value_or(Interval<MeshTime>{}).widened(kSecond));
}

TEST(Grounds, AnHeirNeedsNoMarginBesideItsParentIfTwoMembersSayThatNoOtherLeaseBinds) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Scene scene(seed);
    const TestGroup last(2, {}, {kEpoch + either_way(kMillisecond, scene.random)}, scene.random);
    const Footing parent = last.footing(scene.own, kNow);
    const bool is_parent = seed / 5 % 2 == 0;
    scene.group.blank.charter.parent = is_parent ? 2U : 3U;
    std::uint64_t member = 0;
    const Footing heir = scene.footing([&](Line& line) {
      line.grant = {.until = MeshTime::never(), .margin = kSecond, .after_parent = member++ < seed % 5};
    });
    const Counter reading{scene.own.reading(kNow)};
    const auto time_of = [&](const Footing& each) {
      return each.time(reading).value_or(Interval<MeshTime>{});
    };
    const Interval<MeshTime> wanted =
        is_parent && seed % 5 >= 2 ? time_of(heir).hull(time_of(parent)) : time_of(heir).widened(kSecond);
    ASSERT_EQ(scene.answer({heir, parent}).interval, wanted) << seed;
    ASSERT_EQ(scene.answer({parent, heir}).interval, wanted) << seed;
    ASSERT_EQ(scene.answer({heir}).interval, time_of(heir).widened(kSecond)) << seed;
  }
}

TEST(Grounds, BoundsThatDisagreeAreBothHeldAndSoIsTheClock) {
  Scene scene;
  Scene other(1, kSecond);
  const Answer answer = scene.answer({scene.leased(false), other.leased(false)}, -kSecond);
  EXPECT_TRUE(answer.interval && answer.interval->holds({scene.time() - kSecond, other.time()}));
}

// A liar can find two charters whose names share a half.
TEST(Grounds, TwoGroupsNeverShowAlike) {
  Scene scene;
  const Footing one = scene.leased(false);
  Datum other = *one.datum;
  ++other.group.low;
  EXPECT_NE(scene.answer({one}).group, scene.answer({TestGroup::footing_on(other, *one.bearing)}).group)
      << "two groups show alike";
}

}  // namespace
}  // namespace meshtime
