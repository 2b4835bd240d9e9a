#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "common/base/error.h"
#include "device/roster/test_mine.h"
#include "host/os/files.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "host/provision/list_changes.h"
#include "host/provision/mine.h"
#include "host/provision/new_zones.h"

namespace {
std::vector<std::filesystem::path> synced;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int fsync(int fd) {
  synced.push_back(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd)));
  return static_cast<int>(syscall(SYS_fsync, fd));
}

namespace meshtime {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

auto refusal(const char* cause) { return testing::ThrowsMessage<BadInput>(HasSubstr(cause)); }
std::string hex_key(std::uint32_t number) { return to_hex(test_key(number).public_key); }

class Folder : public testing::Test {
 protected:
  void SetUp() override { create_directory(folder); }
  void TearDown() override { remove_all(folder); }

  fs::path folder = fs::temp_directory_path() / ("meshtime-" + to_hex(generate_key().public_key));
};

TEST_F(Folder, APrivateKeyIsItsOwnersAloneAndIsNeverOverwritten) {
  write_key(folder / kKeyFile, test_key(1));
  EXPECT_EQ(status(folder / kKeyFile).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_THROW(write_key(folder / kKeyFile, test_key(2)), BadInput);
  EXPECT_EQ(read_key(folder / kKeyFile).seed, test_key(1).seed);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder), {}), 1);
  permissions(folder / kKeyFile, fs::perms::group_read, fs::perm_options::add);
  EXPECT_THAT([&] { read_key(folder / kKeyFile); }, refusal("chmod 600"));
}

TEST_F(Folder, TheNamesOfNewFoldersAreSynced) {
  synced.clear();
  make_folder(folder / "mine" / "device");
  make_folder(folder / "mine");
  EXPECT_THAT(synced, testing::UnorderedElementsAre(canonical(folder), canonical(folder / "mine")));
}

TEST_F(Folder, FollowsARotationAndNeverGoesBack) {
  const TestMine mine(4);
  const RosterAuthority authority(mine.authority, {});
  write_key(folder / kKeyFile, test_key(2));
  write_key(folder / kNextKeyFile, test_key(102));
  const RosterPtr rotated = authority.rotate(*mine.roster, {{{2, test_key(102).public_key}}});
  update_folder(folder, *rotated);
  const DeviceFiles during = load_device(folder);
  EXPECT_EQ(during.device, 2U);
  EXPECT_EQ(during.key.seed, test_key(2).seed);
  EXPECT_EQ(newest_key(folder).seed, test_key(102).seed);

  // As after a power cut between the two steps of `update_folder`.
  const RosterPtr retired = authority.retire(*rotated, {{2}});
  save_roster(folder / kRosterFile, *retired);
  EXPECT_EQ(load_device(folder).key.seed, test_key(102).seed);
  update_folder(folder, *retired);
  EXPECT_EQ(read_key(folder / kKeyFile).seed, test_key(102).seed);
  EXPECT_EQ(during.roster->head(), rotated->head());

  update_folder(folder, *mine.roster);
  EXPECT_EQ(load_device(folder).roster->version(), 3U);
  EXPECT_THAT([&] { update_folder(folder, *TestMine(5).roster); }, refusal("another mine"));
  update_folder(folder, *authority.revoke(*retired, {{2}}));
  EXPECT_THAT([&] { load_device(folder); }, refusal("revoked"));
}

TEST_F(Folder, NoDeviceRunsOnADraft) {
  Mine mine = Mine::create(folder, {}, {});
  EXPECT_THAT([&] { mine.seal({}); }, refusal("no fixed device"));
  mine.change({}, std::array{Details{{test_key(0).public_key}}}, {});
  EXPECT_THAT([&] { load_roster(mine.roster_file()); }, refusal("draft"));
  mine.seal({});
  mine.change({}, std::array{Details{{test_key(1).public_key}}}, {});
  EXPECT_EQ(load_roster(mine.roster_file())->version(), 2U);
  EXPECT_THAT([&] { Mine::create(folder, {}, {}); }, refusal("already holds a mine"));
}

std::string summary(const std::string& text) {
  std::string out;
  for (const auto& [line, details, stated, retired, unheard] : parse_device_list(text).devices) {
    const RosterEntry& entry = details.entry;
    out += to_hex(entry.key).substr(0, 4) + "/" + entry.name + "/" + std::string(role_of(entry)) + " ";
  }
  return out;
}

