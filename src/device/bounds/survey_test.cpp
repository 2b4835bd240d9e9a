#include "device/bounds/survey.h"

#include <gtest/gtest.h>

#include "device/bounds/test_clock.h"

namespace meshtime {
namespace {

TEST(SecondBest, IgnoresALiarThatShrinksTheOverlap) {
  const std::vector<Reckoning> sources{{{0, 10}}, {{0, 10}}, {{9, 10}}, {{0, 10}}};
  EXPECT_EQ(second_best(Side::lower, sources, 2).value_or(Ruling{-1}).value, 0);
  EXPECT_EQ(second_best(Side::lower, sources, 1).value_or(Ruling{-1}).value, 9);
  EXPECT_FALSE(second_best(Side::lower, std::span(sources).first(1), 2));
}

TEST(SecondBest, WithOneLiarLiesBetweenTheBestTwoSoundEdges) {
  Random random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::vector<Reckoning> sources(static_cast<std::size_t>(2 + random.below(5)));
    std::vector<Nanos> uppers;
    for (Reckoning& source : sources)
      source.bounds = {-random.below(9), uppers.emplace_back(random.below(9))};
    sources[0].direct = random.below(2) == 0;
    std::sort(uppers.begin(), uppers.end());
    const Reckoning liar{{random.below(41) - 20, random.below(41) - 20}};
    sources.insert(sources.begin() + random.below(std::ssize(sources) + 1), liar);
    const Nanos upper = second_best(Side::upper, sources, 2).value_or(Ruling{-1}).value;
    ASSERT_TRUE(upper >= uppers[0] && upper <= uppers[1]) << round;
    ASSERT_LE(second_best(Side::lower, sources, 2).value_or(Ruling{1}).value, 0) << round;
  }
}

constexpr GroupId kGroup = 77;
constexpr Exact kPivot = 500e9L;

/// A device far from a datum, with four neighbours whose counters equal its own.
struct Outpost {
  Outpost(const Ratings& ratings, std::uint64_t seed)
      : random(seed),
        own(TestClock::extreme(ratings, kPivot, random)),
        survey({.self = {9, 9},
                .rules = {ratings},
                .subject = kGroup,
                .charter = Charter{{{20, 1}, {21, 1}, {22, 1}, {23, 1}}}},
               3 * kSecond) {
    for (TestClock& ruler : rulers) ruler = TestClock::extreme(ratings, kPivot, random);
  }

  /// A sound claim often has the truth on one edge. A liar's is a point just beside the truth, or far off.
  RulerClaim claim(Exact truth, bool lying) {
    const Nanos doubt = random.below(50 * kMicrosecond);
    const bool low = random.below(2) == 0;
    const Nanos lie = (low ? -1 : 1) * (random.below(kSecond * 1000) >> random.below(40));
    const Interval<Nanos> bounds =
        lying ? around(truth + lie) : around(truth, low ? doubt : 0, low ? 0 : doubt);
    return {bounds.widened(slack), bounds.earliest >> kOriginShift};
  }

  void hear(Nanos now, std::size_t liar) {
    for (std::size_t n = 0; n < sources.size(); ++n) {
      const Nanos at = now - random.below(kSecond);
      DatumClaim datum{kGroup};
      for (std::size_t r = 0; r < kMaxMembers; ++r)
        datum.rulers[r] = claim(rulers[r].at(own.when(at)), n == liar);
      claims[n] = {.device = static_cast<DeviceId>(n), .at = at, .followed = datum};
      sources[n] = {.claim = &claims[n], .crossing = {{{at, at}}, {{at, at}}}, .when = {at, at}};
    }
    survey.update(sources, {}, now - kSecond / 2, Counter{now});
  }

