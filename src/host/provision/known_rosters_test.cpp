#include "host/provision/known_rosters.h"

#include <gtest/gtest.h>

#include "common/base/error.h"
#include "device/roster/test_history.h"

namespace meshtime {
namespace {

constexpr auto kCollector = &RosterEntry::collector;

struct Rosters : testing::Test {
  TestMine mine{6};
  RosterAuthority authority{mine.authority, kNoon};
  PublicKey key = test_key(6).public_key;
  RosterPtr enrolled = authority.enrol(*mine.roster, {{{.key = key, .collector = true}}});
  RosterPtr revoked = authority.revoke(*enrolled, {{6}});
};

TEST_F(Rosters, GoByTheNewestInAnyOrder) {
  KnownRosters known(mine.roster);
  EXPECT_EQ(known.admit(key, kCollector), std::nullopt);
  known.learn(enrolled);
  EXPECT_EQ(known.admit(key, kCollector), 6U);
  EXPECT_EQ(known.admit(key, &RosterEntry::gateway), std::nullopt);
  known.learn(revoked);
  known.hold(enrolled);
  EXPECT_EQ(known.admit(key, kCollector), std::nullopt);
  EXPECT_EQ(known.barred(6, kCollector), std::vector{key});
}

TEST_F(Rosters, EndAKeyThatAnotherBranchHasEnded) {
  const RosterPtr own = authority.revoke(*authority.revoke(*enrolled, {{1}}), {{2}});
  KnownRosters known(own);
  EXPECT_EQ(known.admit(key, kCollector), 6U);
  known.learn(revoked);
  for (const KnownRosters& each : {known, KnownRosters::decode(known.encode())}) {
    EXPECT_EQ(each.newest()->head(), own->head());
    EXPECT_EQ(each.admit(key, kCollector), std::nullopt);
  }
}

TEST_F(Rosters, BarAGatewayThatTheDeviceNeverKnew) {
  const RosterPtr with = authority.enrol(*mine.roster, {{{.key = key, .gateway = true}}});
  KnownRosters known(mine.roster);
  known.learn(with);
  EXPECT_TRUE(known.barred_gateways().empty());
  known.learn(authority.revoke(*with, {{6}}));
  EXPECT_EQ(known.barred_gateways(), std::vector{key});
}

TEST_F(Rosters, AreNeverReadFromChangedBytes) {
  const Bytes sound = KnownRosters(revoked).encode();
  for (std::size_t at = 0; at < sound.size(); at += 7) {
    Bytes changed = sound;
    changed[at] ^= 0x10U;
    EXPECT_THROW(KnownRosters::decode(changed), BadInput) << at;
    EXPECT_THROW(KnownRosters::decode(ByteView(sound).first(at)), BadInput) << at;
  }
}

}  // namespace
}  // namespace meshtime
