#include "device/timekeeper/dense_trails.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime {
namespace {

TEST(BurstWatch, SeesABlastButHardlyEverSteadyTraffic) {
  for (const double per_second : {0.01, 0.1, 1.0, 30.0}) {
    Random random(1);
    BurstWatch watch;
    Counter now;
    int false_alarms = 0;
    while (now.ns < 20'000 * kSecond) {
      now = now + std::llround(-std::log(1 - random.unit()) * 1e9 / per_second);
      false_alarms += watch.on_stamp(now) && now.ns > 60 * kSecond ? 1 : 0;
    }
    EXPECT_LE(false_alarms, 1) << per_second;
    const Counter blast = now + 3 * kSecond;
    std::optional<Counter> found;
    for (int stamp = 0; stamp < 5 + 15 * per_second; ++stamp)
      found = watch.on_stamp(blast + stamp * kMillisecond);
    EXPECT_EQ(found, blast) << per_second;
  }
}

TEST(TrailCall, ComesBackAtAnyNearbyRound) {
  for (std::int64_t now = 900'000'000; now < 900'000'200; ++now) {
    const TrailCall call{1 + now % TrailCall::kMostHops, {now - 5, now + now % 26}};
    const TrailCall heard = TrailCall::from(call.extra(), now + 3).value_or(TrailCall{});
    EXPECT_EQ(heard.hops, call.hops);
    EXPECT_EQ(heard.rounds, call.rounds);
  }
  EXPECT_FALSE(TrailCall::from({BeaconExtra::dense_trails, {0xFF}}, 0));
}

TEST(DenseNote, JoinedTrailsHoldWhatEachDidInAFewBytes) {
  Random random(1);
  std::vector<DenseTrail> trails;
  std::vector<Bytes> bodies;
  for (std::int64_t round = 0; round < 15; ++round) {
    DenseTrail& trail =
        trails.emplace_back(DenseTrail{900'000'000 + round, round * (kDenseGap + 60 * kMicrosecond)});
    for (DeviceId device = round == 7 ? 1 : 0; device < 8; ++device) {
      const Nanos theirs = trail.counter + device * 77 * kSecond + drift(trail.counter, device * 9 * kPpm);
      trail.links.push_back({device, 7, {theirs - random.below(4000), theirs + random.below(4000)}});
    }
    bodies.insert(bodies.begin() + random.below(round + 1), encode(DenseNote{5, {trail}}));
  }
  const Bytes joined = join_dense_notes(bodies);
  EXPECT_LT(joined.size(), 390U);
  const DenseNote note = decode_dense_note(joined).value_or(DenseNote{});
  ASSERT_EQ(note.trails.size(), trails.size());
  for (std::size_t each = 0; each < trails.size(); ++each) {
    EXPECT_EQ(note.trails[each].counter, trails[each].counter);
    for (std::size_t link = 0; link < trails[each].links.size(); ++link)
      EXPECT_TRUE(note.trails[each].links.at(link).theirs.holds(trails[each].links[link].theirs));
  }
}

}  // namespace
}  // namespace meshtime
