// Sample clocks and deadlines, against a world whose true time is known.
#include "client/cpp/sample_clock.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>
#include <thread>

#include "client/cpp/deadline.h"
#include "common/base/error.h"

namespace meshtime::client {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
constexpr Nanos kEpoch = 1'800'000'000 * kSecond;

/// A device's answer for that true time, with the given errors on either side.
Answer answer_at(Nanos truth, Nanos mesh, Nanos below, Nanos above) {
  return {.status = Status::synchronized,
          .reason = Reason::none,
          .time = MeshTime{kEpoch + mesh},
          .interval = {{{kEpoch + mesh - below}, {kEpoch + mesh + above}}},
          .group = 7,
          .group_interval = {{{kEpoch + mesh - below}, {kEpoch + mesh + above}}},
          .true_interval = {{{kEpoch + truth - below}, {kEpoch + truth + above}}}};
}

Span span_at(Nanos counter, Nanos error = 0, BootId boot = 1) {
  return {{{counter - error}, {counter + error}}, boot};
}

/// One instant on each clock.
struct Point {
  std::int64_t sample = 0;
  Nanos truth = 0;
  Nanos mesh = 0;
  Nanos counter = 0;
};

/// Each clock's rate leaps about, mostly to the very ends of its rating.
std::vector<Point> draw_history(std::mt19937_64& random, double rate_hz, double ppm) {
  const auto off = [&](double most) { return most * 1e-6 * std::array{-1., 1., 1., 0.3}[random() % 4]; };
  std::vector<Point> points{{.sample = -50}};
  for (int i = 0; i < 300; ++i) {
    const auto samples = static_cast<std::int64_t>(1 + random() % (1U << random() % 14));
    const double error = off(ppm);
    const double exact = static_cast<double>(samples) * 1e9 / rate_hz / (1 + error);
    const double passed = error > 0 ? std::ceil(exact) : std::floor(exact);
    const auto on = [&](double most) {
      return static_cast<Nanos>(passed) + static_cast<Nanos>(passed * off(most));
    };
    const Point& last = points.back();
    points.push_back(
        {last.sample + samples, last.truth + on(0), last.mesh + on(480), last.counter + on(200)});
  }
  return points;
}

SampleClock tied_at_sample_1000() {
  SampleClock clock(1000, 50);
  clock.tie(1'000, span_at(kSecond), answer_at(kSecond, kSecond, 1'000, 1'000));
  return clock;
}

TEST(SampleClock, TiesWithNoTimeShowALossThatTheLastGoodOneIsTooFarToShow) {
  SampleClock clock = tied_at_sample_1000();
  for (int tries = 0; tries < 2; ++tries) clock.check(100'000, span_at(100 * kSecond));
  EXPECT_TRUE(clock.answer(100'000).interval);
  EXPECT_THROW(clock.check(100'990, span_at(101 * kSecond)), BadInput);
  EXPECT_THROW((void)clock.answer(100'990), std::runtime_error);
  clock.check(199'990, span_at(200 * kSecond));
  EXPECT_THROW((void)clock.answer(199'990), std::runtime_error) << "it fits again, but is no evidence";
  EXPECT_TRUE(clock.answer(900).interval);
}

TEST(SampleClock, TiesWithNoTimeShowAResetEvenInAnotherStart) {
  for (const BootId boot : {1U, 2U}) {
    for (const std::int64_t sample : {100, 5'000}) {
      SampleClock clock = tied_at_sample_1000();
      clock.check(50'000, span_at(50 * kSecond));
      EXPECT_THROW(clock.check(sample, span_at(60 * kSecond, 0, boot)), BadInput);
      EXPECT_THROW((void)clock.answer(100), std::runtime_error);
    }
  }
}

void tie_at(SampleClock& clock, std::int64_t sample, const Span& span, Nanos truth) {
  clock.tie(sample, span, answer_at(truth, truth, 1'000, 1'000));
}

/// In a start that began `boot` seconds into that run of the raw clock.
Span span_of_start(BootId boot, Nanos raw, std::uint64_t run = 1) {
  const Nanos origin = static_cast<Nanos>(boot) * kSecond;
  Span span = span_at(raw - origin, 0, boot);
  span.base = {run, origin};
  return span;
}

TEST(SampleClock, TiesBeforeTheFirstTimeShowALossOrAReset) {
  for (const std::int64_t sample : {0, 1'000, 2'990}) {
    SampleClock clock(1000, 50);
    clock.check(1'000, span_at(kSecond));
    EXPECT_THROW(clock.check(sample, span_at(3 * kSecond)), BadInput);
    // By then the loss is within the rating.
    tie_at(clock, sample + 90'000'000, span_at(90'003 * kSecond), 90'003 * kSecond);
    EXPECT_THROW((void)clock.answer(500), std::runtime_error);
    EXPECT_TRUE(clock.answer(sample + 90'000'001).interval);
  }
}

TEST(SampleClock, TheFirstTimeIsCarriedBackOnlyOverTiesThatCompare) {
  for (const std::uint64_t run : {1U, 2U}) {
    SampleClock clock(1000, 50);
    clock.check(2'000, span_of_start(1, 2 * kSecond));
    clock.check(4'000, span_of_start(3, 4 * kSecond, run));
    tie_at(clock, 5'000, span_of_start(3, 5 * kSecond, run), 5 * kSecond);
    if (run == 1) {
      EXPECT_TRUE(clock.answer(2'000).interval.value().contains({kEpoch + 2 * kSecond}));
    } else {
      EXPECT_THROW((void)clock.answer(2'000), std::runtime_error);
    }
  }
}

TEST(SampleClock, NothingPastTheLastTieIsDatedAfterASuspendUntilTheNext) {
  SampleClock clock(1000, 50);
  tie_at(clock, 2'000, span_of_start(1, 2 * kSecond), 2 * kSecond);
  clock.interrupt();
  EXPECT_TRUE(clock.answer(2'000).interval);
  EXPECT_THROW((void)clock.answer(2'001), std::runtime_error);
  tie_at(clock, 4'000, span_of_start(3, 4 * kSecond, 2), 4 * kSecond);
  EXPECT_TRUE(clock.answer(4'001).interval);
}

TEST(SampleClock, ASampleFromBeforeARestartHasASpanOfTheStartThatRanThen) {
  SampleClock clock(1000, 50);
  tie_at(clock, 2'000, span_of_start(1, 2 * kSecond), 2 * kSecond);
  tie_at(clock, 10'000, span_of_start(9, 10 * kSecond), 10 * kSecond);
  EXPECT_EQ(clock.span(8'000).boot, 1);
  EXPECT_TRUE(clock.span(8'000).readings.contains({7 * kSecond}));
  EXPECT_EQ(clock.span(9'500).boot, 9);
}

TEST(SampleClock, SpansOfTwoStartsOnOneRawClockShowALoss) {
  SampleClock clock(1000, 50);
  tie_at(clock, 2'000, span_of_start(1, 2 * kSecond), 2 * kSecond);
  clock.check(4'000, span_of_start(3, 4 * kSecond));
  EXPECT_TRUE(clock.answer(4'000).interval);
  EXPECT_THROW(clock.check(5'990, span_of_start(5, 6 * kSecond)), BadInput);
  EXPECT_THROW((void)clock.answer(5'990), std::runtime_error);
}

TEST(SampleClock, ATieThatComparesWithNoneHoldsAnswersBackUntilOneDoes) {
  SampleClock clock = tied_at_sample_1000();
  for (const std::int64_t sample : {4'000, 5'000}) {
    clock.check(sample, span_at(sample * kMillisecond, 0, 2));
    EXPECT_THROW((void)clock.answer(sample), std::runtime_error);
  }
  tie_at(clock, 6'000, span_at(6 * kSecond, 0, 2), 6 * kSecond);
  EXPECT_TRUE(clock.answer(4'000).interval && clock.answer(7'000).interval);
}

TEST(SampleClock, TiesOfTwoStartsMayBeTriedAgain) {
  for (const std::uint64_t run : {1U, 2U}) {
    SampleClock clock(1000, 50);
    tie_at(clock, 1'000, span_of_start(1, kSecond), kSecond);
    clock.check(2'000, span_of_start(1, 2 * kSecond));
    clock.check(4'000, span_of_start(3, 4 * kSecond, run));
    tie_at(clock, 2'000, span_of_start(1, 2 * kSecond), 2 * kSecond);
    tie_at(clock, 4'000, span_of_start(3, 4 * kSecond, run), 4 * kSecond);
    for (const std::int64_t sample : {500, 1'500, 3'000, 5'000})
      EXPECT_TRUE(clock.answer(sample).interval.value().contains({kEpoch + sample * kMillisecond}));
  }
}

TEST(SampleClock, ATieFromBeforeALossOrAResetDoesNotRefuteIt) {
  for (const std::int64_t sample : {0, 3'000}) {
    SampleClock clock = tied_at_sample_1000();
    clock.check(2'000, span_at(2 * kSecond));
    EXPECT_THROW(clock.check(sample, span_at(5 * kSecond)), BadInput);
    tie_at(clock, 2'000, span_at(2 * kSecond), 2 * kSecond);
    EXPECT_THROW((void)clock.answer(3'000), std::runtime_error);
  }
}

TEST(SampleClock, EverySampleIsInsideItsBounds) {
  for (unsigned seed = 1; seed <= 300; ++seed) {
    std::mt19937_64 random(seed);
    const double rate_hz = std::array{0.5, 100., 6000., 44100.}[seed % 4];
    const double ppm = std::array{50., 300., 20'000.}[seed % 3];
    const std::vector<Point> points = draw_history(random, rate_hz, ppm);
    const auto doubt = [&] { return static_cast<Nanos>(random() % (1U << random() % 28)); };
    SampleClock clock(rate_hz, ppm);
    for (std::size_t i = 20; i < 280; i += 1 + random() % 9) {
      const auto& [sample, truth, mesh, counter] = points[i];
      Answer answer = answer_at(truth, mesh, doubt(), doubt());
      if (i > 20 && random() % 5 == 0) answer = {.true_interval = answer.true_interval};
      clock.tie(sample, span_at(counter, doubt()), answer);
    }
    for (const auto& [sample, truth, mesh, counter] : points) {
      const Answer found = clock.answer(sample);
      ASSERT_TRUE(found.true_interval.value().contains({kEpoch + truth})) << seed;
      ASSERT_TRUE(found.interval.value().contains({kEpoch + mesh})) << seed;
      ASSERT_TRUE(found.interval.value().contains(found.time.value())) << seed;
      ASSERT_TRUE(!found.group_interval || found.group_interval->contains({kEpoch + mesh})) << seed;
      ASSERT_TRUE(clock.span(sample).readings.contains({counter})) << seed;
    }
  }
}

TEST(SampleClock, TheCrystalCarriesTimePastADeviceThatRestartsFarOut) {
  SampleClock clock(1000, 50);
  const auto truth = [](std::int64_t sample) { return sample * 999'963; };
  for (std::int64_t sample = 0; sample < 900'000; sample += 100) {
    const Nanos at = truth(sample);
    const bool cut = sample >= 300'000 && sample < 700'000;
    const Nanos doubt = 50 * kMicrosecond + (cut ? (sample - 300'000) * 480 : 0);
    Answer answer = answer_at(at, at, doubt, doubt);
    if (cut && sample >= 500'000) answer.time = *answer.time + 67 * kMillisecond;
    clock.tie(sample, span_at(at, 0, sample < 500'000 ? 1 : 2), answer);
    if (sample < 10'000) continue;
    ASSERT_LT(std::abs(clock.answer(sample + 50).time.value().ns - kEpoch - truth(sample + 50)),
              200 * kMicrosecond)
        << sample;
  }
  // The ties after the heal narrow those before it.
  EXPECT_LT(clock.answer(699'000).true_interval.value().half_width(), 200 * kMicrosecond);
}

TEST(SampleClock, ASlowDriftOutsideTheRatingIsFoundAndNothingIsSaidBeyondIt) {
  SampleClock clock(1000, 50);
  const auto tie = [&](std::int64_t sample, Nanos at) {
    clock.tie(sample, span_at(at, 5000), answer_at(at, at, 100'000, 100'000));
  };
  std::int64_t sample = 0;
  EXPECT_THAT(
      [&] {
        for (; sample < 30'000; sample += 10) tie(sample, sample * 1'000'060);
      },
      ThrowsMessage<BadInput>(HasSubstr("contradicts the clock's rating")));
  EXPECT_THAT([&] { (void)clock.answer(sample); },
              ThrowsMessage<std::runtime_error>(HasSubstr("contradicted")));
  tie(sample + 10, (sample - 10) * 1'000'060 + 20 * kMillisecond);
  EXPECT_TRUE(clock.answer(sample + 20).interval);
}

/// Whether it was taken.
bool try_tie(SampleClock& clock, std::int64_t sample, Nanos at) try {
  clock.tie(sample, span_at(at, 5000), answer_at(at, at, 60'000, 60'000));
  return true;
} catch (const BadInput&) {
  return false;
}

std::optional<Interval<MeshTime>> interval_of(const SampleClock& clock, std::int64_t sample) try {
  return clock.answer(sample).interval;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

TEST(SampleClock, LostSamplesAreNotForgottenWhenALaterTieFits) {
  for (unsigned seed = 1; seed <= 100; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw = [&](std::uint64_t below) { return static_cast<std::int64_t>(random() % below); };
    const std::int64_t lost_at = 1 + draw(5000);
    const Nanos lost = (1 + draw(4)) * kMillisecond * (seed % 4 == 0 ? -1 : 1);
    const auto truth = [&](std::int64_t sample) {
      return sample * kMillisecond + (sample >= lost_at ? lost : 0);
    };
    SampleClock clock(1000, 100);
    // So far apart that the first tie after the loss is refused, and at times the very next one fits.
    for (std::int64_t sample = 0; sample < 90'000; sample += 1 + draw(seed % 2 == 0 ? 100 : 8000))
      try_tie(clock, sample, truth(sample));
    for (std::int64_t sample = 0; sample < 90'000; sample += 37) {
      const auto found = interval_of(clock, sample);
      ASSERT_TRUE(!found || found->contains({kEpoch + truth(sample)})) << seed << " " << sample;
    }
    EXPECT_TRUE(interval_of(clock, 0) && interval_of(clock, 90'000)) << seed;
  }
}

TEST(SampleClock, OneBadTimestampCostsNoSample) {
  for (const std::int64_t named : {std::int64_t{1100}, std::int64_t{3}, std::int64_t{1} << 50U}) {
    SampleClock clock(1000, 50);
    ASSERT_TRUE(try_tie(clock, 1000, 1000 * kMillisecond));
    ASSERT_FALSE(try_tie(clock, named, 1105 * kMillisecond));
    EXPECT_FALSE(interval_of(clock, 1050));
    ASSERT_TRUE(try_tie(clock, 1200, 1200 * kMillisecond));
    EXPECT_TRUE(interval_of(clock, 900) && interval_of(clock, 1100));
  }
}

TEST(SampleClock, AfterAResetNoNumberOfEitherCountHasAnAnswer) {
  SampleClock clock(1000, 50);
  ASSERT_TRUE(try_tie(clock, 1000, kSecond));
  ASSERT_FALSE(try_tie(clock, 500, kSecond / 2));
  EXPECT_TRUE(interval_of(clock, 1050)) << "a tie that only came late is no doubt";
  ASSERT_FALSE(try_tie(clock, 0, 4 * kSecond));
  EXPECT_FALSE(interval_of(clock, 500) || interval_of(clock, 1050));
  // A day later the 4 s are within the rating.
  ASSERT_TRUE(try_tie(clock, 90'000'000, 90'004 * kSecond));
  EXPECT_FALSE(interval_of(clock, 500) || interval_of(clock, 1000) || interval_of(clock, 80'000'000));
  EXPECT_TRUE(interval_of(clock, 90'000'001).value().contains({kEpoch + 90'004'001 * kMillisecond}));
}

TEST(SampleClock, ErasAndGroupsAreNotMixed) {
  SampleClock clock(1, 0);
  clock.tie(0, span_at(0), answer_at(0, 0, 9, 9));
  Answer later = answer_at(10 * kSecond, 500 * kSecond, 9, 9);
  later.era.number = 1;
  later.group = 8;
  clock.tie(10, span_at(0, 0, 2), later);
  EXPECT_EQ(clock.answer(1).era.number, 0);
  EXPECT_TRUE(clock.answer(1).interval.value().contains({kEpoch + kSecond}));
  EXPECT_EQ(clock.answer(9).group, 8);
  EXPECT_TRUE(clock.answer(9).interval.value().contains({kEpoch + 499 * kSecond}));
}

TEST(SampleClock, OldTiesAreThinnedAndFarSamplesRefused) {
  SampleClock clock(1000, 50);
  for (std::int64_t sample = 0; sample < 200'000; ++sample) {
    const Nanos at = sample * kMillisecond;
    clock.tie(sample, span_at(at), answer_at(at, at, 1000, 1000));
  }
  for (std::int64_t sample = 0; sample < 200'000; sample += 997) {
    const auto found = clock.answer(sample).true_interval.value();
    ASSERT_TRUE(found.contains({kEpoch + sample * kMillisecond}) && found.half_width() < 5000) << sample;
  }
  EXPECT_THROW((void)clock.answer(INT64_MIN), BadInput);
  EXPECT_THROW((void)clock.answer(Nanos{1} << 50U), BadInput);
}

TEST(Deadline, ItsBoundsHoldAtEitherEndOfTheRatings) {
  for (const Nanos lead : {Nanos{1}, kMillisecond, kSecond, 60 * kSecond}) {
    const Deadline found = deadline_for({kEpoch + lead}, {}, answer_at(0, 0, 0, 0), nullptr);
    for (const double rate : {(1 + 480e-6) / (1 - 200e-6), (1 - 480e-6) / (1 + 200e-6)})
      EXPECT_TRUE(
          found.late.contains(std::llround(static_cast<double>(found.answer.counter.ns) * rate) - lead));
  }
}

TEST(Deadline, ItFollowsTheOutlookAsFarAsThatGoes) {
  const std::int64_t gain = kGainUnit / 4096;
  const Outlook outlook{.horizon = kSecond,
                        .refuse_after = kSecond,
                        .time_after = {kEpoch, gain},
                        .interval = {{kEpoch - 500, gain}, {kEpoch + 500, gain}, true},
                        .status = Status::synchronized};
  const Deadline near = deadline_for({kEpoch + kSecond}, {}, outlook.at({}), &outlook);
  EXPECT_NEAR(static_cast<double>(near.answer.counter.ns), 1e9 * 4096 / 4097, 2);
  EXPECT_TRUE((Interval<Nanos>{-502, 502}.holds(near.late)));
  EXPECT_GT(deadline_for({kEpoch + 2 * kSecond}, {}, outlook.at({}), &outlook).late.latest, kMillisecond);
}

TEST(Timestamps, OneOfTheBootClockFromBeforeASuspendIsRefused) {
  for (const Nanos sleep : {Nanos{0}, kSecond}) {
    Timestamps timestamps;
    const Nanos slept = time_asleep().latest;
    const Nanos taken = read_clock(CLOCK_BOOTTIME);
    (void)timestamps.place(CLOCK_MONOTONIC_RAW, raw_now().ns, 0, {1, 0, slept - sleep});
    const auto place = [&] { return timestamps.place(CLOCK_BOOTTIME, taken, 0, {2, raw_now().ns, slept}); };
    if (sleep == 0) {
      EXPECT_EQ(place().boot, 1);
    } else {
      EXPECT_THAT(place, ThrowsMessage<std::runtime_error>(HasSubstr("suspended")));
    }
  }
}

TEST(Timestamps, OneThatMayBeFromEitherSideOfASuspendIsRefused) {
  Timestamps timestamps;
  const Nanos before = raw_now().ns;
  (void)timestamps.place(CLOCK_MONOTONIC_RAW, before, 0, {1, 5, 0});
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
  const Nanos unseen = raw_now().ns;
  const Timestamps::Start woken{2, unseen + 1, 60 * kSecond};
  EXPECT_EQ(timestamps.place(CLOCK_MONOTONIC_RAW, before, 0, woken).boot, 1);
  EXPECT_THAT([&] { timestamps.place(CLOCK_MONOTONIC_RAW, unseen, 0, woken); },
              ThrowsMessage<std::runtime_error>(HasSubstr("suspended")));
}

TEST(Timestamps, OneFromBeforeARestartIsOfTheLastEraBeforeIt) {
  Timestamps timestamps;
  const Nanos taken = raw_now().ns;
  for (const BootId boot : {1U, 2U}) (void)timestamps.place(CLOCK_MONOTONIC_RAW, taken, 0, {boot, 5});
  EXPECT_EQ(timestamps.place(CLOCK_MONOTONIC_RAW, taken, 0, {3, taken + 1}).boot, 2);
}

TEST(Timestamps, StartsShareAClockUnlessTheHostSleptBetween) {
  Timestamps timestamps;
  timestamps.note({1, 10, 0});
  timestamps.note({2, 20, 0});
  timestamps.note({3, 30, 60 * kSecond});
  EXPECT_EQ(timestamps.base_of(2).origin, 20);
  EXPECT_NE(timestamps.base_of(1).name, 0U);
  EXPECT_EQ(timestamps.base_of(1).name, timestamps.base_of(2).name);
  EXPECT_NE(timestamps.base_of(2).name, timestamps.base_of(3).name);
  EXPECT_EQ(timestamps.base_of(4).name, 0U);
}

TEST(WallSteps, NoReadingThatTheClockMayHaveGivenBeforeAStepIsPlaced) {
  WallSteps wall({100}, 1000);
  EXPECT_EQ(wall.place(1150, {200}, 1000), 150);
  EXPECT_THROW(wall.place(1050, {200}, 1000), std::runtime_error);
  // Set back by 500 at some time up to 300, when it would have read 1300.
  EXPECT_THROW(wall.place(1290, {300}, 500), std::runtime_error);
  EXPECT_THROW(wall.place(1290, {900}, 500), std::runtime_error);
  EXPECT_EQ(wall.place(1350, {900}, 500), 850);
  EXPECT_THROW(wall.place(1400, {1000}, 9000), std::runtime_error);
  EXPECT_EQ(wall.place(10'050, {1100}, 9000), 1050);
}

}  // namespace
}  // namespace meshtime::client
