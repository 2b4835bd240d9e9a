#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "common/base/error.h"
#include "device/roster/rules.h"
#include "device/roster/test_history.h"

namespace meshtime {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Roster, KeepsWhatItWasBuiltFrom) {
  const MineRules rules{
      .ratings = {.offset_ppb = 7, .bit_rate = 0}, .tolerated_faults = 0, .frames_per_ks = 250};
  const std::vector<RosterEntry> entries{{.key = test_key(0).public_key, .name = std::string(31, 'n')},
                                         {.key = test_key(1).public_key, .vehicle = true},
                                         {.key = test_key(2).public_key, .collector = true}};
  const RosterPtr roster = open_roster(build_roster(test_key(9), rules, entries));
  EXPECT_EQ(roster->rules().ratings, rules.ratings);
  EXPECT_EQ(roster->rules().frames_per_ks, 250);
  EXPECT_EQ(roster->entry(0).value_or(RosterEntry{}).name, entries[0].name);
  EXPECT_TRUE(roster->entry(2).value_or(RosterEntry{}).vehicle);
  EXPECT_FALSE(roster->entry(3));
  EXPECT_THAT(std::vector(roster->voters().begin(), roster->voters().end()), testing::ElementsAre(0));
  EXPECT_FALSE(roster->verify(3, statement(), signed_with(3)));
  EXPECT_THROW(require_authority(*roster, test_key(8).public_key), NotProven);
}

