#include "host/provision/unite.h"

#include <gmock/gmock.h>

#include "device/roster/test_history.h"
#include "device/roster/test_mesh.h"
#include "host/provision/details.h"

namespace meshtime {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Nanos kMinute = 60 * kSecond;
constexpr DeviceId kDevices = 9;

RosterPtr merged(const KeyPair& key, const RosterPtr& ours, const RosterPtr& theirs) {
  const auto signer = [&](std::optional<TrueTime> effective) {
    return RosterAuthority(key, kNoon, effective);
  };
  const RosterPtr united = unite(signer, ours, theirs).roster;
  return signer({}).merge(*united, *theirs, {{0}});
}

/// Copies of one authority, which sign whatever they may.
class Authorities {
 public:
  Authorities(const KeyPair& key, std::uint64_t seed) : key_(key), random_(seed) {}

  RosterPtr after_some_updates(RosterPtr roster) {
    for (const auto last = roster->version() + 1 + random_.below(8); roster->version() < last;) {
      try {
        roster = after_an_update(*roster);
        all_signed.push_back(roster);
      } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): another is drawn.
      }
    }
    return roster;
  }

  std::vector<RosterPtr> all_signed;
  bool shares_keys = false;

 private:
  RosterPtr after_an_update(const Roster& roster) {
    const RosterAuthority signer(key_, kNoon + ++count_);
    const std::array one{static_cast<DeviceId>(random_.below(roster.size()))};
    const auto word = joined_text("word ", count_);
    switch (random_.below(shares_keys ? 18 : 12)) {
      case 12:
      case 13:
      case 14:
      case 15:  // A unit replaces another, and the other side may enrol it.
        return signer.retire(
            *signer.rotate(
                roster,
                {{{one[0], test_key(100 + static_cast<std::uint32_t>(random_.below(12))).public_key}}}),
            one);
      case 0:
        return signer.rotate(roster, {{{one[0], test_key(1000 + count_).public_key}}});
      case 1:
        return signer.retire(*signer.rotate(roster, {{{one[0], test_key(1000 + count_).public_key}}}), one);
      case 2:
        return signer.retire(roster, one);
      case 3:
        return signer.cover(*signer.revoke(roster, one), {{{one[0], count_, 0, 0, 5}}});
      case 4:
        return signer.withdraw(roster, one);
      case 5:
        return signer.new_era(roster, draw_voters(roster, all_devices(roster)));
      case 6:
        return signer.reseat(roster, roster.voters().subspan(1));
      case 7:
        return signer.set_sites(roster, {{one[0], {{word}}}});
      case 8:
        return signer.survey(*signer.rename(roster, {{one[0], word}}), {{one[0], {0}}, {0, {one[0]}}});
      default:  // From few keys, so that both sides often enrol the same.
        return signer.enrol(roster,
                            {{{test_key(100 + static_cast<std::uint32_t>(random_.below(12))).public_key}}});
    }
  }

  KeyPair key_;
  Random random_;
  std::uint32_t count_ = 0;
};

void expect_all_kept(const Roster& newest, const Roster& then) {
  const RosterPtr found = newest.find(then.version(), then.head());
  ASSERT_TRUE(found);
  EXPECT_EQ(roster_bytes(*found), roster_bytes(then));
  EXPECT_EQ(found->era().id(), then.era().id());
  EXPECT_TRUE(newest.era().number > then.era().number && newest.seating() > then.seating());
  for (const DeviceId device : all_devices(then)) {
    EXPECT_THAT(newest.covers(device), testing::IsSupersetOf(then.covers(device)));
    for (const KeyTerm& term : then.keys(device)) {
      const std::vector<KeyTerm> now = newest.keys(device);
      const auto same = std::ranges::find(now, term.key, &KeyTerm::key);
      ASSERT_NE(same, now.end()) << "its records no longer verify";
      EXPECT_TRUE(same->revoked || !term.revoked);
      EXPECT_FALSE(term.ended && !term.heir && is_live(newest, same->heir.value_or(device), term.key));
    }
  }
}

