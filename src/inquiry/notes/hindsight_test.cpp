#include "inquiry/notes/hindsight.h"

#include <gtest/gtest.h>

#include <numeric>

#include "device/bounds/test_clock.h"
#include "device/bounds/windows.h"
#include "device/evidence/trail.h"

namespace meshtime::inquiry {
namespace {

constexpr Ratings kRatings{.shock_ppb = 5 * kPpm, .wander_ppb_s = 10};
constexpr Nanos kStart = 1'800'000'000 * kSecond;
constexpr std::size_t kKnots = 16;
constexpr std::size_t kVoters = 7;
constexpr std::size_t kFaulty = 2;
constexpr DeviceId kIssuer = 100;

/// A split, in which every oscillator uses all of its ratings, and the mine's time all of its freedom.
class Split {
 public:
  explicit Split(std::uint64_t seed, Nanos between_shocks = 60 * kSecond)
      : random_(seed), between_shocks_(between_shocks) {
    const auto heir = static_cast<std::size_t>(random_.below(kKnots));
    for (std::size_t knot = 0; knot < kKnots; ++knot) {
      const Nanos legs = 1 + random_.below(8) / 7;
      const Exact rate = 1 + static_cast<Exact>(around_zero(1) * (knot == heir ? 300 : 480)) * 1e-6L;
      knots_.push_back(
          {knot < heir ? 1U : 2U, {(knot == 0 ? kStart : knots_.back().time.ns) + legs * kTrailGap}});
      instants_.push_back((knot == 0 ? 0 : instants_.back()) + legs * kTrailGap / rate);
    }
    for (DeviceId voter = 0; voter < kVoters; ++voter) voters.push_back(passage(voter, oscillator(), 0, 0));
  }

  /// The first few claim to be exact, and that their counters were all that much ahead while it lasted.
  void lie(std::size_t liars, Nanos by) {
    for (Passage& voter : std::span(voters).first(liars)) {
      voter.slack = 0;
      for (std::size_t knot = kCut; knot < kHeal; ++knot) {
        const Nanos said = voter.readings[knot].value_or(Interval<Nanos>{}).middle() + by;
        voter.readings[knot] = {said, said};
      }
    }
  }

  /// The least room that a new device's bounds leave, and at how many instants it has any.
  std::pair<Exact, int> try_device(bool sealed) {
    const Oscillator counter = oscillator();
    const std::size_t back = random_.below(2) == 0 ? kHeal : kKnots;
    const HindsightClock clock(passage(kIssuer, counter, sealed ? kCut : 0, sealed ? back : 0), voters,
                               kRatings);
    std::pair<Exact, int> found{kSecond, 0};
    for (std::size_t knot = 1; knot < kKnots; ++knot) {
      for (const Exact share : {1e-7L, 0.5L, 1 - 1e-7L, static_cast<Exact>(random_.unit())}) {
        const Exact instant = instants_[knot - 1] + share * (instants_[knot] - instants_[knot - 1]);
        const Nanos from = knots_[knot - 1].time.ns;
        const auto bounds = clock.at({counter.reading(instant)});
        if (!bounds) continue;
        const Exact left = room({bounds->earliest.ns - from, bounds->latest.ns - from},
                                share * static_cast<Exact>(knots_[knot].time.ns - from));
        found = {std::min(found.first, left), found.second + 1};
      }
    }
    return found;
  }

  std::vector<Passage> voters;

 private:
  static constexpr std::size_t kCut = 4;
  static constexpr std::size_t kHeal = 12;

  struct Oscillator {
    Exact offset = 0;
    Exact wander = 0;
    Exact turn = 0;
    std::vector<std::pair<Exact, Exact>> shocks;
    Exact stepped_at = 0;
    Nanos step = 0;

    [[nodiscard]] Nanos reading(Exact at) const {
      Exact ahead = offset * at + wander * (at - turn) * std::abs(at - turn) / 2;
      for (const auto& [when, size] : shocks) ahead += size * std::max<Exact>(at - when, 0);
      const auto exact = static_cast<Nanos>(at + ahead) + kSecond + (at > stepped_at ? step : 0);
      return exact - exact % kRatings.tick_ns;
    }
  };

  Nanos around_zero(Nanos most) { return random_.below(2 * most + 1) - most; }

  Oscillator oscillator() {
    const auto whole = static_cast<Nanos>(instants_.back());
    Oscillator made{.offset = static_cast<Exact>(around_zero(10)) * 1e-6L,
                    .wander = static_cast<Exact>(around_zero(1) * kRatings.wander_ppb_s) * 1e-18L,
                    .turn = static_cast<Exact>(random_.below(2) * random_.below(whole)),
                    .stepped_at = static_cast<Exact>(random_.below(whole)),
                    .step = around_zero(1) * random_.below(2) * 30 * kMicrosecond};
    const Nanos sign = around_zero(1);
    for (Nanos at = random_.below(between_shocks_); at < whole && made.shocks.size() < 7;
         at += between_shocks_)
      made.shocks.emplace_back(
          at, static_cast<Exact>((sign != 0 ? sign : around_zero(1)) * kRatings.shock_ppb) * 1e-9L);
    return made;
  }

