#include "device/roster/items.h"

#include <gmock/gmock.h>

#include "common/base/error.h"
#include "common/base/random.h"
#include "device/roster/test_history.h"

namespace meshtime {
namespace {

using roster_format::Change;
using testing::ElementsAre;
using testing::IsEmpty;

class Fleet : public testing::Test {
 protected:
  /// The roster after an update with exactly these bytes as its items.
  Checked<RosterPtr> with(Change change, const Bytes& items) const {
    Writer out;
    roster_format::write_update(out, {2, first.head(), kNoon, change, items, kNoon});
    out.raw(ed25519().sign(mine.authority, out.view()));
    return first.extended(out.view());
  }
  static RosterEntry entry(const RosterPtr& roster, DeviceId device) {
    return roster->entry(device).value_or(RosterEntry{});
  }

  const TestMine mine{300};
  const Roster& first = *mine.roster;
  const RosterAuthority authority{mine.authority, kNoon};
};

Sites random_sites(Random& random) {
  Sites sites;
  for (int count = 0; count < 200; ++count) {
    Site site;
    while (random.below(3) > 0)
      site.zones.push_back(joined_text("level-", random.below(3), "/drive-", random.below(12)));
    if (random.below(2) == 0)
      site.position = {random.below(kMaxCoordinate), -kMaxCoordinate, random.below(9)};
    sites[static_cast<DeviceId>(random.below(300))] = site;
  }
  return sites;
}

TEST_F(Fleet, EachVersionGivesTheSitesThatWereSignedByThen) {
  std::vector<RosterEntry> entries;
  entries.reserve(first.size());
  for (DeviceId device = 0; device < first.size(); ++device) entries.push_back(entry(mine.roster, device));
  Random random(1);
  std::vector<Sites> truth{random_sites(random)};
  RosterPtr roster =
      open_roster(build_roster(mine.authority, {}, entries, ed25519(), {}, 1, {}, {}, truth[0]));
  std::vector<std::uint32_t> versions{1};
  for (int round = 0; round < 4; ++round) {
    Sites next = random_sites(random);
    roster = authority.set_sites(*roster, next);
    next.insert(truth.back().begin(), truth.back().end());
    truth.push_back(next);
    versions.push_back(roster->version());
  }
  roster = open_roster(roster_bytes(*roster));
  for (std::size_t round = 0; round < truth.size(); ++round) {
    for (DeviceId device = 0; device <= roster->size(); ++device)
      EXPECT_EQ(roster->at_version(versions[round])->site(device), truth[round][device]) << device;
  }
}

TEST_F(Fleet, ALinkNeedsBothEndsToBeFixedAndToListIt) {
  const RosterPtr surveyed = authority.survey(first, {{0, {1, 2, 299}}, {1, {0}}, {2, {1}}, {299, {0}}});
  const RosterPtr again = authority.survey(*authority.revoke(*surveyed, {{299}}), {{1, {2}}});
  EXPECT_THAT(again->at_version(2)->links(0), ElementsAre(1, 299));
  EXPECT_THAT(again->links(0), ElementsAre(299));
  EXPECT_THAT(again->links(2), ElementsAre(1));
  const RosterPtr truck = authority.enrol(first, {{{.key = test_key(300).public_key, .vehicle = true}}});
  EXPECT_THAT(authority.survey(*truck, {{2, {300}}, {300, {2}}})->links(2), IsEmpty());
  EXPECT_THROW((void)authority.survey(first, {{0, {300}}}), BadInput);
  EXPECT_THROW((void)authority.survey(first, {{1, {0, 1}}}), BadInput);
}

TEST_F(Fleet, ARetirementEndsKeysAndARevocationMayFollowWithAGrowingCover) {
  const RosterPtr retired = authority.withdraw(first, {{4}});
  EXPECT_TRUE(entry(retired, 4).revoked && entry(retired, 4).withdrawn);
  EXPECT_FALSE(retired->keys(4).front().revoked);
  EXPECT_FALSE(retired->verify(4, statement(), signed_with(4)));
  EXPECT_THROW((void)authority.rotate(*retired, {{{4, test_key(999).public_key}}}), BadInput);
  const LogCover early{4, 77, 1, 0, 9, {1}, {2}};
  const LogCover late{4, 77, 1, 0, 900, {3}, {4}};
  const RosterPtr revoked = authority.revoke(*authority.cover(*retired, {{early, {5, 1, 0, 0, 1}}}), {{4}});
  EXPECT_TRUE(revoked->keys(4).front().revoked && !entry(revoked, 4).withdrawn);
  EXPECT_THAT(authority.cover(*revoked, {{late}})->covers(4), ElementsAre(early, late));
}

TEST_F(Fleet, TheLastNameAndRoleCount) {
  RosterPtr roster = authority.rename(*with(Change::gateway, {0, 0, 0, 3, 1}).value, {{3, "fan"}});
  EXPECT_TRUE(entry(roster, 3).gateway);
  roster = authority.set_roles(*roster, {{3, {.anchor = true, .parked = true}}});
  EXPECT_EQ(entry(roster, 3).name, "fan");
  EXPECT_TRUE(entry(roster, 3).parked && !entry(roster, 3).gateway && roster->has_anchors());
  EXPECT_EQ(entry(roster->at_version(2), 3).name, "");
}

TEST_F(Fleet, RefusesMalformedItemsAndPassesOverOptionalChanges) {
  EXPECT_FALSE(with(Change::role, {1, 0, 1, 2}).problem);
  EXPECT_TRUE(with(Change::role, {1, 0, 1, 1}).problem) << "a fixed device becomes a vehicle";
  EXPECT_TRUE(with(Change::role, {1, 0, 1, 32}).problem);
  EXPECT_TRUE(with(Change::role, {1, 0, 0}).problem);
  EXPECT_TRUE(with(Change::rename, {1, 1, 0}).problem);
  EXPECT_TRUE(with(Change::site, {1, 0, 2, 0, 5}).problem);
  EXPECT_TRUE(with(Change::merge, {0, 0, 0, 1}).problem);
  EXPECT_TRUE(with(Change{127}, {1}).problem);
  EXPECT_FALSE(with(Change::first_optional, {1}).problem);
}

}  // namespace
}  // namespace meshtime