/// As `roster merge` does, beside that device.
RosterPtr fetched(TestMesh& mesh, DeviceId device) {
  const Bytes call = RosterAuthority(mesh.mine.authority, kNoon)
                         .call_census(*mesh.at(device).roster(), static_cast<std::uint64_t>(mesh.now.ns));
  mesh.at(device).census(call, mesh.now).problem.raise<BadInput>();
  for (int waits = 0; waits < 60 && !mesh.at(device).rival(); ++waits) mesh.run(10 * kSecond);
  return mesh.at(device).rival();
}

void expect_one_history(TestMesh& mesh, const Roster& roster) {
  for (DeviceId device = 0; device < mesh.nodes.size(); ++device) {
    EXPECT_EQ(mesh.at(device).fork(), std::nullopt) << device;
    EXPECT_EQ(mesh.start(device).roster()->version(), roster.version()) << device;
    EXPECT_EQ(head_tag(*mesh.at(device).roster()), head_tag(roster)) << device;
  }
}

TEST(Merge, OneHealsWhateverTwoAuthoritiesSignAcrossACut) {
  for (std::uint64_t seed = 0; seed < 25; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    TestMesh mesh(kDevices, static_cast<DeviceId>(1 + seed % 3), 0.15);
    Authorities authorities(mesh.mine.authority, seed);
    RosterPtr roster = mesh.mine.roster;
    for (int cuts = 0; cuts < 2; ++cuts) {
      mesh.cut_before = static_cast<DeviceId>(1 + random.below(kDevices - 1));
      for (const DeviceId end : {0U, kDevices - 1}) mesh.offer(end, *authorities.after_some_updates(roster));
      mesh.run(10 * kMinute);
      mesh.cut_before = 0;
      const DeviceId end = random.below(2) == 0 ? 0 : kDevices - 1;
      const RosterPtr other = fetched(mesh, end);
      ASSERT_TRUE(other);
      roster = open_roster(roster_bytes(*merged(mesh.mine.authority, mesh.at(end).roster(), other)));
      mesh.offer(end, *roster);
      mesh.run(10 * kMinute);
      expect_one_history(mesh, *roster);
    }
    for (const RosterPtr& then : authorities.all_signed) expect_all_kept(*roster, *then);
  }
}

TEST(Merge, RevivesNoKeyAndLeavesEachLiveOneItsUnitWhateverNumberItHad) {
  const TestMine mine(4);
  int shared = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Authorities authorities(mine.authority, seed);
    authorities.shares_keys = true;
    std::array<RosterPtr, 2> sides{mine.roster, mine.roster};
    for (int merges = 0; merges < 2; ++merges) {
      for (RosterPtr& side : sides)
        side = authorities.after_some_updates(authorities.after_some_updates(side));
      const RosterPtr both = merged(mine.authority, sides[0], sides[1]);
      for (const RosterPtr& side : sides) {
        for (const DeviceId device : all_devices(*side)) {
          for (const KeyTerm& term : side->keys(device)) {
            const auto holders = std::ranges::count_if(
                all_devices(*both), [&](DeviceId each) { return is_live(*both, each, term.key); });
            ASSERT_LE(holders, is_live(*side, side->holder(term.key).value(), term.key) ? 1 : 0);
            const DeviceId holder = both->holder(term.key).value();
            ASSERT_EQ(is_live(*both, holder, term.key), holders == 1);
            shared += holder != device && device < mine.roster->size() ? 1 : 0;
          }
        }
      }
      sides[seed % 2] = both;
    }
  }
  EXPECT_GT(shared, 100);
}