  /// It has no trail of the knots from `first` until `end`. The truth is at an edge of half its intervals.
  Passage passage(DeviceId device, const Oscillator& counter, std::size_t first, std::size_t end) {
    Passage made{
        .knots = knots_, .slack = std::abs(counter.step), .device = device, .faulty_voters = kFaulty};
    made.voters.resize(kVoters);
    std::iota(made.voters.begin(), made.voters.end(), 0);
    const auto doubt = [&] { return random_.below(2) * random_.below(100 * kMicrosecond); };
    for (std::size_t knot = 0; knot < kKnots; ++knot) {
      const Answer answer{.counter = {counter.reading(instants_[knot])},
                          .group = knots_[knot].group,
                          .group_interval = {{knots_[knot].time - doubt(), knots_[knot].time + doubt()}}};
      made.readings.push_back(first <= knot && knot < end ? std::nullopt
                                                          : knots_[knot].reading_by(answer, kRatings));
      const bool stepped =
          knot > 0 && instants_[knot - 1] <= counter.stepped_at && counter.stepped_at <= instants_[knot];
      if (knot > 0) made.slacks.push_back(stepped ? made.slack : 0);
    }
    return made;
  }

  Random random_;
  Nanos between_shocks_;
  std::vector<Knot> knots_;
  std::vector<Exact> instants_;  ///< In true time.
};

/// In how many of so many splits some bound misses.
int misses(std::size_t liars, bool sealed, Nanos between_shocks = 60 * kSecond) {
  int missed = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    Split split(seed, between_shocks);
    split.lie(liars, (seed % 2 == 0 ? 1 : -1) * (kMicrosecond << (seed % 15)));
    missed += split.try_device(sealed).first < 0 ? 1 : 0;
  }
  return missed;
}

TEST(Hindsight, HoldsClocksAtTheirRatingsWithLittleToSpare) {
  for (const bool sealed : {false, true}) {
    Exact least = kSecond;
    for (std::uint64_t seed = 0; seed < 3000; ++seed) {
      const auto [left, bounded] = Split(seed).try_device(sealed);
      ASSERT_GE(left, 0) << seed;
      ASSERT_GE(bounded, 4 * (kKnots - 1) - 2) << seed;
      least = std::min(least, left);
    }
    EXPECT_LT(least, kMicrosecond);
  }
}

TEST(Hindsight, HoldsBesideAsManyLiarsAsMayBeFaultyAndNoMore) {
  EXPECT_EQ(misses(kFaulty, true), 0);
  EXPECT_EQ(misses(kVoters, false), 0) << "a device that has its own trails takes nobody's word";
  EXPECT_GT(misses(kVoters, true), 100);
}

TEST(Hindsight, MissesWhereShocksComeTooOften) { EXPECT_GT(misses(0, false, 5 * kSecond), 100); }

TEST(Hindsight, AVoterCountsOnceHoweverManyNotesItHas) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Split split(seed);
    split.lie(1, 20 * kMillisecond);
    split.voters.insert(split.voters.end(), kVoters, Passage(split.voters[0]));
    EXPECT_GE(split.try_device(true).first, 0);
    split.voters.erase(split.voters.begin() + 3, split.voters.begin() + kVoters);
    EXPECT_EQ(split.try_device(true).second, 0) << "three are not most of seven";
  }
}

TEST(Hindsight, OthersThanVotersCountForNothing) {
  Split split(1);
  for (Passage& each : split.voters) each.device += kVoters;
  EXPECT_EQ(split.try_device(false).second, 0);
}

TEST(Hindsight, EndsWhereTwoGroupsTimesAreTooFarApart) {
  const Answer first{.counter = {kSecond}, .group = 1, .group_interval = {{{kStart}, {kStart}}}};
  for (const auto& [apart, is_bounded] : {std::pair(8 * kMillisecond, true), {9 * kMillisecond, false}}) {
    const Knot next{2, {kStart + kTrailGap}};
    const Answer second{
        .counter = first.counter + kTrailGap + apart, .group = 2, .group_interval = {{next.time, next.time}}};
    const Passage own{
        .knots = {{1, {kStart}}, next},
        .slacks = {0},
        .readings = {Knot{1, {kStart}}.reading_by(first, kRatings), next.reading_by(second, kRatings)},
        .voters = {0}};
    EXPECT_EQ(HindsightClock(own, {&own, 1}, kRatings).at({10 * kSecond}).has_value(), is_bounded);
  }
}

}  // namespace
}  // namespace meshtime::inquiry
