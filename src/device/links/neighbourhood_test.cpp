#include "device/links/neighbourhood.h"

#include <gtest/gtest.h>

#include "device/roster/test_mine.h"
#include "device/wire/test_beacon.h"

namespace meshtime {
namespace {

/// Device 0, among devices whose counters equal its own.
class Neighbours : public testing::Test {
 protected:
  Neighbour* hear(const Beacon& beacon) {
    const Bytes body = seal(beacon, test_key(beacon.statement.claim.device), ed25519());
    bool unverified = false;
    return own.receive(body, {now + kMillisecond, 0}, *mine.roster, unverified);
  }

  /// One exchange with each of the devices from 1 on, whose counters are off by `shifts`.
  bool round(const std::vector<Nanos>& shifts) {
    now = now + kSecond;
    Beacon said;
    own.fill_exchange(said, now);
    own.on_sent(token_of(said.sequence), now - 2 * kMillisecond, 0);
    for (DeviceId device = 1; device <= shifts.size(); ++device) {
      const Nanos theirs = now.ns + shifts[device - 1];
      Beacon beacon = test_beacon(device, said.sequence, theirs - kSecond);
      beacon.echoes = {{beacon_tag(kBoot, said.sequence), theirs - kMillisecond}};
      hear(kept.emplace_back(std::move(beacon)));
    }
    return own.review(now);
  }

  static constexpr BootId kBoot = 55;
  TestMine mine{200};
  Neighbourhood own{{0, kBoot}, false, {}};
  Counter now{100 * kSecond};
  std::vector<Beacon> kept;
};

TEST_F(Neighbours, OneThatNeverEchoesThisStartIsNoSource) {
  for (std::uint64_t sequence = 1; sequence < 6; ++sequence) {
    round({});
    ASSERT_NE(hear(test_beacon(1, sequence, now.ns - kSecond)), nullptr);
  }
  EXPECT_TRUE(own.sources(now).empty());
}

TEST_F(Neighbours, ReplaysOfThisStartOrAnEarlierOneChangeNothing) {
  for (int n = 0; n < 5; ++n) round({0, 0});
  for (Beacon beacon : kept) {
    EXPECT_EQ(hear(beacon), nullptr);
    beacon.statement.claim.boot += 1;
    beacon.echoes.clear();
    EXPECT_EQ(hear(beacon), nullptr);
  }
  for (int n = 0; n < 5; ++n) round({0, 0});
  EXPECT_EQ(own.sources(now).size(), 2U);
  EXPECT_TRUE(own.take_accusations().empty());
}

TEST_F(Neighbours, AFloodOfReplayedStrangersDisplacesNoLiveNeighbour) {
  for (int n = 0; n < 5; ++n) round({0, 0});
  for (DeviceId device = 3; device < mine.roster->size(); ++device) hear(test_beacon(device, 1, 0));
  EXPECT_LE(own.all().size(), kMaxNeighbours);
  EXPECT_EQ(own.sources(now).size(), 2U);
}

TEST_F(Neighbours, OneCounterThatJumpsIsFlaggedAndLaterCleared) {
  for (int n = 0; n < 5; ++n) round({0, 0, 0});
  for (int n = 0; n < 60; ++n) ASSERT_FALSE(round({0, 10 * kMillisecond, 0}));
  const std::vector<Accusation> accusations = own.take_accusations();
  ASSERT_EQ(accusations.size(), 2U);
  EXPECT_EQ(accusations[0].accused, 2U);
  EXPECT_EQ(accusations[0].verdict, Verdict::bad_clock);
  EXPECT_TRUE(accusations[1].cleared);
}

TEST_F(Neighbours, ALiarCannotShakeOffASuspicionByPosingAsRestarted) {
  for (int n = 0; n < 5; ++n) round({0, 0, 0});
  round({0, 0, 10 * kMillisecond});
  Beacon reborn = kept.back();
  reborn.statement.claim.boot += 1;
  ASSERT_NE(hear(reborn), nullptr);
  for (int n = 0; n < 5; ++n) round({0, 0});
  const std::vector<Accusation> accusations = own.take_accusations();
  ASSERT_EQ(accusations.size(), 1U);
  EXPECT_EQ(accusations[0].accused, 3U);
}

TEST_F(Neighbours, WhenAllCountersJumpItBlamesItsOwn) {
  for (int n = 0; n < 5; ++n) round({0, 0, 0});
  EXPECT_TRUE(round(std::vector<Nanos>(3, -10 * kMillisecond)));
  EXPECT_TRUE(own.take_accusations().empty());
}

}  // namespace
}  // namespace meshtime