TEST(Merge, LosesNothingWhenBranchesGoOnAndMergeEachOther) {
  for (std::uint64_t seed = 0; seed < 25; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    TestMesh mesh(kDevices, 2, 0.1);
    Authorities authorities(mesh.mine.authority, seed);
    std::vector<RosterPtr> branches(3, mesh.mine.roster);
    const auto merge = [&](std::size_t into, std::size_t from) {
      branches[into] = merged(mesh.mine.authority, branches[into], branches[from]);
    };
    for (int round = 0; round < 3; ++round) {
      for (RosterPtr& branch : branches) branch = authorities.after_some_updates(branch);
      const auto into = static_cast<std::size_t>(random.below(3));
      if (round < 2) merge(into, (into + 1 + seed % 2) % 3);
    }
    for (DeviceId device = 0; device < kDevices; ++device) mesh.offer(device, *branches[device % 3]);
    mesh.run(5 * kMinute);
    merge(0, 1);
    merge(0, 2);
    for (const RosterPtr& then : authorities.all_signed) expect_all_kept(*branches[0], *then);
    mesh.offer(4, *branches[0]);
    mesh.run(20 * kMinute);
    expect_one_history(mesh, *branches[0]);
  }
}

TEST(Merge, LongBranchesFindEachOtherAndADeviceThatWasGivenOneKeepsTheMerge) {
  TestMesh mesh(2, 1, 0.2);
  const RosterAuthority signer(mesh.mine.authority, kNoon);
  const auto longer = [&](const RosterPtr& roster, const char* place) {
    return signer.place(*roster, std::vector<NewPlace>(std::size_t{12} * 300, {1, place}));
  };
  const RosterPtr shared = longer(mesh.mine.roster, "portal");
  const RosterPtr theirs = longer(shared, "east");
  const auto start_on_theirs = [&] {
    mesh.nodes[1].running.emplace(1, Credentials{theirs, test_key(1)}, 1, mesh.now);
    mesh.drain(1);
  };
  start_on_theirs();
  const RosterPtr roster = merged(mesh.mine.authority, longer(shared, "west"), theirs);
  mesh.offer(0, *roster);
  mesh.run(30 * kMinute);
  start_on_theirs();
  EXPECT_EQ(mesh.holding(roster->version()), 2U);
}

TEST(Merge, ReachesTheOtherSidePastALiarThatForgesSearches) {
  TestMesh mesh(2, 1, 0);
  Authorities authorities(mesh.mine.authority, 1);
  for (const DeviceId device : {0U, 1U})
    mesh.offer(device, *authorities.after_some_updates(mesh.mine.roster));
  Random random(1);
  const auto flood = [&](Nanos span) {
    for (const Counter end = mesh.now + span; mesh.now < end; mesh.run(100 * kMillisecond)) {
      Writer out;
      out.byte(1);
      out.raw(ByteView(mesh.mine.authority.public_key).first(4));
      out.byte(random.below(2) == 0 ? 5 : 6);
      out.word(random.below(2) == 0 ? head_tag(*mesh.at(0).roster()) : 0);
      for (int field = 0; field < 2; ++field) out.natural(1 + random.below(4));
      for (const DeviceId device : {0U, 1U}) mesh.at(device).on_message(out.view(), mesh.now);
    }
  };
  flood(60 * kMinute);
  EXPECT_LE(mesh.nodes[0].sent, 2 * (Spreader::kBurst + 60 * kMinute / Spreader::kSteadyGap));
  const RosterPtr roster = merged(mesh.mine.authority, mesh.at(0).roster(), mesh.at(1).roster());
  mesh.offer(0, *roster);
  flood(15 * kMinute);
  EXPECT_EQ(mesh.holding(roster->version()), 2U);
}

