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
      bytes = Introductions().take({}, bytes, *far_roster, install).value();
      if (!bytes.empty()) bytes = near.take(replier, bytes, roster, nullptr).value();
    }
  }
  [[nodiscard]] RosterPtr rotated(const Roster& roster) const {
    return authority.rotate(roster, std::array{NewKey{0, test_key(100).public_key}});
  }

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
  introduce(*rotated(*authority.new_era(*far_roster, std::array<DeviceId, 3>{0, 1, 2})), far);
  EXPECT_EQ(far_roster->head(), before);
}

TEST_F(IntroductionsTest, AStrangerIsSentNothing) {
  const Digest before = far_roster->head();
  introduce(*rotated(*far_roster), Address::parse("192.0.2.9", 1));
  EXPECT_EQ(far_roster->head(), before);
}

}  // namespace
}  // namespace meshtime
