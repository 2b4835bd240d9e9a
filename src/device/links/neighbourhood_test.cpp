#include "device/links/neighbourhood.h"

#include <gtest/gtest.h>

#include "device/roster/test_mine.h"
#include "device/wire/test_beacon.h"

namespace meshtime {
namespace {

/// Device 0, among devices whose counters equal its own.
class Neighbours : public testing::Test {
 protected:
  Neighbour* hear(Beacon beacon) {
    return own.receive(beacon, {}, {}, {now + kMillisecond, 0}, *mine.roster);
  }

  /// One exchange with each of the devices from 1 on, whose counters are off by `shifts`.
  bool round(const std::vector<Nanos>& shifts) {
    now = now + kSecond;
    own.on_spoken(0, true, now);
    const std::uint64_t sequence = own.sent().latest();
    own.sent().on_sent(token_of(sequence), now - 2 * kMillisecond, 0);
    for (DeviceId device = 1; device <= shifts.size(); ++device) {
      const Nanos theirs = now.ns + shifts[device - 1];
      Beacon beacon = test_beacon(device, sequence, theirs - kSecond);
      beacon.echoes = {{.sequence = sequence, .received = theirs - kMillisecond}};
      hear(kept.emplace_back(std::move(beacon)));
    }
    return own.review(now);
  }

  TestMine mine{200};
  Neighbourhood own{false, {}};
  Counter now{100 * kSecond};
  std::vector<Beacon> kept;
};

TEST_F(Neighbours, OneCounterThatJumpsIsFlaggedAndLaterCleared) {
  for (int n = 0; n < 5; ++n) round({0, 0, 0});
  for (int n = 0; n < 60; ++n) ASSERT_FALSE(round({0, 10 * kMillisecond, 0}));
  const std::vector<Accusation> accusations = own.take_accusations();
  ASSERT_EQ(accusations.size(), 2U);
  EXPECT_EQ(accusations[0].accused, 2U);
  EXPECT_EQ(accusations[0].verdict, Verdict::bad_clock);
  EXPECT_TRUE(accusations[1].cleared);
}

TEST_F(Neighbours, ADeviceThatWasLatelyFaultyBlamesNoNeighboursClock) {
  own.on_own_fault(now);
  for (int n = 0; n < 15; ++n) round({0, 0, 0});
  for (int n = 0; n < 45; ++n) round({0, 10 * kMillisecond, 0});
  EXPECT_TRUE(own.take_accusations().empty());
  for (int n = 0; n < 5; ++n) round({0, 0, 0});
  EXPECT_EQ(own.take_accusations().size(), 1U);
}

TEST_F(Neighbours, ALiarCannotShakeOffASuspicionByPosingAsRestarted) {
  for (int n = 0; n < 5; ++n) round({0, 0, 0});
  round({0, 0, 10 * kMillisecond});
  Beacon reborn = kept.back();
  reborn.claim.boot += 1;
  ASSERT_NE(hear(reborn), nullptr);
  for (int n = 0; n < 5; ++n) round({0, 0});
  const std::vector<Accusation> accusations = own.take_accusations();
  ASSERT_EQ(accusations.size(), 1U);
  EXPECT_EQ(accusations[0].accused, 3U);
}

TEST_F(Neighbours, AfterItsCounterStepsBackAFlaggedNeighbourThatIsGoneHidesNoOther) {
  now = {10'000 * kSecond};
  for (int n = 0; n < 5; ++n) round({0, 0, 0});
  for (int n = 0; n < 5; ++n) round({0, 0, 10 * kMillisecond});
  ASSERT_EQ(own.take_accusations().size(), 1U);
  now = {100 * kSecond};
  own.forget_links(now);
  for (int n = 0; n < 25; ++n) round({0, 0});
  EXPECT_EQ(own.sources(now).size(), 2U);
  EXPECT_TRUE(own.take_accusations().at(0).cleared);
}

TEST_F(Neighbours, WhenAllCountersJumpItBlamesItsOwn) {
  for (int n = 0; n < 5; ++n) round({0, 0, 0});
  EXPECT_TRUE(round(std::vector<Nanos>(3, -10 * kMillisecond)));
  EXPECT_TRUE(own.take_accusations().empty());
}

}  // namespace
}  // namespace meshtime