TEST(Merge, TakesWhatOnlyTheOtherChangedAndTheZonesOfBoth) {
  const TestMine mine(4);
  const RosterAuthority signer(mine.authority, kNoon);
  const auto side = [&](const std::string& name, std::uint32_t key, const Sites& sites) {
    return signer.set_sites(*signer.enrol(*mine.roster, {{{.key = test_key(key).public_key, .name = name}}}),
                            sites);
  };
  const RosterPtr theirs = side("pump", 41, {{1, {{"west"}}}, {2, {{"ramp"}}}, {4, {{"face"}}}});
  const RosterPtr roster = merged(mine.authority, side("pump", 40, {{1, {{"east"}}}}),
                                  signer.survey(*theirs, {{3, {4}}, {4, {3}}}));
  const auto said = [&](DeviceId device) { return describe_changes({}, details_of(*roster, device)); };
  EXPECT_THAT((std::array{said(1), said(2), said(4), said(5)}),
              testing::ElementsAre("zones 'east; west'", "zones 'ramp'", "name 'pump'",
                                   "name 'pump~5', zones 'face'"));
  EXPECT_THAT(roster->links(3), testing::ElementsAre(5));
  EXPECT_TRUE(roster->verify(5, statement(), signed_with(41)) &&
              roster->verify_past(4, statement(), signed_with(41)));
  EXPECT_FALSE(roster->verify_evidence(4, statement(), signed_with(41)));
  EXPECT_TRUE(signer.revoke(*roster, {{5}})->keys(4).back().revoked);
  EXPECT_FALSE(signer.revoke(*roster, {{4}})->keys(4).back().revoked);
}

TEST(Merge, KeepsTheDatesThatTellARotationFromANewUnit) {
  const TestMine mine(4);
  const auto at = [&](int minutes_ago) {
    return RosterAuthority(mine.authority, kNoon - minutes_ago * kMinute);
  };
  RosterPtr theirs =
      at(3).rotate(*mine.roster, {{{1, test_key(41).public_key}, {2, test_key(42).public_key}}});
  theirs = at(2).retire(*at(3).retire(*theirs, {{1}}), {{2}});
  const RosterPtr roster = merged(mine.authority, at(1).rename(*mine.roster, {{3, "pump"}}), theirs);
  for (const DeviceId device : {1U, 2U}) {
    EXPECT_EQ(roster->keys(device).at(0).began, theirs->keys(device).at(0).began);
    EXPECT_EQ(roster->keys(device).at(1).ended, theirs->keys(device).at(1).ended);
  }
}

TEST(Merge, KeepsKeysThatBeganAndEndedOnTheOtherBranch) {
  const TestMine mine(4);
  const auto at = [&](int minutes_ago) {
    return RosterAuthority(mine.authority, kNoon - minutes_ago * kMinute);
  };
  const RosterPtr begun = at(9).rotate(*mine.roster, {{{1, test_key(41).public_key}}});
  RosterPtr theirs = at(7).rotate(*at(8).retire(*begun, {{1}}), {{{1, test_key(42).public_key}}});
  theirs = at(5).rotate(*at(7).retire(*theirs, {{1}}), {{{1, test_key(43).public_key}}});
  theirs = at(5).retire(*theirs, {{1}});
  for (const RosterPtr& backup : {mine.roster, begun}) {
    const auto keys = merged(mine.authority, at(1).rename(*backup, {{3, "pump"}}), theirs)->keys(1);
    ASSERT_EQ(keys.size(), 4U);
    for (std::size_t each = 0; each < keys.size(); ++each) {
      EXPECT_EQ(keys[each].began, theirs->keys(1).at(each).began);
      EXPECT_EQ(keys[each].ended, theirs->keys(1).at(each).ended);
    }
  }
}

