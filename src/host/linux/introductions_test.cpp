#include "host/linux/introductions.h"

#include <gtest/gtest.h>

#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

class IntroductionsTest : public testing::Test {
 protected:
  /// Lets gateway 0, with that roster, introduce itself. The far one's replies seem to come from `replier`.
  void introduce(const Roster& roster, const Address& replier) {
    const auto install = [this](ByteView update) -> const Roster& {
      return *(far_roster = far_roster->extended(update).value);
    };
    Introductions near;
    for (Bytes bytes = near.offer(far, roster, 0); !bytes.empty();) {
      bytes = far_end.take({}, bytes, *far_roster, install).value();
      if (!bytes.empty()) bytes = near.take(replier, bytes, roster, nullptr).value();
    }
  }
  [[nodiscard]] RosterPtr rotated(const Roster& roster) const {
    return authority.rotate(roster, std::array{NewKey{0, test_key(100).public_key}});
  }

  Introductions far_end;
  TestMine mine{5};
  RosterAuthority authority{mine.authority, {}};
  RosterPtr far_roster = authority.set_gateways(*mine.roster, std::array<DeviceId, 2>{0, 4}, true);
  Address far = Address::parse("192.0.2.2", 1);
};

TEST_F(IntroductionsTest, TheFarSideGetsTheUpdatesUpToARotationAndNoMore) {
  const RosterPtr needed = rotated(*authority.rename(*far_roster, {{1, "fan"}}));
  introduce(*authority.rename(*needed, {{2, "pump"}}), far);
  EXPECT_EQ(far_roster->head(), needed->head());
}

TEST_F(IntroductionsTest, ItIsNotDrawnIntoAnEraWhoseVotersItMayNotHear) {
  const Digest before = far_roster->head();
  const RosterPtr needed = rotated(*authority.new_era(*far_roster, std::array<DeviceId, 3>{0, 1, 2}));
  introduce(*needed, far);
  EXPECT_EQ(far_roster->head(), before);
  EXPECT_EQ(far_end.guests(*far_roster), std::vector({std::pair(DeviceId{0}, test_key(100).public_key)}));
  EXPECT_TRUE(far_end.guests(*needed).empty());
  EXPECT_TRUE(far_end.guests(*authority.rename(*far_roster, {{1, "fan"}})).empty());
}

TEST_F(IntroductionsTest, AForgedUpdateNamesNoGuest) {
  const RosterPtr era = authority.new_era(*far_roster, std::array<DeviceId, 3>{0, 1, 2});
  const RosterPtr needed = rotated(*era);
  for (const RosterPtr& each : {era, needed}) {
    Bytes offer{5, 0, static_cast<std::uint8_t>(needed->version())};
    std::ranges::copy(each->section(each->version()), std::back_inserter(offer));
    if (each == needed) offer.back() ^= 1U;
    EXPECT_EQ(far_end.take({}, offer, *far_roster, nullptr).value().empty(), each == needed);
  }
  EXPECT_TRUE(far_end.guests(*far_roster).empty());
}

TEST_F(IntroductionsTest, AGatewayThatOnlyAnotherBranchKnowsIsAGuest) {
  for (const int own_updates : {1, 3, 6}) {
    const RosterPtr fork = far_roster;
    const RosterPtr needed =
        rotated(*authority.rename(*authority.rename(*fork, {{1, "fan"}}), {{2, "pump"}}));
    for (int i = 0; i < own_updates; ++i)
      far_roster = authority.rename(*far_roster, {{3, "post " + std::to_string(i)}});
    const Digest before = far_roster->head();
    far_end = {};
    for (int time = 0; time < 2; ++time) introduce(*needed, far);
    EXPECT_EQ(far_roster->head(), before);
    EXPECT_EQ(far_end.guests(*far_roster), std::vector({std::pair(DeviceId{0}, test_key(100).public_key)}));
    EXPECT_TRUE(far_end.guests(*authority.revoke(*far_roster, std::array<DeviceId, 1>{0})).empty());
    far_roster = fork;
  }
}

TEST_F(IntroductionsTest, AnotherBranchBringsBackNoKeyThatThisOneHasEnded) {
  const RosterPtr other = authority.set_gateways(*far_roster, std::array<DeviceId, 1>{2}, true);
  far_roster = authority.set_gateways(*far_roster, std::array<DeviceId, 1>{0}, false);
  introduce(*authority.set_gateways(*authority.set_gateways(*other, std::array<DeviceId, 1>{0}, false),
                                    std::array<DeviceId, 1>{0}, true),
            far);
  EXPECT_EQ(far_end.guests(*far_roster), std::vector({std::pair(DeviceId{2}, test_key(2).public_key)}));
}

TEST_F(IntroductionsTest, AStrangerIsSentNothing) {
  const Digest before = far_roster->head();
  introduce(*rotated(*far_roster), Address::parse("192.0.2.9", 1));
  EXPECT_EQ(far_roster->head(), before);
}

}  // namespace
}  // namespace meshtime
