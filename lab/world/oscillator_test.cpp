#include "lab/world/oscillator.h"

#include <gtest/gtest.h>

#include <cmath>

#include "lab/world/feed.h"

namespace meshtime::lab {
namespace {

TEST(Oscillator, StartsUniformAboutTheBatchBias) {
  double sum = 0;
  double least = 0;
  for (DeviceNumber device = 0; device < 10'000; ++device) {
    const double rate = Oscillator({.batch_bias_ppm = 5}, 1, device, false).rate_ppm(0);
    ASSERT_LE(rate, 50);
    sum += rate;
    least = std::min(least, rate);
  }
  EXPECT_NEAR(sum / 10'000, 5, 0.8);
  EXPECT_NEAR(least, -40, 0.1);
}

TEST(Oscillator, WandersAtUpToHalfItsRatingAndWithinOnePpm) {
  for (const bool vehicle : {false, true}) {
    const Oscillator oscillator({}, 3, 7, vehicle);
    double steepest = 0;
    double furthest = 0;
    for (Nanos at = 0; at < 40'000 * kSecond; at += kSecond) {
      steepest = std::max(steepest, std::abs(oscillator.rate_ppm(at + kSecond) - oscillator.rate_ppm(at)));
      furthest = std::max(furthest, std::abs(oscillator.rate_ppm(at) - oscillator.rate_ppm(0)));
    }
    const double half_rating = vehicle ? 0.025 : 0.005;
    EXPECT_LE(steepest, half_rating);
    EXPECT_GT(steepest, 0.9 * half_rating);
    EXPECT_LE(furthest, 1 + 1e-6);
    EXPECT_GT(furthest, 0.99);
  }
}

TEST(Oscillator, NeverLeavesItsRatedOffset) {
  for (DeviceNumber device = 0; device < 200; ++device) {
    Oscillator oscillator({.offset_ppm = 1}, 1, device, false);
    oscillator.apply({.action = Action::heat, .from = 10 * kSecond, .to = 300 * kSecond, .ppb_s = 5});
    oscillator.apply({.action = Action::shock, .from = 400 * kSecond, .ppm = 1});
    for (Nanos at = 0; at < 1000 * kSecond; at += kSecond) {
      const Nanos counted = oscillator.counter(0, at + kSecond) - oscillator.counter(0, at);
      ASSERT_LE(std::abs(counted - kSecond), 1000 + 63) << device << " at " << at;
    }
  }
}

TEST(Oscillator, EventsChangeOnlyTheFuture) {
  const OscillatorSettings settings{.offset_ppm = 200, .wander_ppb_s = 0};
  const Oscillator calm(settings, 1, 0, false);
  Oscillator hit = calm;
  (void)hit.counter(0, 5000 * kSecond);
  hit.apply({.action = Action::heat, .from = 100 * kSecond, .to = 300 * kSecond, .ppb_s = 5});
  hit.apply({.action = Action::clock_fault,
             .from = 500 * kSecond,
             .to = 510 * kSecond,
             .step_us = 1000,
             .rate_ppm = 200});
  hit.apply({.action = Action::kill, .from = 600 * kSecond, .to = 601 * kSecond, .rtc_step = -600 * kSecond});
  EXPECT_EQ(hit.counter(0, 100 * kSecond), calm.counter(0, 100 * kSecond));
  const double warmed = hit.rate_ppm(400 * kSecond) - calm.rate_ppm(0);
  EXPECT_NEAR(warmed, 0.75, 0.25);
  EXPECT_NEAR(hit.rate_ppm(505 * kSecond) - calm.rate_ppm(0), warmed + 200, 1e-6);
  EXPECT_NEAR(hit.rate_ppm(520 * kSecond) - calm.rate_ppm(0), warmed, 1e-6);
  EXPECT_LE(std::abs(hit.counter(0, 500 * kSecond) - hit.counter(0, 500 * kSecond - 1) - kMillisecond), 64);
  EXPECT_LE(std::abs(hit.calendar(600 * kSecond) - hit.calendar(600 * kSecond - 1) + 600 * kSecond),
            kMillisecond);
}

TEST(Oscillator, ReadsWholeTicksFromZeroAndIsInvertedExactly) {
  Random random(1);
  for (DeviceNumber device = 0; device < 2000; ++device) {
    const Oscillator oscillator({}, 2, device, device % 2 == 0);
    const Nanos started = random.below(1000 * kSecond);
    const Counter wanted{1 + random.below(20'000 * kSecond)};
    const Nanos at = oscillator.when(started, wanted, started);
    EXPECT_EQ(oscillator.counter(started, started).ns, 0);
    EXPECT_GE(oscillator.counter(started, at), wanted);
    EXPECT_LT(oscillator.counter(started, at - 2), wanted);
    EXPECT_EQ(oscillator.counter(started, at).ns % 125 % 62, 0);
    EXPECT_EQ(oscillator.calendar(at).ns % kMillisecond, 0);
    EXPECT_LE(std::abs(oscillator.calendar(0).ns - kStart.ns), 501 * kMillisecond);
    EXPECT_EQ(oscillator.when(started, Counter::never(), started), kForever);
  }
}

TEST(Feed, IsWithinItsErrorUnlessItLiesOrIsDown) {
  Feed feed(1, 1, 0);
  feed.apply({.action = Action::anchor_down, .from = 100 * kSecond, .to = 200 * kSecond});
  feed.apply({.action = Action::anchor_lie, .from = 300 * kSecond, .offset_us = 50, .ramp_ppm = 2});
  for (Nanos at = 0; at < 400 * kSecond; at = Feed::next_pulse(at)) {
    const std::optional<FeedReading> reading = feed.pulse(at);
    ASSERT_EQ(!reading, at >= 100 * kSecond && at < 200 * kSecond);
    if (!reading) continue;
    const Nanos lie = at < 300 * kSecond ? 0 : 50'000 + (at / kSecond - 300) * 2000;
    EXPECT_LE(std::abs(reading->time - (kStart + at + lie)), 1000);
    EXPECT_EQ(reading->error, 1000);
  }
}

}  // namespace
}  // namespace meshtime::lab
