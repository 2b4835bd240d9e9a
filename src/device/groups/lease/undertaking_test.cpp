#include "device/groups/lease/undertaking.h"

#include "device/groups/lease/test_lease.h"

namespace meshtime {
namespace {

constexpr Nanos kLease = 62 * kSecond;

struct Watcher {
  Watcher(std::uint64_t seed, const TestCourse& course)
      : random(seed), group(1, {}, course, random), own(some_clock({}, random)) {}

  [[nodiscard]] Interval<Counter> lease(Exact from) const {
    return {{own.reading(from)}, {own.reading(from + kLease)}};
  }
  [[nodiscard]] Band course(Exact from) const {
    return group.footing(own, from).band(lease(from)).value_or(Band{});
  }
  [[nodiscard]] Bearing truth(Exact when) const { return bearing_on_truth({}, own, when, 0, kMicrosecond); }

  Random random;
  TestGroup group;
  TestClock own;
};

TEST(Undertaking, WhateverItCoversIsHeldByCounterAndByTrueTime) {
  std::array<int, 2> covered{};
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    Random random(seed);
    Watcher watcher(seed, {.ppb = either_way(300 * kPpm, random) >> random.below(12), .wild = seed % 3 == 0});
    const Bearing first = watcher.truth(150e9L);
    const bool tracking = seed % 2 == 0;
    const Undertaking saved = Undertaking::around(watcher.course(150e9L), &first, tracking, {});
    ASSERT_TRUE(saved.covers(watcher.course(150e9L), &first)) << seed;
    for (Nanos from = 150 * kSecond; from < 450 * kSecond; from += kSegment) {
      const Bearing truth = watcher.truth(from);
      const bool covers = saved.covers(watcher.course(from), &truth);
      ++covered[covers ? 1 : 0];
      for (const auto& band : {saved.by_counter(watcher.lease(from)),
                               saved.by_truth(watcher.lease(from), &truth, watcher.lease(from).earliest)}) {
        for (Nanos when = from; covers && when <= from + kLease; when += kLease / 4) {
          const Interval<MeshTime> bounds = band.value_or(Band{}).at({watcher.own.reading(when)});
          ASSERT_GE(room(bounds, watcher.group.time(when)), 0) << seed;
        }
      }
    }
  }
  EXPECT_GT(std::min(covered[0], covered[1]), 1'000);
}

TEST(Undertaking, CoversASteadyGroupForMinutesSoThatAFullDiskStopsNoVote) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    const Watcher watcher(seed, {.notice_ppb = 5 * kPpm});
    const Undertaking saved = Undertaking::around(watcher.course(160e9L), nullptr, false, {});
    for (Nanos from = 160 * kSecond; from < 280 * kSecond; from += kSegment)
      EXPECT_TRUE(saved.covers(watcher.course(from), nullptr)) << seed << " " << from;
  }
}

TEST(Undertaking, CoversNothingThatItCannotCheck) {
  const Watcher watcher(1, {});
  const Bearing truth = watcher.truth(200e9L);
  const Band course = watcher.course(200e9L);
  Undertaking saved = Undertaking::around(course, &truth, true, {});
  EXPECT_FALSE(saved.covers(course, nullptr));
  EXPECT_FALSE(saved.by_truth(course.span, nullptr, course.span.earliest));
  const Bearing shifted = bearing_on_truth({}, watcher.own, 200e9L, 5 * kMillisecond, kMicrosecond);
  EXPECT_FALSE(saved.covers(course, &shifted));
  saved.truth.reset();
  for (const auto end : {&Band::first, &Band::last}) {
    Band wider = course;
    wider.*end = (course.*end).widened(5 * kMillisecond);
    EXPECT_FALSE(saved.covers(wider, nullptr));
  }
  saved.at.reset();
  EXPECT_FALSE(saved.covers(course, nullptr));
}

}  // namespace
}  // namespace meshtime