// Readers know a new unit by a key that ends just as the next begins.
TEST(Merge, ShowsANewUnitThoughThisBranchHasRotatedItsKey) {
  const TestMine mine(4);
  const RosterAuthority earlier(mine.authority, kNoon - 9 * kMinute);
  const RosterAuthority later(mine.authority, kNoon - 5 * kMinute);
  const RosterPtr rotated = earlier.rotate(*mine.roster, {{{1, test_key(41).public_key}}});
  const RosterPtr replaced =
      later.retire(*later.rotate(*mine.roster, {{{1, test_key(42).public_key}}}), {{1}});
  const auto shows_it = [](const RosterPtr& roster) {
    const std::vector<KeyTerm> keys = roster->keys(1);
    const auto is_a_new_unit = [](const KeyTerm& next, const KeyTerm& last) {
      return next.began == last.ended;
    };
    return std::ranges::adjacent_find(keys, is_a_new_unit) != keys.end();
  };
  ASSERT_TRUE(shows_it(merged(mine.authority, replaced, rotated)));
  EXPECT_TRUE(shows_it(merged(mine.authority, rotated, replaced))) << "the merge hides the new unit";
  EXPECT_FALSE(merged(mine.authority, rotated, replaced)->keys(1).at(0).ended);
  const RosterPtr rotated_again = RosterAuthority(mine.authority, kNoon - kMinute)
                                      .retire(*RosterAuthority(mine.authority, kNoon - 2 * kMinute)
                                                   .rotate(*replaced, {{{1, test_key(43).public_key}}}),
                                              {{1}});
  EXPECT_TRUE(shows_it(merged(mine.authority, rotated, rotated_again)));
  // Either of two new units may be the one in service.
  const auto both = merged(mine.authority, earlier.retire(*rotated, {{1}}), replaced)->keys(1);
  EXPECT_FALSE(both.at(0).ended || both.at(1).ended);
}

TEST(Merge, ShowsANewUnitThatWasThenRevoked) {
  const TestMine mine(4);
  const RosterAuthority earlier(mine.authority, kNoon - 9 * kMinute);
  const RosterAuthority later(mine.authority, kNoon - 5 * kMinute);
  const RosterPtr theirs = later.revoke(
      *earlier.retire(*earlier.rotate(*mine.roster, {{{1, test_key(42).public_key}}}), {{1}}), {{1}});
  const auto keys = merged(mine.authority, later.rename(*mine.roster, {{3, "pump"}}), theirs)->keys(1);
  ASSERT_EQ(keys.size(), 2U);
  for (std::size_t each = 0; each < keys.size(); ++each) {
    EXPECT_EQ(keys[each].began, theirs->keys(1).at(each).began);
    EXPECT_EQ(keys[each].ended, theirs->keys(1).at(each).ended);
    EXPECT_EQ(keys[each].revoked, theirs->keys(1).at(each).revoked);
  }
}

TEST(Merge, KeepsTheDateOnWhichADeviceWasAdmitted) {
  const TestMine mine(4);
  RosterEntry entry = mine.roster->entry(1).value();
  entry.key = test_key(41).public_key;
  entry.name = "monitor";
  const RosterPtr theirs =
      RosterAuthority(mine.authority, kNoon - 20 * kMinute).enrol(*mine.roster, {&entry, 1});
  const RosterPtr ours = RosterAuthority(mine.authority, kNoon).rename(*mine.roster, {{3, "pump"}});
  EXPECT_EQ(merged(mine.authority, ours, theirs)->keys(4).at(0).began, kNoon - 20 * kMinute);
}

TEST(Merge, UndoesNothingThatTheSpareHasSigned) {
  const TestMine mine(3);
  const RosterAuthority signer(mine.authority, kNoon);
  const auto replaced = [](const RosterPtr& roster, std::uint32_t key) {
    return RosterAuthority(test_key(key - 1), kNoon).name_spare(*roster, test_key(key).public_key);
  };
  const auto parted = [&](const RosterPtr& roster) {
    return signer.place(*roster, std::vector<NewPlace>{{1, "face"}});
  };
  const RosterPtr open = signer.name_spare(*mine.roster, test_key(50).public_key);
  const RosterPtr guarded = replaced(open, 51);
  const RosterPtr newest = replaced(guarded, 52);
  for (const RosterPtr& from : {mine.roster, open, guarded}) {
    for (const RosterPtr& both :
         {merged(mine.authority, parted(from), newest), merged(mine.authority, newest, parted(from))}) {
      EXPECT_EQ(both->spare(), test_key(52).public_key);
      EXPECT_TRUE(both->spare_is_guarded());
    }
  }
  const RosterPtr own_spare = signer.name_spare(*open, test_key(60).public_key);
  for (const RosterPtr& stolen : {own_spare, replaced(own_spare, 61)})
    EXPECT_THAT([&] { merged(mine.authority, stolen, newest); },
                ThrowsMessage<BadInput>(HasSubstr("only it can replace")));
  EXPECT_EQ(merged(mine.authority, newest, own_spare)->spare(), test_key(52).public_key);
}