TEST(Roster, RefusesRulesOutOfRangeAndSharedKeys) {
  EXPECT_TRUE(check_rules({.ratings = {.offset_ppb = 200 * kPpm + 1}}));
  EXPECT_TRUE(check_rules({.ratings = {.max_frame_bytes = 79}}));
  EXPECT_TRUE(check_rules({.frames_per_ks = 99}));
  EXPECT_TRUE(check_rules({.frames_per_ks = 20'001}));
  const TestMine mine(6);
  const RosterAuthority authority(mine.authority, kNoon);
  // Key 1 is retired, and still may not come back.
  EXPECT_THROW((void)authority.enrol(*eventful(mine), {{{test_key(1).public_key}}}), BadInput);
  EXPECT_THROW((void)authority.rotate(*eventful(mine), {{{2, test_key(102).public_key}}}), BadInput);
  EXPECT_THROW((void)authority.retire(*mine.roster, {{0}}), BadInput);
  EXPECT_THROW((void)authority.revoke(*mine.roster, {{6}}), BadInput);
}

TEST(Roster, AnswersForEveryVersionInItsFile) {
  const RosterPtr newest = open_roster(roster_bytes(*eventful(TestMine(6))));
  const auto live = [&](DeviceId device, std::uint32_t key) {
    std::string versions;
    for (std::uint32_t version = 1; version <= 5; ++version) {
      if (newest->at_version(version)->verify(device, statement(), signed_with(key)))
        versions += std::to_string(version);
    }
    return versions;
  };
  EXPECT_EQ(live(0, 0), "12345");
  EXPECT_EQ(live(6, 6), "2345");
  EXPECT_EQ(live(1, 1), "123");
  EXPECT_EQ(live(1, 101), "345");
  EXPECT_EQ(live(2, 2), "1234");
  EXPECT_EQ(live(0, 1), "");
  EXPECT_TRUE(newest->verify_past(1, statement(), signed_with(1)));
  EXPECT_TRUE(newest->verify_past(2, statement(), signed_with(2)));
  EXPECT_FALSE(newest->verify_past(2, statement(), signed_with(1)));
  EXPECT_FALSE(newest->at_version(1)->has_anchors());
  EXPECT_TRUE(newest->has_anchors());
  EXPECT_EQ(newest->at_version(0), nullptr);
  EXPECT_EQ(newest->at_version(3)->at_version(4), nullptr);
  EXPECT_EQ(newest->at_version(3)->extended(newest->section(4)).value->head(), newest->at_version(4)->head());
}

TEST(Roster, NoticesAnyFlippedBitAndAnyCutInsideASection) {
  const Bytes file = roster_bytes(*eventful(TestMine(6)));
  int whole_prefixes = 0;
  for (std::size_t at = 0; at < file.size(); ++at) {
    Bytes damaged = file;
    damaged[at] ^= static_cast<std::uint8_t>(1U << (at % 8));
    EXPECT_THROW(open_roster(damaged), BadInput) << at;
    try {
      open_roster(ByteView(file).first(at), nullptr);
      ++whole_prefixes;
    } catch (const BadInput&) {
      continue;
    }
  }
  EXPECT_EQ(whole_prefixes, 4);
}

TEST(Roster, RefusesUpdatesFromAnotherHistory) {
  const TestMine mine(6);
  const RosterPtr fork = RosterAuthority(mine.authority, kNoon).revoke(*mine.roster, {{0}});
  EXPECT_THAT([&] { (void)fork->extended(eventful(mine)->section(3)).or_throw<BadInput>(); },
              ThrowsMessage<BadInput>(HasSubstr("does not follow")));
  EXPECT_THROW((void)RosterAuthority(test_key(0), kNoon).revoke(*mine.roster, {{1}}), BadInput);
}

TEST(Spare, OnlyNamesASuccessorWhoAloneSignsFromThenOn) {
  const TestMine mine(6);
  const RosterAuthority first(mine.authority, kNoon);
  const RosterAuthority spare(test_key(70), kNoon);
  const RosterAuthority heir(test_key(71), kNoon);
  EXPECT_THROW((void)spare.name_successor(*mine.roster, test_key(71).public_key), BadInput);
  const RosterPtr insured = first.name_spare(*mine.roster, test_key(70).public_key);
  EXPECT_THROW((void)spare.revoke(*insured, {{1}}), BadInput);
  const RosterPtr passed = spare.name_successor(*insured, test_key(71).public_key);
  EXPECT_THROW((void)first.revoke(*passed, {{1}}), BadInput);
  const RosterPtr newest = open_roster(roster_bytes(*heir.revoke(*passed, {{1}})));
  EXPECT_EQ(newest->authority(), mine.authority.public_key);
  EXPECT_EQ(newest->signer(), test_key(71).public_key);
}

/// Signs whatever it is told to, as a program of a thief's own would.
Bytes with_update(const Roster& roster, const KeyPair& key, roster_format::Change change,
                  const PublicKey& named) {
  Writer one;
  roster_format::write_update(one, {roster.version() + 1, roster.head(), kNoon, change, named, kNoon});
  one.raw(ed25519().sign(key, one.view()));
  Writer file;
  file.raw(roster_bytes(roster));
  file.raw(one.view());
  return file.take();
}

TEST(Spare, OnceItIsGuardedOnlyItCanReplaceItself) {
  using roster_format::Change;
  const TestMine mine(6);
  const std::array entries{RosterEntry{test_key(1).public_key}};
  const RosterPtr founded =
      open_roster(build_roster(mine.authority, {}, entries, ed25519(), kNoon, roster_format::kFirstVersion,
                               {}, test_key(71).public_key));
  const RosterAuthority first(mine.authority, kNoon);
  // As releases up to 0.6 did.
  const RosterPtr open = open_roster(roster_bytes(
      *first.name_spare(*first.name_spare(*mine.roster, test_key(69).public_key), test_key(70).public_key)));
  EXPECT_FALSE(open->spare_is_guarded());
  const RosterPtr upgraded = RosterAuthority(test_key(70), kNoon).name_spare(*open, test_key(71).public_key);
  for (const RosterPtr& roster : {founded, upgraded}) {
    for (const Change change : {Change::spare, Change::guarded_spare, Change::successor})
      EXPECT_THROW(open_roster(with_update(*roster, mine.authority, change, test_key(9).public_key)),
                   BadInput);
    const RosterPtr next =
        open_roster(with_update(*roster, test_key(71), Change::guarded_spare, test_key(72).public_key));
    EXPECT_EQ(next->spare(), test_key(72).public_key);
    EXPECT_THROW(open_roster(with_update(*next, test_key(71), Change::successor, test_key(9).public_key)),
                 BadInput);
  }
}

TEST(Spare, ASuccessorHasSignedOnlyWhatBearsItsSignature) {
  const TestMine mine(6);
  const PublicKey heir = test_key(71).public_key;
  const RosterAuthority spare(test_key(70), kNoon);
  const RosterPtr named = spare.name_successor(
      *RosterAuthority(mine.authority, kNoon).name_spare(*mine.roster, test_key(70).public_key), heir);
  const RosterPtr used = RosterAuthority(test_key(71), kNoon).revoke(*named, {{1}});
  EXPECT_TRUE(has_signed(*mine.roster, mine.authority.public_key));
  EXPECT_FALSE(has_signed(*named, heir));
  EXPECT_FALSE(has_signed(*RosterAuthority(test_key(72), kNoon)
                               .revoke(*spare.name_successor(*named, test_key(72).public_key), {{1}}),
                          heir));
  EXPECT_TRUE(has_signed(*used, heir));
  EXPECT_TRUE(has_signed(*spare.name_successor(*used, test_key(72).public_key), heir));
}

TEST(Spare, AStrangerCannotNameItselfAndThenSignTheLastUpdate) {
  const TestMine mine(6);
  const KeyPair stranger = test_key(70);
  const RosterPtr insured =
      RosterAuthority(mine.authority, kNoon).name_spare(*mine.roster, test_key(71).public_key);
  using roster_format::Change;
  for (const auto& changes :
       {std::vector{Change::spare, Change::successor}, {Change::successor, Change::spare}}) {
    Writer file;
    file.raw(roster_bytes(*insured));
    roster_format::Update update{insured->version(), insured->head(), kNoon, {}, stranger.public_key, kNoon};
    for (const Change change : changes) {
      ++update.version;
      update.change = change;
      Writer one;
      roster_format::write_update(one, update);
      one.raw(ed25519().sign(stranger, one.view()));
      update.previous = ed25519().digest(one.view());
      file.raw(one.view());
    }
    EXPECT_THAT([&] { open_roster(file.take()); },
                ThrowsMessage<BadInput>(HasSubstr("update 3 is not signed")));
  }
}

TEST(Voters, FollowTheSizeOfTheMine) {
  for (const auto [devices, faulty, quorum] :
       std::vector<std::array<DeviceId, 3>>{{1, 0, 1}, {3, 0, 2}, {4, 1, 3}, {7, 2, 5}, {100, 9, 21}}) {
    const TestMine mine(devices);
    EXPECT_EQ(mine.roster->faulty_voters(), faulty);
    EXPECT_EQ(mine.roster->quorum(), quorum);
    EXPECT_FALSE(next_voters(*mine.roster, all_devices(*mine.roster)));
  }
  EXPECT_EQ(TestMine(100, {.tolerated_faults = 0}).roster->quorum(), 16U);
}

TEST(Voters, CannotChangeSoFastThatQuorumsMiss) {
  const TestMine mine(100);
  std::vector<DeviceId> voters(mine.roster->voters().begin(), mine.roster->voters().end());
  const auto replace = [&](std::size_t seat) {
    DeviceId spare = 0;
    while (std::count(voters.begin(), voters.end(), spare) +
               std::count(mine.roster->voters().begin(), mine.roster->voters().end(), spare) >
           0)
      ++spare;
    voters[seat] = spare;
    return RosterAuthority(mine.authority, kNoon).reseat(*mine.roster, voters);
  };
  EXPECT_EQ(replace(0)->seating(), 1U);
  EXPECT_THROW(replace(1), BadInput);
}

TEST(Voters, FollowTheLivingAndNeverLoseAQuorumOnTheWay) {
  EXPECT_TRUE(rc::check([] {
    const TestMine mine(*rc::gen::inRange<DeviceId>(1, 40), {.tolerated_faults = *rc::gen::element(0, 1)});
    const RosterAuthority authority(mine.authority, kNoon);
    std::vector<RosterEntry> boxed;
    for (DeviceId device = mine.roster->size(); device < 60; ++device)
      boxed.push_back({test_key(device).public_key});
    RosterPtr roster = authority.enrol(*mine.roster, boxed);
    std::vector<DeviceId> alive(roster->voters().begin(), roster->voters().end());
    alive.resize(roster->quorum());
    for (DeviceId device = 0; device < 60; ++device) {
      if (!is_voter(*roster, device) && *rc::gen::element(true, false, false)) alive.push_back(device);
    }
    while (const auto voters = next_voters(*roster, alive)) {
      roster = authority.reseat(*roster, *voters);
      RC_ASSERT(live_voters(*roster, alive) >= roster->quorum());
      RC_ASSERT(roster->seating() <= 2 * kMaxVoters + 2);
    }
    RC_ASSERT(live_voters(*roster, alive) == roster->voters().size());
    RC_ASSERT(roster->voters().size() == std::min(alive.size(), kMaxVoters));
  }));
}

TEST(Roster, ANewEraSeatsAnybodyAndOlderVersionsKeepTheirs) {
  const TestMine mine(6);
  const RosterAuthority authority(mine.authority, kNoon);
  EXPECT_THROW((void)authority.reseat(*mine.roster, {{5}}), BadInput);
  const RosterPtr roster = open_roster(roster_bytes(*authority.new_era(*mine.roster, {{5}})));
  EXPECT_EQ(roster->era().number, 1U);
  EXPECT_EQ(roster->era().date, kNoon);
  EXPECT_EQ(roster->sealed(), mine.roster->sealed());
  EXPECT_EQ(roster->seating(), 1U);
  EXPECT_EQ(roster->at_version(1)->era().number, 0U);
  EXPECT_THROW((void)authority.reseat(*roster, {{0}}), BadInput);
}

TEST(Roster, UpdatesSetCalendarsPlacesAndGateways) {
  const std::vector<RosterEntry> entries{{.key = test_key(0).public_key, .gateway = true},
                                         {.key = test_key(1).public_key, .place = std::string(60, 'p')}};
  const RosterAuthority authority(test_key(9), kNoon);
  const RosterPtr first = open_roster(build_roster(test_key(9), {.calendar = CalendarKind::saved}, entries));
  RosterPtr roster = authority.enrol(*first, {{{.key = test_key(2).public_key, .place = "east"}}});
  roster = authority.set_gateways(*authority.place(*roster, {{{1, "west"}}}), {{0}}, false);
  roster = open_roster(roster_bytes(*authority.rate_calendar(*roster, CalendarKind::battery, 5)));
  const auto entry = [](const RosterPtr& from, DeviceId device) {
    return from->entry(device).value_or(RosterEntry{});
  };
  EXPECT_EQ(entry(roster, 1).place + entry(roster, 0).place + entry(roster, 2).place, "westeast");
  EXPECT_FALSE(entry(roster, 0).gateway);
  EXPECT_EQ(roster->rules().calendar_tick, 5);
  EXPECT_EQ(roster->keys(2).front().began, kNoon);
  EXPECT_EQ(entry(roster->at_version(1), 1).place, entries[1].place);
  EXPECT_TRUE(entry(roster->at_version(1), 0).gateway);
  EXPECT_EQ(roster->at_version(1)->rules().calendar, CalendarKind::saved);
  EXPECT_THROW((void)authority.rate_calendar(*roster, CalendarKind::battery, 0), BadInput);
}

TEST(Voters, ReachAFreshDrawBySafeStepsAfterAnyGrowthAndLoss) {
  EXPECT_TRUE(rc::check([] {
    const DeviceId founders = *rc::gen::inRange<DeviceId>(1, 40);
    const DeviceId total = founders + *rc::gen::inRange<DeviceId>(1, 40);
    const TestMine mine(founders, {.tolerated_faults = *rc::gen::element(0, 1)});
    const RosterAuthority authority(mine.authority, kNoon);
    std::vector<RosterEntry> more;
    for (DeviceId device = founders; device < total; ++device) more.push_back({test_key(device).public_key});
    const DeviceId lost = *rc::gen::inRange<DeviceId>(0, total);
    RosterPtr roster = authority.revoke(*authority.enrol(*mine.roster, more), {{lost}});
    // `reseat` throws on a step whose quorums do not intersect.
    while (const auto voters = next_voters(*roster, all_devices(*roster))) {
      roster = authority.reseat(*roster, *voters);
      RC_ASSERT(roster->seating() <= 2 * kMaxVoters + 2);
    }
    RC_ASSERT(roster->voters().size() == std::min<std::size_t>(total - 1, kMaxVoters));
    RC_ASSERT(std::count(roster->voters().begin(), roster->voters().end(), lost) == 0);
    RC_ASSERT(roster->seats(0)->voters == mine.roster->seats(0)->voters);
  }));
}

/// Has room for so many bytes.
class SmallShelf final : public RosterShelf {
 public:
  explicit SmallShelf(std::size_t room) { bytes.reserve(room); }
  ByteView keep(ByteView updates) override {
    if (bytes.size() + updates.size() > bytes.capacity()) return {};
    bytes.insert(bytes.end(), updates.begin(), updates.end());
    return ByteView(bytes).last(updates.size());
  }
  Bytes bytes;
};

TEST(Roster, ReadsSoundUpdatesFromItsShelfUntilThatIsFull) {
  const TestMine mine(6);
  const RosterPtr newest = eventful(mine);
  SmallShelf shelf(newest->section(2).size());
  const RosterPtr first = read_roster(newest->section(1), nullptr, ed25519(), &shelf).or_throw<BadInput>();
  Bytes forged(newest->section(2).begin(), newest->section(2).end());
  forged.back() ^= 1U;
  EXPECT_TRUE(first->extended(forged).problem);
  EXPECT_TRUE(shelf.bytes.empty());
  const RosterPtr second = first->extended(newest->section(2)).or_throw<BadInput>();
  EXPECT_EQ(second->section(2).data(), shelf.bytes.data());
  EXPECT_EQ(second->head(), newest->at_version(2)->head());
  EXPECT_THAT(second->extended(newest->section(3)).problem.why(), HasSubstr("no room"));
}

}  // namespace
}  // namespace meshtime
