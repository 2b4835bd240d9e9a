#include "device/bounds/timeline.h"

#include <gtest/gtest.h>

#include "device/bounds/test_clock.h"

namespace meshtime {
namespace {

constexpr Nanos kSpan = 30 * kSecond;
constexpr MeshTime kFrom{1'800'000'000 * kSecond};

Certificate with_lines(std::vector<Line> lines) {
  return {.from = kFrom, .until = kFrom + kSpan, .lines = std::move(lines)};
}

// The shortest or the longest line that is allowed.
Nanos steepest(const Ratings& ratings, int way) {
  Nanos length = kSpan + way * drift(kSpan, 500 * kPpm);
  while (!reachable(length, kSpan, ratings)) length -= way * 100;
  return length;
}

TEST(Timeline, TheSteepestLineOnTheWorstCounterJustKeepsToTheRateOfMeshTime) {
  for (int which = 0; which < 4; ++which) {
    const Ratings ratings = some_ratings(which);
    for (const int way : {-1, 1}) {
      const TestClock member{.ppb = static_cast<Exact>(-way * ratings.offset_ppb)};
      const Exact ppb = std::abs(kSpan / member.when(steepest(ratings, way)) - 1) * 1e9L;
      EXPECT_LE(ppb, kTimelinePpb);
      EXPECT_GE(ppb, kTimelinePpb - 2 * kPpm);
    }
  }
}

TEST(Timeline, OutsideTheSpanHoldsTheFastestAndSlowestTimeLineOnTheWorstCounter) {
  for (int which = 0; which < 4; ++which) {
    const Ratings ratings = some_ratings(which);
    for (const int way : {-1, 1}) {
      const TestClock member{.ppb = static_cast<Exact>(-way * ratings.offset_ppb)};
      const Certificate certificate = with_lines({{0, kSpan}});
      for (const Nanos counter : {-3'600 * kSecond, Nanos{-1}, kSpan + 1, kSpan + 21'600 * kSecond}) {
        const Nanos end = counter < 0 ? 0 : kSpan;
        const Exact mesh = end + (member.when(counter) - member.when(end)) * (1 + way * kTimelinePpb * 1e-9L);
        const auto time =
            member_times(certificate, {{{{counter, counter}}}}, ratings)[0].value_or(Interval<Nanos>{});
        const Exact spare = room({time.earliest - kFrom.ns, time.latest - kFrom.ns}, mesh);
        EXPECT_GE(spare, 0);
        EXPECT_LE(spare, drift(counter - end, 2 * kPpm) + 1);
      }
    }
  }
}

TEST(Timeline, HoldsTheMedianOfTheSoundMembersWhateverTheFourthSays) {
  Random random(1);
  for (int round = 0; round < 20'000; ++round) {
    const auto liar = static_cast<std::size_t>(random.below(4));
    const auto silent = static_cast<std::size_t>(random.below(8));
    std::vector<Line> lines;
    std::vector<Exact> sound;
    RulerBounds rulers;
    for (std::size_t m = 0; m < kMaxMembers; ++m) {
      const Nanos from = random.below(1000 * kSecond);
      const Line& line = lines.emplace_back(Line{from, from + kSpan + random.below(20'000'000) - 10'000'000});
      const Exact into = kSpan / 2.0L + random.unit() * 1e6;
      if (m != liar) sound.push_back(into * kSpan / (line.until - line.from));
      const Nanos lie = m == liar ? (random.below(2 * kSecond) - kSecond) >> random.below(20) : 0;
      if (m != silent) rulers[m] = around(from + into + lie);
    }
    std::sort(sound.begin(), sound.end());
    const auto bounds = mesh_bounds(with_lines(lines), rulers, {}).value_or(Interval<MeshTime>{});
    ASSERT_GE(room({bounds.earliest - kFrom, bounds.latest - kFrom}, sound[1]), 0) << round;
  }
}

TEST(Timeline, TwoSilentMembersLeaveNoBounds) {
  const Interval<Nanos> ruler{5, 5};
  EXPECT_FALSE(mesh_bounds(with_lines({4, {0, kSpan}}), {ruler, std::nullopt, ruler, std::nullopt}, {}));
  EXPECT_FALSE(mesh_bounds(with_lines({3, {0, kSpan}}), {ruler, std::nullopt, ruler}, {}));
}

TEST(Timeline, ARenewalMayNeitherOverlapNorJump) {
  const Certificate last = with_lines({2, {0, kSpan}});
  const auto next = [&](Nanos gap, Nanos jump) {
    const Line line{kSpan + gap, 2 * kSpan};
    return Certificate{
        .number = 1, .from = last.until + gap, .lines = {line, {line.from + jump, line.until}}};
  };
  EXPECT_TRUE(follows(last, next(kSecond, 400 * kMicrosecond), {}));
  EXPECT_FALSE(follows(last, next(kSecond, 440 * kMicrosecond), {}));
  EXPECT_FALSE(follows(last, next(kSecond, -440 * kMicrosecond), {}));
  EXPECT_FALSE(follows(last, next(-kSecond, 0), {}));
}

}  // namespace
}  // namespace meshtime
