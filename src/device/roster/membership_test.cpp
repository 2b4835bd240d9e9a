#include <gtest/gtest.h>

#include "common/base/error.h"
#include "device/roster/test_mesh.h"

namespace meshtime {
namespace {

constexpr Nanos kMinute = 60 * kSecond;

RosterAuthority authority_of(const TestMesh& mesh) { return {mesh.mine.authority, {}}; }

/// `updates` versions past the first, each enrolling one device.
RosterPtr grown(const TestMesh& mesh, std::uint32_t updates) {
  RosterPtr roster = mesh.mine.roster;
  for (std::uint32_t i = 0; i < updates; ++i) {
    roster = authority_of(mesh).enrol(*roster, {{{test_key(1000 + i).public_key}}});
  }
  return roster;
}

Credentials credentials_of(const TestMesh& mesh, DeviceId device) {
  return mesh.nodes[device].credentials.value_or(Credentials{});
}

TEST(Membership, AnUpdateCrossesFortyLossyHopsBeforeANewKeyIsUsed) {
  for (const DeviceId reach : {1U, 4U}) {
    TestMesh mesh(40 * reach + 1, reach, 0.2);
    mesh.run(20 * kMinute);
    mesh.offer(0, *grown(mesh, 1));
    mesh.run(Membership::kKeyOverlap / 2);
    EXPECT_EQ(mesh.holding(2), mesh.nodes.size());
  }
}

TEST(Membership, IsAlmostSilentWhileAllAgree) {
  TestMesh mesh(41, 4, 0.05);
  mesh.run(20 * kMinute);
  mesh.take_sent();
  mesh.run(3'600 * kSecond);
  const double rate = static_cast<double>(mesh.take_sent()) / 41 / 3'600;
  EXPECT_LT(rate, 0.002);
  EXPECT_GT(rate, 0);
}

TEST(Membership, ADeviceThatWasOffCatchesUp) {
  TestMesh mesh(9, 2, 0.1);
  mesh.nodes[8].running.reset();
  mesh.offer(0, *grown(mesh, 40));
  mesh.run(30 * kMinute);
  mesh.start(8);
  mesh.run(kMinute);
  EXPECT_EQ(mesh.holding(41), 9U);
}

TEST(Membership, DoubtBringsAnUpdateAcrossAHealedCutAtOnceAndThenDiesDown) {
  TestMesh mesh(9, 2, 0.1);
  mesh.cut_before = 5;
  mesh.offer(0, *grown(mesh, 1));
  mesh.run(60 * kMinute);
  ASSERT_EQ(mesh.holding(2), 5U);
  mesh.cut_before = 0;
  const auto doubt = [&](Nanos span) {
    for (const Counter end = mesh.now + span; mesh.now < end; mesh.run(kSecond))
      mesh.at(5).on_doubt(mesh.now);
  };
  doubt(5 * kSecond);
  EXPECT_EQ(mesh.holding(2), 9U);
  doubt(20 * kMinute);
  mesh.nodes[5].sent = 0;
  doubt(1'000 * kSecond);
  EXPECT_LT(mesh.nodes[5].sent, 10U);
}

TEST(Membership, UpdatesSurviveARestartAndAFullDisk) {
  TestMesh mesh(1, 1, 0);
  mesh.nodes[0].disk_full = true;
  mesh.offer(0, *grown(mesh, 600));
  EXPECT_EQ(credentials_of(mesh, 0).roster->version(), 601U);
  mesh.run(kMinute);
  mesh.nodes[0].disk_full = false;
  mesh.run(kMinute);
  EXPECT_EQ(mesh.start(0).roster()->version(), 601U);
  EXPECT_EQ(credentials_of(mesh, 0).roster->version(), 601U);
}

TEST(Membership, DamagedRowsAreReplacedFromANeighbour) {
  TestMesh mesh(2, 1, 0);
  mesh.offer(0, *grown(mesh, 3));
  mesh.run(kMinute);
  mesh.nodes[1].disk.begin()->second[60] ^= 1U;
  EXPECT_EQ(mesh.start(1).roster()->version(), 1U);
  mesh.run(kMinute);
  EXPECT_EQ(mesh.start(1).roster()->version(), 4U);
}

TEST(Membership, MovesToANewKeyOnlyAfterTheOverlap) {
  TestMesh mesh(2, 1, 0);
  mesh.at(1).add_key(test_key(101), mesh.now);
  mesh.offer(1, *authority_of(mesh).rotate(*mesh.mine.roster, {{{1, test_key(101).public_key}}}));
  mesh.run(Membership::kKeyOverlap - kSecond);
  EXPECT_EQ(credentials_of(mesh, 1).roster->version(), 2U);
  EXPECT_EQ(credentials_of(mesh, 1).key.public_key, test_key(1).public_key);
  mesh.run(2 * kSecond);
  EXPECT_EQ(credentials_of(mesh, 1).key.public_key, test_key(101).public_key);
}

TEST(Membership, NeverPairsAKeyWithAVersionThatEndsIt) {
  TestMesh mesh(2, 1, 0);
  const RosterPtr rotated = authority_of(mesh).rotate(*mesh.mine.roster, {{{1, test_key(101).public_key}}});
  mesh.offer(1, *authority_of(mesh).revoke(*authority_of(mesh).retire(*rotated, {{1}}), {{0}}));
  EXPECT_FALSE(mesh.at(1).has_live_key());
  EXPECT_EQ(credentials_of(mesh, 1).roster->version(), 1U);

  mesh.at(1).add_key(test_key(101), mesh.now);
  mesh.drain(1);
  mesh.run(kMinute);
  EXPECT_TRUE(mesh.at(1).has_live_key());
  EXPECT_EQ(credentials_of(mesh, 1).roster->version(), 4U);
  EXPECT_EQ(credentials_of(mesh, 1).key.public_key, test_key(101).public_key);
  EXPECT_FALSE(mesh.at(0).has_live_key());
  EXPECT_EQ(credentials_of(mesh, 0).roster->version(), 3U);
}

TEST(Membership, RefusesAnOfferFromAnotherHistory) {
  TestMesh mesh(2, 1, 0);
  mesh.offer(0, *grown(mesh, 1));
  EXPECT_THROW(mesh.offer(0, *authority_of(mesh).revoke(*mesh.mine.roster, {{1}})), BadInput);
  EXPECT_EQ(mesh.at(0).roster()->head(), grown(mesh, 1)->head());
}

TEST(Membership, TwoHistoriesAreProvenWhereTheyMeetAndCostLittle) {
  for (const auto& [lost, recovered] : {std::pair(1U, 0U), {1U, 3U}, {5U, 0U}, {4U, 3U}}) {
    TestMesh mesh(8, 2, 0.1);
    mesh.cut_before = 4;
    mesh.offer(0, *grown(mesh, 2 + lost));
    RosterPtr other = authority_of(mesh).place(*grown(mesh, 2), {{{1, "face"}}});
    for (std::uint32_t n = 0; n < recovered; ++n) other = authority_of(mesh).place(*other, {{{n, "portal"}}});
    mesh.offer(7, *other);
    mesh.run(kMinute);
    EXPECT_EQ(mesh.at(3).fork(), std::nullopt);
    mesh.cut_before = 0;
    mesh.run(15 * kMinute);
    mesh.take_sent();
    mesh.run(60 * kMinute);
    for (const DeviceId device : {3U, 4U}) EXPECT_EQ(mesh.at(device).fork(), 4U) << lost << recovered;
    EXPECT_EQ(mesh.at(0).fork(), std::nullopt);
    EXPECT_LT(mesh.take_sent(), 8 * 60 * 2U);
  }
}

TEST(Membership, AStrayHistoryHoldsUpNoUpdateAmongItsNeighbours) {
  TestMesh mesh(5, 4, 0);
  mesh.cut_before = 4;
  mesh.offer(0, *grown(mesh, 1));
  mesh.offer(4, *authority_of(mesh).place(*mesh.mine.roster, {{{1, "face"}}}));
  mesh.run(kMinute);
  mesh.cut_before = 0;
  mesh.run(30 * kMinute);
  ASSERT_NE(mesh.at(1).fork(), std::nullopt);
  const RosterPtr next = grown(mesh, 2);
  mesh.offer(0, *next);
  mesh.run(3 * kSecond);
  EXPECT_EQ(mesh.holding(next->version()), 4U);
}

TEST(Membership, ALongRunOfUpdatesSpreadsSoonAndTheNewKeyWaitsForIt) {
  TestMesh mesh(3, 2, 0.05);
  const RosterPtr last = authority_of(mesh).rotate(*grown(mesh, 2000), {{{0, test_key(100).public_key}}});
  mesh.at(0).add_key(test_key(100), mesh.now);
  mesh.offer(0, *last);
  for (int minutes = 0; mesh.holding(last->version()) < 3; ++minutes, mesh.run(kMinute)) {
    ASSERT_LT(minutes, 20);
    ASSERT_EQ(credentials_of(mesh, 0).key.public_key, test_key(0).public_key);
  }
  mesh.run(Membership::kKeyOverlap);
  EXPECT_EQ(credentials_of(mesh, 0).key.public_key, test_key(100).public_key);
}

TEST(Membership, AFailedReadIsTriedAgainBeforeTheRosterCountsAsLoaded) {
  TestMesh mesh(1, 1, 0);
  mesh.offer(0, *grown(mesh, 3));
  mesh.nodes[0].unreadable = true;
  mesh.start(0);
  mesh.run(10 * kSecond);
  EXPECT_FALSE(mesh.at(0).loaded());
  mesh.nodes[0].unreadable = false;
  mesh.run(2 * kSecond);
  EXPECT_TRUE(mesh.at(0).loaded());
  EXPECT_EQ(mesh.holding(4), 1U);
}

TEST(Membership, AStepBackOfTheCounterHoldsUpNoUpdate) {
  TestMesh mesh(2, 1, 0);
  mesh.run(24 * 60 * kMinute);
  mesh.now = Counter{};
  mesh.offer(0, *grown(mesh, 1));
  mesh.run(10 * kSecond);
  EXPECT_EQ(mesh.holding(2), 2U);
}

Bytes message_from(const TestMesh& mesh, std::uint8_t kind, ByteView rest) {
  Writer out;
  out.byte(1);
  out.raw(ByteView(mesh.mine.authority.public_key).first(4));
  out.byte(kind);
  out.raw(rest);
  return out.take();
}

TEST(Membership, IgnoresDamagedUpdates) {
  TestMesh mesh(1, 1, 0);
  const Bytes good = message_from(mesh, 1, grown(mesh, 1)->section(2));
  for (std::size_t at = 0; at < good.size(); ++at) {
    Bytes bad = good;
    bad[at] ^= 1U;
    mesh.at(0).on_message(bad, mesh.now);
    mesh.at(0).on_message(ByteView(good).first(at), mesh.now);
  }
  EXPECT_EQ(mesh.holding(1), 1U);
  mesh.at(0).on_message(good, mesh.now);
  EXPECT_EQ(mesh.holding(2), 1U);
}

TEST(Membership, AFloodOfForgedAnnouncementsCostsLittleAndStopsNothing) {
  TestMesh mesh(2, 1, 0);
  mesh.offer(0, *grown(mesh, 20));
  Random random(1);
  const auto flood = [&](Nanos span) {
    for (const Counter end = mesh.now + span; mesh.now < end; mesh.run(100 * kMillisecond)) {
      const auto version = static_cast<std::uint32_t>(random.below(40));
      const RosterPtr held = mesh.at(0).roster()->at_version(version);
      Writer rest;
      rest.varint(version);
      rest.word(held && random.below(4) > 0 ? head_tag(*held) : 0);
      mesh.at(0).on_message(message_from(mesh, 0, rest.view()), mesh.now);
    }
  };
  flood(20 * kMinute);
  mesh.nodes[0].sent = 0;
  mesh.offer(0, *grown(mesh, 21));
  flood(10 * kMinute);
  EXPECT_LE(mesh.nodes[0].sent, 2 * (10 * kMinute / Spreader::kSteadyGap + 1));
  EXPECT_EQ(mesh.holding(22), 2U);
}

}  // namespace
}  // namespace meshtime