TEST(DeviceList, ReadsAFileAsSpreadsheetsSaveIt) {
  const std::string a = hex_key(0);
  const std::string b = hex_key(1);
  const std::string expected = a.substr(0, 4) + "/gas, é/fixed " + b.substr(0, 4) + "//vehicle ";
  EXPECT_EQ(summary("key,name,role\n" + a + ",\"gas, é\",fixed\n" + b + ",,vehicle\n"), expected);
  EXPECT_EQ(summary("\xEF\xBB\xBFRole;Name;Public Key\r\n;gas, é;" + a + "\r\n;;\r\nVEHICLE;;" + b),
            expected);
  EXPECT_EQ(
      summary("Level 3, east\r\rkey\tnotes\tname\trole\r " + a + " \tx\tgas, é\r" + b + "\t\t\tVehicle"),
      expected);
}

TEST(DeviceList, NamesTheLineAndTheCause) {
  const std::string start = "key,name,role\n\n" + hex_key(0);
  EXPECT_THAT([&] { summary(start + ",a,truck\n"); }, refusal("line 3: the role"));
  EXPECT_THAT([&] { summary(start + "0\n"); }, refusal("line 3: a public key has 64"));
  EXPECT_THAT([&] { summary(start + ",a,fixed,b\n"); }, refusal("more cells"));
  EXPECT_THAT([&] { summary(start + ",\"a\n"); }, refusal("never closed"));
  EXPECT_THAT([&] { summary(start + ",\xE9\n"); }, refusal("UTF-8"));
  EXPECT_THAT([&] { summary(start + "," + std::string(32, 'n')); }, refusal("longer than 31"));
  EXPECT_THAT([&] { summary("key\n" + std::string(64, '0')); }, refusal("not a possible public key"));
  EXPECT_THAT([&] { summary("key,vehicle\n" + hex_key(0) + ",yes"); }, refusal("none called `role`"));
  EXPECT_THAT([&] { summary(hex_key(0)); }, refusal("no row has a column called `key`"));
}

TEST(DeviceList, CanGrowAndBeEnrolledAgain) {
  const TestMine mine(2);
  const auto fresh = [&](const std::string& rows) {
    return list_changes(*mine.roster, parse_device_list("key,name\n" + rows).devices).fresh.size();
  };
  EXPECT_EQ(fresh(hex_key(1) + "\n" + hex_key(2)), 1U);
  EXPECT_EQ(fresh(hex_key(1) + ",renamed"), 0U);
  EXPECT_THAT([&] { fresh(hex_key(2) + "\n" + hex_key(2)); },
              refusal("line 3: the key is already that of line 2"));
  EXPECT_THAT([&] { fresh(hex_key(2) + ",a\n" + hex_key(3) + ",a"); }, refusal("the name 'a'"));
}

