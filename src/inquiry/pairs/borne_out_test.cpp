#include "inquiry/pairs/borne_out.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime::inquiry {
namespace {

constexpr MeshTime kThen{1000 * kSecond};
constexpr Nanos kDoubt = 100 * kMicrosecond;

/// Device 0 and four neighbours, whose trails are up to a millisecond from its own.
struct Star {
  explicit Star(std::uint64_t seed) : random(seed) {
    for (DeviceId device = 0; device < 5; ++device) {
      const Nanos later = device == 0 ? 0 : random.below(2 * kMillisecond) - kMillisecond;
      const Interval<MeshTime> said{kThen + later - random.below(kDoubt),
                                    kThen + later + random.below(kDoubt)};
      trails.push_back({.member = {device, 1},
                        .counter = random.below(1000 * kSecond),
                        .answer = {.interval = said, .group = 7, .group_interval = said}});
      if (device == 0) continue;
      const Nanos centre = trails[0].counter + later;
      const Nanos own = trails[device].counter - later;
      trails[device].links.push_back({0, 1, {centre - random.below(3000), centre + random.below(3000)}});
      trails[0].links.push_back({device, 1, {own, own}});
    }
  }

  [[nodiscard]] Answer answer() const {
    return borne_out(trails[0], [&](StartTag start) { return &trails[start.first]; }, {});
  }

  Random random;
  std::vector<LoggedLinks> trails;
};

TEST(BorneOut, NoOneForgerMovesATrailsTimeAndSoundOnesStayTight) {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    Star star(seed);
    EXPECT_LT(star.answer().interval.value_or(Interval<MeshTime>{}).half_width(), kDoubt + 10 * kMicrosecond);
    const MeshTime forged = kThen + star.random.below(8 * kDoubt) - 4 * kDoubt;
    star.trails[seed % 5].answer.interval = {forged, forged};
    ASSERT_TRUE(star.answer().interval.value_or(Interval<MeshTime>{}).contains(kThen)) << seed;
  }
}

TEST(BorneOut, AScaleThatNoNeighbourSharesIsDropped) {
  Star star(1);
  EXPECT_TRUE(star.answer().group_interval);
  star.trails[0].answer.group = 8;
  star.trails[0].answer.true_interval = {{kThen.ns}, {kThen.ns}};
  EXPECT_FALSE(star.answer().group_interval);
  EXPECT_FALSE(star.answer().true_interval);
  EXPECT_TRUE(star.answer().interval);
}

}  // namespace
}  // namespace meshtime::inquiry