TEST(Merge, TheOwnerOfBothSparesCanAlwaysMerge) {
  const TestMine mine(3);
  const auto by = [](std::uint32_t key) { return RosterAuthority(test_key(key), kNoon); };
  const auto key_of = [](std::uint32_t key) { return test_key(key).public_key; };
  const std::vector<KeyPair> spares{test_key(50), test_key(51), test_key(52)};
  const RosterPtr start = RosterAuthority(mine.authority, kNoon).name_spare(*mine.roster, key_of(50));
  const RosterPtr older = by(50).name_successor(*start, key_of(60));
  const RosterPtr unrecovered = by(50).name_spare(*start, key_of(51));
  const RosterPtr newer = by(51).name_successor(*unrecovered, key_of(61));
  const RosterPtr rival = by(52).name_successor(*by(50).name_spare(*start, key_of(52)), key_of(62));

  EXPECT_EQ(merged(test_key(61), newer, older)->spare(), key_of(51));
  EXPECT_THAT([&] { under_their_spare(newer, *older, spares, kNoon); },
              ThrowsMessage<BadInput>(HasSubstr("has replaced")));
  for (const auto& [ours, key] : {std::pair(older, 60U), std::pair(rival, 62U)}) {
    for (const RosterPtr& theirs : {unrecovered, newer}) {
      EXPECT_THROW(merged(test_key(key), ours, theirs), BadInput);
      EXPECT_THROW(under_their_spare(ours, *theirs, std::span(spares).first(1), kNoon), BadInput);
      const RosterPtr both = merged(test_key(key), under_their_spare(ours, *theirs, spares, kNoon), theirs);
      EXPECT_EQ(both->signer(), key_of(key));
      EXPECT_EQ(both->spare(), key_of(51));
    }
  }
}

TEST(Merge, AKeyThatWasReplacedCannotTakeTheMineBack) {
  TestMesh mesh(2, 1, 0);
  const KeyPair& lost = mesh.mine.authority;
  const KeyPair spare = test_key(50);
  const auto recovered = [](const KeyPair& by, const RosterPtr& roster, std::uint32_t key) {
    return RosterAuthority(by, kNoon).name_successor(*roster, test_key(key).public_key);
  };
  const RosterPtr before = RosterAuthority(lost, kNoon).name_spare(*mesh.mine.roster, spare.public_key);
  const RosterPtr stolen =
      RosterAuthority(lost, kNoon).place(*before, std::vector<NewPlace>(4000, {1, "face"}));
  const RosterPtr second = recovered(spare, before, 51);
  const auto is_refused = ThrowsMessage<BadInput>(HasSubstr("does not accept"));
  EXPECT_EQ(merged(test_key(51), second, stolen)->signer(), test_key(51).public_key);
  EXPECT_THAT([&] { merged(lost, stolen, second); }, is_refused);
  const RosterPtr own_spare = RosterAuthority(lost, kNoon).name_spare(*before, test_key(60).public_key);
  EXPECT_THAT([&] { merged(test_key(61), recovered(test_key(60), own_spare, 61), second); }, is_refused);
  const RosterPtr stolen_too = RosterAuthority(test_key(51), kNoon).revoke(*second, {{1}});
  EXPECT_THAT([&] { merged(test_key(51), stolen_too, recovered(spare, second, 52)); }, is_refused);

  mesh.offer(0, *second);
  mesh.offer(1, *stolen);
  mesh.run(20 * kMinute);
  EXPECT_TRUE(mesh.at(0).fork() && !mesh.at(0).rival()) << "it keeps all that a thief signs";
  mesh.nodes[1].running.reset();
  mesh.run(30 * kMinute);
  EXPECT_EQ(mesh.at(0).fork(), std::nullopt);
}

}  // namespace
}  // namespace meshtime
