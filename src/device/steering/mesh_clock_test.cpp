#include "device/steering/mesh_clock.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime {
namespace {

constexpr MeshTime kStart{1'800'000'000 * kSecond};

MeshTime shown(const MeshClock& clock, Counter at) { return clock.at(at).value_or(MeshTime{}); }

TEST(MeshClock, NoTargetStepsItOrTakesItPast500PpmOfTrueTime) {
  Random random(1);
  for (const std::int64_t offset_ppb : {Nanos{0}, 50 * kPpm, 200 * kPpm}) {
    MeshClock clock({.offset_ppb = offset_ppb});
    Counter now;
    clock.set(now, kStart, 1e9);
    for (int round = 0; round < 5'000; ++round) {
      const MeshTime before = shown(clock, now);
      const Nanos off = (random.below(2'000 * kSecond) - 1'000 * kSecond) >> random.below(40);
      clock.steer(now, now + kSecond, before + kSecond + off);
      ASSERT_EQ(shown(clock, now), before);
      const Nanos step = 1 + (random.below(2 * kSecond) >> random.below(30));
      now = now + step;
      ASSERT_GE(shown(clock, now), before);
      ASSERT_LE(std::abs(shown(clock, now) - before - step), drift(step, 499 * kPpm - offset_ppb) + 2);
    }
  }
}

TEST(MeshClock, MeetsATargetThatIsInReach) {
  MeshClock clock({});
  clock.set({}, kStart, 0);
  clock.steer({}, {kSecond}, kStart + kSecond - 400 * kMicrosecond);
  EXPECT_LE(std::abs(shown(clock, {kSecond}) - (kStart + kSecond - 400 * kMicrosecond)), 1);
}

TEST(MeshClock, AnOutlookShowsTheSameTimeOnBothSidesOfATurn) {
  MeshClock clock({});
  clock.set({}, kStart, 123'456);
  clock.steer({kSecond}, {2 * kSecond}, kStart);
  for (const Nanos base : {kSecond, kSecond + 7'777'777, 2 * kSecond}) {
    Outlook outlook{.base = {base}, .refuse_after = kSecond, .status = Status::holdover};
    clock.describe(outlook);
    for (Counter at{base}; at.ns < base + kSecond; at = at + 999'983) {
      ASSERT_LE(std::abs(outlook.at(at).time.value_or(MeshTime{}) - shown(clock, at)), 1);
    }
  }
}

TEST(MeshClock, RemembersPastReadingsForItsHistoryAndNoLonger) {
  MeshClock clock({});
  clock.set({}, kStart, 0);
  std::vector<MeshTime> times;
  for (Nanos second = 0; second <= 200; ++second) {
    times.push_back(shown(clock, {second * kSecond}));
    clock.steer({second * kSecond}, {(second + 1) * kSecond}, kStart + second % 2 * 1000 * kSecond);
  }
  EXPECT_EQ(shown(clock, {50 * kSecond}), times[50]);
  EXPECT_FALSE(clock.at({40 * kSecond}));
}

}  // namespace
}  // namespace meshtime
