#include "device/evidence/grounds.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime {
namespace {

constexpr Nanos kSpan = 30 * kSecond;
constexpr MeshTime kStart{1'800'000'000 * kSecond};

// Four certificates in a row. The middle two admit an anchor, from the soonest that voters allow.
std::vector<Certificate> history() {
  std::vector<Certificate> all;
  for (Nanos n = 0; n < 4; ++n)
    all.push_back({.from = kStart + n * kSpan, .until = kStart + (n + 1) * kSpan - 1});
  all[1].anchored_from = all[0].until + kGrace + 1;
  all[2].anchored_from = all[2].from - kGrace;
  return all;
}

template <class T>
Interval<T> holding(Nanos value, Random& random) {
  const auto doubt = [&] { return random.below(3) == 0 ? 0 : random.below(kSecond) >> random.below(20); };
  return {{value - doubt()}, {value + doubt()}};
}

TEST(Judge, WhileAnybodyMaySayAnchoredEverybodyHoldsTrueTime) {
  const std::vector<Certificate> all = history();
  Random random(1);
  int anchored = 0;
  for (int round = 0; round < 100'000; ++round) {
    const Nanos corner = kStart.ns + random.below(5) * kSpan + (random.below(3) - 1) * kGrace;
    const Nanos mesh = corner + ((random.below(2 * kSpan) - kSpan) >> random.below(40));
    const Nanos truth =
        mesh + (random.below(4 * kAnchorTolerance) - 2 * kAnchorTolerance) / (1 + random.below(3));
    bool said = false;
    bool missed = false;
    for (const Certificate& held : all) {
      const auto known =
          random.below(3) == 0 ? std::nullopt : std::optional(holding<TrueTime>(truth, random));
      const MineWide mine = judge(held, holding<MeshTime>(mesh, random), known);
      ASSERT_TRUE(mine.interval.contains({mesh})) << round;
      said = said || mine.anchored;
      missed = missed || !mine.interval.contains({truth});
    }
    ASSERT_FALSE(said && missed) << round;
    anchored += said ? 1 : 0;
  }
  EXPECT_GT(anchored, 5'000);
}

TEST(Judge, WithNoAnchorAdmittedTrueTimeCostsNoWidthUntilTheGraceIsOver) {
  const Certificate certificate = history()[0];
  const auto width_at = [&](MeshTime time) { return judge(certificate, {time, time}, {}).interval.width(); };
  EXPECT_EQ(width_at(certificate.from), 0);
  EXPECT_EQ(width_at(certificate.until + kGrace), 0);
  EXPECT_EQ(width_at(certificate.until + kGrace + 1), 2 * kAnchorTolerance);
}

}  // namespace
}  // namespace meshtime