  Random random;
  TestClock own;
  std::array<TestClock, kMaxMembers> rulers;
  Survey survey;
  std::array<Claim, 4> claims;
  std::array<Source, 4> sources;
  Nanos slack = 0;  ///< Added to each side of every claim.
};

TEST(Survey, OneLiarNeverMakesABoundWrongOrASoundNeighbourSuspect) {
  for (int round = 0; round < 60; ++round) {
    Outpost post(some_ratings(round), static_cast<std::uint64_t>(round));
    const auto liar = static_cast<std::size_t>(round % 5);  // The fifth is nobody.
    bool caught = false;
    for (Nanos time = 430 * kSecond; time < 570 * kSecond; time += kSecond / 2) {
      post.hear(post.own.reading(time), liar);
      for (std::size_t n = 0; n < post.sources.size(); ++n)
        ASSERT_TRUE(n == liar || post.sources[n].impossible_by == 0) << round;
      caught = caught || liar == 4 || post.sources[liar].impossible_by > 0;
      const Fix* fix = post.survey.fix();
      ASSERT_NE(fix, nullptr) << round;
      ASSERT_EQ(fix->bounds, evaluate(*fix)) << round;
      const Nanos asked =
          time + post.random.below(100 * kSecond) / (1 + post.random.below(100)) - 2 * kSecond;
      const RulerBounds bounds = fix->at_reading(Counter{post.own.reading(asked)});
      for (std::size_t r = 0; r < kMaxMembers; ++r)
        ASSERT_GE(room(bounds[r].value_or(Interval<Nanos>{}), post.rulers[r].at(asked)), 0) << round;
    }
    EXPECT_TRUE(caught) << round;
  }
}

TEST(Survey, AFixUsesNoRateFromFramesThatAFaultCouldHaveSpoiltAMinuteAgo) {
  Outpost post({}, 1);
  for (Nanos now = 400 * kSecond; now <= 500 * kSecond; now += kSecond / 2)
    post.hear(now, post.sources.size());
  const Slip slip{kMillisecond, 2 * kMillisecond};
  post.survey.on_slip(slip, slip);
  const Fix& fix = *post.survey.fix();
  for (Nanos counter = fix.at; counter < fix.at + 100 * kSecond; counter += kSecond) {
    const Surveyed aged = fix.aged(counter);
    const auto& baseline = aged.baselines[0];
    EXPECT_TRUE(baseline ? counter - baseline->since() <= kOneFaultWindow : counter > fix.at + 40 * kSecond);
    const bool old = counter - fix.ageing.since > kOneFaultWindow;
    EXPECT_EQ(aged.bounds[0], (old ? slip : Slip{}).widen(fix.bounds[0].value_or(Interval<Nanos>{})));
  }
}

TEST(Survey, ARulerThatKeepsJumpingIsNoSecondWitnessAgainstItsOwnClock) {
  for (const bool own_clock : {false, true}) {
    Outpost post({}, 1);
    post.slack = 300 * kMicrosecond;
    Nanos now = 430 * kSecond;
    const auto blames = [&](std::initializer_list<std::size_t> leaping, Exact by) {
      for (const std::size_t ruler : leaping) post.rulers[ruler].at_pivot += by;
      now += kSecond / 2;
      post.hear(post.own.reading(now), post.sources.size());
      return post.survey.blames_own_clock();
    };
    for (int turn = 0; turn < 40; ++turn) {
      for (int round = 0; round < 3; ++round) ASSERT_FALSE(blames({}, 0));
      ASSERT_FALSE(blames({0}, turn % 2 == 0 ? 2e6L : -2e6L));
    }
    for (int round = 0; round < 3; ++round) ASSERT_FALSE(blames({}, 0));
    EXPECT_EQ(own_clock ? blames({0, 1, 2, 3}, 2e6L) : blames({0, 1}, 2e6L), own_clock);
  }
}

TEST(Survey, BlamesItsOwnClockOnlyForAStepThatAllRulersButOneShow) {
  const auto blames = [](std::array<Exact, 4> leaps) {
    Outpost post({}, 1);
    post.slack = 300 * kMicrosecond;
    for (Nanos now = 430 * kSecond; now < 470 * kSecond; now += kSecond / 2)
      post.hear(post.own.reading(now), post.sources.size());
    for (std::size_t ruler = 0; ruler < leaps.size(); ++ruler) post.rulers[ruler].at_pivot += leaps[ruler];
    post.hear(post.own.reading(470 * kSecond), post.sources.size());
    return post.survey.blames_own_clock();
  };
  EXPECT_TRUE(blames({5e6L, 5e6L, 5e6L, 5e6L}));
  EXPECT_TRUE(blames({5e6L, -9e6L, 5e6L, 5e6L}));
  EXPECT_FALSE(blames({5e6L, 5e6L, 0, 0}));
  EXPECT_FALSE(blames({5e6L, -9e6L, 0, 0}));
}

TEST(Survey, AVehicleOutvotesTwoLiarsThoughOneIsAMember) {
  Survey survey({.self = {9, 9}, .vehicle = true, .subject = kGroup, .charter = Charter{{{0, 0}}}},
                3 * kSecond);
  std::array<Claim, 3> claims;
  std::array<Source, 3> sources;
  for (DeviceId n = 0; n < claims.size(); ++n) {
    const Nanos said = n < 2 ? kMillisecond : 0;
    claims[n] = {.device = n, .at = said, .followed = DatumClaim{kGroup, {RulerClaim{{said, said}}}}};
    sources[n] = {.claim = &claims[n]};
  }
  EXPECT_FALSE(survey.update(std::span(sources).first(2), {}, 0, {}));
  ASSERT_TRUE(survey.update(sources, {}, 0, {}));
  EXPECT_EQ(survey.fix()->bounds[0], (Interval<Nanos>{0, kMillisecond}));
}

// No record can hold such bounds, so a sound device's stamp would not verify.
TEST(Survey, NeverKeepsReversedBoundsOnARulerThatRunsFast) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Outpost post({}, seed);
    const auto gain = static_cast<Exact>(post.random.below(100 * kMicrosecond));
    for (Nanos now = 400 * kSecond; now < 500 * kSecond; now += kSecond / 2) {
      post.rulers[1].at_pivot += gain;
      post.slack = post.random.below(2) * 300 * kMicrosecond;
      post.hear(now, post.sources.size());
      const auto bounds = post.survey.fix() ? post.survey.fix()->bounds[1] : std::nullopt;
      ASSERT_GE(bounds.value_or(Interval<Nanos>{}).width(), 0) << seed;
    }
  }
}

}  // namespace
}  // namespace meshtime