TEST(DeviceList, ReadsZonesAndMetresAndGuessesAtNeither) {
  const auto site = [](const std::string& cells) {
    return parse_device_list("key\tZones\tX (m)\ty\tz\n" + hex_key(0) + "\t" + cells).devices[0].details.site;
  };
  EXPECT_EQ(site("ramp ; Level-3 / east;RAMP;\t7000000.125\t\u221212,5\t0,125"),
            (Site{{"Level-3/east", "ramp"}, Coordinates{7'000'000'125, -12'500, 125}}));
  EXPECT_EQ(site(""), Site{});
  EXPECT_THAT([&] { site("level-3, level-4"); }, refusal("line 2: the `,` in the zones"));
  for (const char* blank : {"/", "-", "N/A", "#REF!", "#DIV/0!", "level-3/?"})
    EXPECT_THAT([&] { site(blank); }, refusal("no name"));
  EXPECT_EQ(site("#2 shaft").zones.size(), 1U);
  EXPECT_THAT([&] { site("a\t1\t2"); }, refusal("all of x, y and z"));
  EXPECT_THAT([&] { site("a\t1,250\t2\t3"); }, refusal("decimals or thousands"));
  EXPECT_THAT([&] { site("a\t1.250\t2,5\t3"); }, refusal("decimals or thousands"));
  EXPECT_EQ(site("a\t1,250\t2,5\t3").position, (Coordinates{1'250, 2'500, 3'000}));
  for (const std::string bad : {"nan", "inf", "1e9", "12 ft", "1,250.5"})
    EXPECT_THAT([&] { site("a\t1\t2\t" + bad); }, refusal("no coordinate"));
  EXPECT_THAT([&] { summary("key,zone 1,zone 2\n" + hex_key(0)); }, refusal("in one column"));
}

TEST_F(Folder, AnEditedCellChangesADeviceAndAnUneditedOneUndoesNothing) {
  Mine mine = Mine::create(folder, {}, {});
  const auto load = [&](const std::string& first, const std::string& second = "b,ramp,") {
    const auto rows = parse_device_list("key,name,zones,parked\n" + hex_key(0) + "," + first + "\n" +
                                        hex_key(1) + "," + second)
                          .devices;
    const ListChanges changes = list_changes(mine.roster(), rows, read_last_listed(folder / "listed"));
    mine.change(changes.amended, changes.fresh, {});
    note_listed(folder / "listed", rows);
    return describe_changes({}, details_of(mine.roster(), 0));
  };
  load("a,east,");
  mine.seal({});
  EXPECT_EQ(load("b,west,yes", "a,ramp,"), "name 'b', zones 'west', parked 'yes'");
  EXPECT_THAT([&] { load("a,east,"); }, refusal("an old copy of the list"));
  mine.commit(mine.authority({}).set_sites(mine.roster(), {{0, {{"east"}}}}));
  EXPECT_EQ(load("a,east,"), "name 'a', zones 'east'");
  mine.commit(mine.authority({}).set_sites(mine.roster(), {{0, {{"Level 3"}}}}));
  mine.commit(mine.authority({}).withdraw(mine.roster(), {{1}}));
  EXPECT_EQ(load("c,east,"), "name 'c', zones 'Level 3'");
  remove(folder / "listed");
  EXPECT_EQ(load("a,east,"), "name 'c', zones 'Level 3'");
}

TEST(DeviceList, ANameThatIsAlsoANumberIsNotGuessedAt) {
  const TestMine mine(2);
  const RosterPtr roster = RosterAuthority(mine.authority, {})
                               .enrol(*mine.roster, {{{.key = test_key(2).public_key, .name = "1"}}});
  EXPECT_EQ(resolve_device(*roster, "0"), 0U);
  EXPECT_EQ(resolve_device(*roster, hex_key(1)), 1U);
  EXPECT_THAT([&] { resolve_device(*roster, "1"); }, refusal("could be"));
  const RosterPtr revoked = RosterAuthority(mine.authority, {}).revoke(*roster, {{2}});
  EXPECT_THAT([&] { resolve_device(*revoked, "1"); }, refusal("could be"));
  EXPECT_THAT([&] { resolve_device(*roster, ""); }, refusal("no device"));
}

TEST(Zones, ASlipIsRefusedAndAListsNewZoneNeedsConfirming) {
  const TestMine mine(4);
  const RosterPtr roster = RosterAuthority(mine.authority, {})
                               .set_sites(*mine.roster, {{0, {{"level-3/east"}}}, {1, {{"ramp-a"}}}});
  const auto check = [&](const char* zone, const ZoneCheck& how) {
    return check_new_zones(*roster, std::array{Details{.site = {{zone}}}}, how);
  };
  for (const char* slip : {"levle-3", "lvl 3", "L3", "levels-3/east", "leval-4", "level-3/esat", "rmp-a"}) {
    EXPECT_THAT([&] { check(slip, {}); }, refusal("looks like a slip")) << slip;
    EXPECT_THAT(check(slip, {{slip}}), testing::IsEmpty());
  }
  EXPECT_THAT([&] { check("level-3/esat", {{"level-3"}}); }, refusal("level-3/east"));
  for (const char* fresh : {"level-4", "level-3/west", "ramp-b", "workshop"}) {
    EXPECT_THAT(check(fresh, {}), testing::ElementsAre(fresh));
    EXPECT_THAT([&] { check(fresh, {.from_list = true}); }, refusal("--new-zone"));
  }
  EXPECT_THAT(check("level-4/east", {{"Level 04"}, true}), testing::IsEmpty());
  EXPECT_THAT(check("Level 03", {.from_list = true}), testing::IsEmpty());
  const std::array first{Details{.site = {{"level-3"}}}, Details{.site = {{"level-3"}}},
                         Details{.site = {{"levle-3"}}}};
  EXPECT_THAT([&] { check_new_zones(*mine.roster, first, {}); }, refusal("the zone 'levle-3' is new"));
}

}  // namespace
}  // namespace meshtime
