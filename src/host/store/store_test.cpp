#include "host/store/store.h"

#include <gmock/gmock.h>

#include <map>
#include <optional>

#include "common/base/codec.h"
#include "common/base/error.h"
#include "common/base/random.h"
#include "host/os/folder.h"
#include "host/os/test_folder.h"
#include "host/store/test_hooks.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using Contents = std::map<std::string, Bytes>;  // By the key in hexadecimal.

constexpr std::size_t kPageBytes = Database::kPageBytes;
const KeyRange everything{{}, {0xFF}, 1'000'000};
const std::string log_file = std::string(kStoreFile) + "-log";
const std::string wal_file = std::string(kStoreFile) + "-wal";

Row row(std::uint32_t number) {
  Writer key;
  key.word(number);
  std::string value = "value " + std::to_string(number) + ";";
  value.resize(300, '.');
  return {key.take(), {value.begin(), value.end()}};
}

Contents contents(const std::vector<Row>& rows) {
  Contents all;
  for (const Row& next : rows) all[to_hex(next.key)] = next.value;
  return all;
}

class StoreTest : public testing::Test {
 protected:
  void open(const fs::path& where) {
    store.reset();
    store.emplace(where, [this](const std::string& text) { damage.push_back(text); });
  }
  void SetUp() override { open(folder.path); }

  DiskResult apply(const DiskRequest& request) { return store->apply({&request, 1}).at(0); }
  Contents stored() { return contents(apply({.reads = {everything}}).rows.at(0)); }
  void fill(std::uint32_t count) {
    DiskRequest request;
    for (std::uint32_t i = 0; i < count; ++i) request.puts.push_back(row(i));
    ASSERT_EQ(apply(request).error, "");
  }
  /// The files as a killed daemon would leave them.
  void copy_to(const TestFolder& other) const { fs::copy(folder.path, other.path); }
  static void flip(const TestFolder& where, const std::string& name, const std::string& text) {
    std::string bytes = where.read(name);
    bytes.at(bytes.find(text) + 20) ^= 1;
    where.write(name, bytes);
  }

  TestFolder folder;
  std::vector<std::string> damage;
  std::optional<Store> store;
};

TEST_F(StoreTest, BehavesAsAnOrderedMapThroughRestarts) {
  Random random(1);
  const auto key = [&] {
    return Bytes(static_cast<std::size_t>(random.below(4)), static_cast<std::uint8_t>(random.below(6) * 51));
  };
  Contents model;
  for (int round = 0; round < 60; ++round) {
    std::vector<DiskRequest> requests;
    std::vector<std::vector<Row>> expected;
    for (std::uint64_t token = 0; token < 5; ++token) {
      const Row put{key(), Bytes(static_cast<std::size_t>(random.below(3) * 3000), 7)};
      const KeyRange range{key(), key(), static_cast<std::size_t>(random.below(5)), random.below(2) == 0};
      requests.push_back({token, {key()}, {put}, {range}});
      model.erase(to_hex(requests.back().erases[0]));
      model[to_hex(put.key)] = put.value;
      std::vector<Row>& rows = expected.emplace_back();
      for (const auto& [name, value] : model) {
        if (name >= to_hex(range.from) && name < to_hex(range.to)) rows.push_back({*from_hex(name), value});
      }
      if (range.descending) std::reverse(rows.begin(), rows.end());
      rows.resize(std::min(rows.size(), range.limit));
    }
    const std::vector<DiskResult> results = store->apply(requests);
    for (std::size_t i = 0; i < requests.size(); ++i) {
      ASSERT_EQ(results.at(i).token, i);
      ASSERT_EQ(contents(results[i].rows.at(0)), contents(expected[i]));
      ASSERT_TRUE(expected[i].empty() || results[i].rows[0][0].key == expected[i][0].key);
    }
    store->tidy();
    if (round % 20 == 19) open(folder.path);
  }
  EXPECT_THAT(damage, testing::IsEmpty());
}

TEST_F(StoreTest, AGroupSharesOneSync) {
  fill(1);
  int syncs = 0;
  const DiskHooks disk({}, [&](int /*fd*/) { return ++syncs * 0; });
  std::vector<DiskRequest> requests;
  for (std::uint32_t i = 0; i < 50; ++i) requests.push_back({.puts = {row(i)}});
  store->apply(requests);
  EXPECT_EQ(syncs, 1);
}

TEST_F(StoreTest, WhatWasAcknowledgedSurvivesTheLossOfAllUnsyncedBytes) {
  const TestFolder synced;
  const DiskHooks disk({}, [&](int fd) {
    const fs::path file = fs::read_symlink("/proc/self/fd/" + std::to_string(fd));
    const std::string name = file.filename();
    // The commit log is first synced under another name.
    if (fs::is_regular_file(file) && !name.ends_with("-journal"))
      synced.write(name == log_file + ".new" ? log_file : name, folder.read(name));
    return 0;
  });
  for (std::uint32_t i = 0; i < 200; ++i) {
    ASSERT_EQ(apply({.puts = {row(i)}}).error, "");
    const StoreView view(synced.path);
    ASSERT_EQ(view.read(everything).size(), i + 1);
    ASSERT_THAT(view.damage(), testing::IsEmpty());
    store->tidy();
  }
  EXPECT_LT(fs::file_size(folder.path / log_file), 600'000);
}

TEST_F(StoreTest, WhatWasAcknowledgedSurvivesTheLossOfTheNextSectorToBeWritten) {
  constexpr std::size_t kSectorBytes = 4096;
  for (std::uint32_t i = 0; i < 12; ++i) {
    ASSERT_EQ(apply({.puts = {row(i)}}).error, "");
    const TestFolder cut;
    copy_to(cut);
    std::string log = cut.read(log_file);
    const std::size_t next = log.find("value " + std::to_string(i)) / kSectorBytes + 1;
    log.replace(next * kSectorBytes, kSectorBytes, kSectorBytes, 'x');
    cut.write(log_file, log);
    ASSERT_EQ(StoreView(cut.path).read(everything).size(), i + 1);
  }
}

TEST_F(StoreTest, ARebuildThatIsCutShortAtAnyStepIsFinishedByTheNextStart) {
  fill(20);
  const TestFolder old;
  copy_to(old);
  apply({.puts = {row(20)}});
  store.reset();
  const std::vector<std::vector<std::string>> not_yet_moved{{kStoreFile, wal_file}, {kStoreFile}, {}};
  for (const auto& names : not_yet_moved) {
    const TestFolder cut;
    cut.write(std::string(kStoreFile) + ".rebuilt", folder.read(kStoreFile));
    for (const std::string& name : names) cut.write(name, old.read(name));
    open(cut.path);
    EXPECT_EQ(stored().size(), 21);
    for (const std::string& name : names) EXPECT_TRUE(cut.read("damaged-1/" + name) == old.read(name));
    store.reset();
  }
}

TEST_F(StoreTest, AFullDiskFailsWritesAloneAndMends) {
  for (const std::uint32_t held : {0U, 10U}) {
    if (held > 0) fill(held);
    open(folder.path);
    const DiskHooks disk([](int /*fd*/) { return ENOSPC; }, {});
    const std::vector<DiskRequest> requests{{.puts = {row(99)}}, {.reads = {everything}}};
    const std::vector<DiskResult> results = store->apply(requests);
    EXPECT_THAT(results.at(0).error, testing::ContainsRegex("full|No space"));
    ASSERT_EQ(results.at(1).error, "");
    EXPECT_EQ(results[1].rows.at(0).size(), held);
  }
  EXPECT_EQ(apply({.puts = {row(99)}}).error, "");
  EXPECT_EQ(stored().size(), 11);
  EXPECT_THAT(damage, testing::IsEmpty());
}

TEST_F(StoreTest, AFailedSyncIsNotAcknowledged) {
  fill(10);
  {
    const DiskHooks disk({}, [](int /*fd*/) { return EIO; });
    EXPECT_THAT(apply({.puts = {row(50)}}).error, HasSubstr("Input/output error"));
  }
  EXPECT_EQ(apply({.puts = {row(51)}}).error, "");
  EXPECT_GE(stored().size(), 11);
}

TEST_F(StoreTest, AFlippedBitIsNamedAndCostsOneRow) {
  fill(100);
  store.reset();
  flip(folder, kStoreFile, "value 42;");
  std::vector<Bytes> keys;
  EXPECT_EQ(StoreView(folder.path).read(everything, &keys).size(), 99);
  EXPECT_THAT(keys, ElementsAre(row(42).key));
  open(folder.path);
  EXPECT_EQ(stored().size(), 99);
  EXPECT_THAT(damage, ElementsAre(HasSubstr("0000002a")));
}

TEST_F(StoreTest, ABrokenPageIsSetAsideAndTheRestCarriedOver) {
  fill(500);
  store.reset();
  std::string bytes = folder.read(kStoreFile);
  const std::size_t broken = bytes.find("value 250;") / kPageBytes * kPageBytes;
  const std::string page = bytes.substr(broken, kPageBytes);
  std::vector<Row> elsewhere;
  for (std::uint32_t i = 0; i < 500; ++i) {
    if (page.find("value " + std::to_string(i) + ";") == std::string::npos) elsewhere.push_back(row(i));
  }
  bytes.replace(broken, kPageBytes, kPageBytes, '\0');
  folder.write(kStoreFile, bytes);
  open(folder.path);
  EXPECT_EQ(stored(), contents(elsewhere));
  EXPECT_THAT(damage, ElementsAre(HasSubstr("damaged-1")));
  EXPECT_EQ(folder.read(std::string("damaged-1/") + kStoreFile), bytes);
  EXPECT_EQ(apply({.puts = {row(600)}}).error, "");
}

TEST_F(StoreTest, SurvivesDamageAnywhereAndReturnsNoWrongRow) {
  fill(60);
  const Contents good = stored();
  store.reset();
  const std::string original = folder.read(kStoreFile);
  Random random(2);
  for (int trial = 0; trial < 150; ++trial) {
    const TestFolder other;
    std::string bytes = original;
    // The starts of pages hold their structure.
    const auto page = static_cast<std::size_t>(
        trial % 3 == 0 ? 0 : random.below(static_cast<std::int64_t>(bytes.size() / kPageBytes)));
    bytes[page * kPageBytes + static_cast<std::size_t>(random.below(110))] ^=
        static_cast<char>(1 << random.below(8));
    other.write(kStoreFile, bytes);
    open(other.path);
    const DiskResult result = apply({.puts = {row(0)}, .reads = {everything}});
    ASSERT_EQ(result.error, "") << trial;
    for (const Row& found : result.rows.at(0)) ASSERT_EQ(found.value, good.at(to_hex(found.key))) << trial;
    store.reset();
  }
}

TEST_F(StoreTest, LeavesAStoreOfALaterVersionAlone) {
  fill(1);
  store.reset();
  std::string bytes = folder.read(kStoreFile);
  bytes[63] = bytes[71] = 3;
  folder.write(kStoreFile, bytes);
  open(folder.path);
  EXPECT_THAT(apply({.puts = {row(1)}}).error, HasSubstr("version 3"));
  EXPECT_EQ(folder.read(kStoreFile), bytes);
}

TEST_F(StoreTest, DamageToTheCommitLogCostsOnlyTheCommitsThatItTouchesAndIsToldOnce) {
  for (std::uint32_t i = 0; i < 8; ++i) apply({.puts = {row(i)}});
  const std::string sound = folder.read(log_file);
  const auto wiped = [&](std::size_t at, std::size_t count) {
    return std::string(sound).replace(at, count, count, '\0');
  };
  const auto block_of = [&](const char* text) { return sound.find(text) / kPageBytes * kPageBytes; };
  std::string flipped = sound;
  flipped[sound.find("value 3;")] ^= 8;
  struct Case {
    const char* name;
    std::string log;
    std::size_t rows;
    bool told;
  };
  for (const Case& each :
       {Case{"a flipped bit", flipped, 8, false}, Case{"the first sector", wiped(0, 512), 8, false},
        Case{"a write that never landed", wiped(block_of("value 7;"), kPageBytes), 7, false},
        Case{"a block", wiped(block_of("value 3;"), kPageBytes), 7, true},
        Case{"the last commit", wiped(sound.find("value 7;"), 9), 7, true},
        Case{"cut short", sound.substr(0, block_of("value 6;")), 6, true},
        Case{"all of it", wiped(0, sound.size()), 0, true}}) {
    SCOPED_TRACE(each.name);
    const TestFolder killed;
    copy_to(killed);
    killed.write(log_file, each.log);
    EXPECT_EQ(StoreView(killed.path).read(everything).size(), each.rows);
    EXPECT_EQ(StoreView(killed.path).damage().empty(), !each.told);
    std::vector<std::string> told;
    for (std::uint32_t start = 0; start < 2; ++start) {
      Store restarted(killed.path, [&](const std::string& text) { told.push_back(text); });
      const DiskRequest request{.puts = {row(100 + start)}, .reads = {everything}};
      EXPECT_EQ(restarted.apply({&request, 1}).at(0).rows.at(0).size(), each.rows + start + 1);
    }
    EXPECT_EQ(told.size(), each.told ? 1 : 0);
    EXPECT_TRUE(!each.told || killed.read("damaged-1/" + log_file) == each.log);
  }
}

TEST_F(StoreTest, AMissingFileIsTold) {
  fill(20);
  store.reset();
  open(folder.path);
  apply({.puts = {row(20)}});
  for (const auto& [name, left] : {std::pair(log_file, 20U), std::pair(std::string(kStoreFile), 1U)}) {
    const TestFolder killed;
    copy_to(killed);
    fs::remove(killed.path / name);
    const StoreView view(killed.path);
    EXPECT_EQ(view.read(everything).size(), left);
    EXPECT_THAT(view.damage(), ElementsAre(HasSubstr("missing")));
  }
}

TEST_F(StoreTest, NoFlippedBitInTheHeaderOrSchemaCostsARow) {
  fill(30);
  store.reset();
  const std::string sound = folder.read(kStoreFile);
  for (std::size_t at = 0; at < kPageBytes; at = at == 111 ? sound.find("sqlite_autoindex") - 16 : at + 1) {
    if (at > 111 && sound[at] == 0) continue;
    std::string bytes = sound;
    bytes[at] ^= static_cast<char>(1U << (at % 8));
    folder.write(kStoreFile, bytes);
    ASSERT_EQ(StoreView(folder.path).read(everything).size(), 30) << at;
  }
}

TEST_F(StoreTest, AWholeCheckFindsRowsThatABrokenIndexHides) {
  fill(30);
  store.reset();
  std::string bytes = folder.read(kStoreFile);
  bytes.at(3 * kPageBytes + 4) = 14;  // The index's count of cells.
  folder.write(kStoreFile, bytes);
  StoreReader reader(folder.path / kStoreFile, StoreReader::Check::whole);
  std::vector<Bytes> keys;
  EXPECT_EQ(reader.read(everything, keys).size(), 30);
  EXPECT_THAT(reader.damage(), ElementsAre(HasSubstr("30 sound rows")));
}

TEST_F(StoreTest, ACutTailCostsOnlyTheRowsInItAndRevivesNothing) {
  fill(500);
  const Row spilling{{0xFE}, Bytes(20'000, 9)};
  apply({.puts = {spilling}});
  store.reset();
  open(folder.path);
  DiskRequest erase;
  for (std::uint32_t i = 100; i < 200; ++i) erase.erases.push_back(row(i).key);
  apply(erase);
  store.reset();
  const std::string sound = folder.read(kStoreFile);
  folder.write(kStoreFile, sound + "tail");
  EXPECT_EQ(StoreView(folder.path).read(everything).size(), 401);
  for (const std::size_t cut : {1024U, 8192U, 40'000U}) {
    folder.write(kStoreFile, sound.substr(0, sound.size() - cut));
    const StoreView view(folder.path);
    EXPECT_THAT(view.read(everything).size(), testing::AllOf(testing::Ge(399 - cut / 300), testing::Lt(401)));
    EXPECT_THAT(view.damage(), testing::SizeIs(1));
  }
}

TEST_F(StoreTest, APowerCutAtAnyStepKeepsEveryAcknowledgedCommitAndLooksLikeNoDamage) {
  // Starts from the files of version 0.1, so the steps of the upgrade are among them.
  fs::copy(MESHTIME_SOURCE_DIR "/src/host/store/samples/killed-0.1", folder.path);
  std::size_t acknowledged = StoreView(folder.path).read(everything).size();
  const auto cut_power = [&](int /*fd*/) {
    const TestFolder cut;
    copy_to(cut);
    const StoreView view(cut.path);
    EXPECT_GE(view.read(everything).size(), acknowledged);
    EXPECT_THAT(view.damage(), testing::IsEmpty());
    return 0;
  };
  const DiskHooks disk(cut_power, cut_power);
  for (std::uint32_t i = 0; i < 6; ++i, ++acknowledged) {
    ASSERT_EQ(apply({.puts = {row(i)}}).error, "");
    if (i == 3) open(folder.path);
  }
  EXPECT_EQ(stored().size(), acknowledged);
  store.reset();
  EXPECT_THAT(damage, testing::IsEmpty());
}

TEST_F(StoreTest, DamageToTheWriteAheadLogOfAnOldStoreCostsNoRecord) {
  const fs::path sample = MESHTIME_SOURCE_DIR "/src/host/store/samples/killed-0.1";
  const KeyRange entries{{'E'}, {'F'}, 1000};
  const Contents all = contents(StoreView(sample).read(entries));
  ASSERT_EQ(all.size(), 9);
  for (const std::size_t at : {0U, 10U, 17U, 25U, 35U, 41U, 50U, 9000U, 30'000U}) {
    const TestFolder killed;
    fs::copy(sample, killed.path);
    std::string log = killed.read(wal_file);
    at == 0 ? void(log.replace(0, 512, 512, '\0')) : void(log.at(at) ^= 8);
    killed.write(wal_file, log);
    EXPECT_EQ(contents(StoreView(killed.path).read(entries)), all) << at;
    damage.clear();
    open(killed.path);
    EXPECT_EQ(contents(apply({.reads = {entries}}).rows.at(0)), all) << at;
    EXPECT_THAT(damage, ElementsAre(HasSubstr("damaged-1"))) << at;
    EXPECT_TRUE(killed.read("damaged-1/" + wal_file) == log);
    store.reset();
  }
}

TEST_F(StoreTest, TheFileIsNoLargerThanItsRowsAreSaidToBeAndShrinksWhenTheyGo) {
  Random random(3);
  for (const std::int64_t longest : {100, 700, 3000, 12'000}) {
    const TestFolder other;
    open(other.path);
    std::size_t said = 0;
    DiskRequest erase;
    while (said < 4'000'000) {
      DiskRequest request;
      for (int i = 0; i < 50; ++i) {
        Writer key;
        key.word(static_cast<std::uint64_t>(random.below(8)));
        key.word(erase.erases.size());
        request.puts.push_back({key.take(), Bytes(static_cast<std::size_t>(random.below(longest)))});
        erase.erases.push_back(request.puts.back().key);
        said += stored_size(16, request.puts.back().value.size());
      }
      ASSERT_EQ(apply(request).error, "");
    }
    open(other.path);
    EXPECT_THAT(fs::file_size(other.path / kStoreFile),
                testing::AllOf(testing::Le(said), testing::Ge(said * 2 / 3)));
    ASSERT_EQ(apply(erase).error, "");
    store.reset();
    EXPECT_LT(fs::file_size(other.path / kStoreFile), 1'200'000) << longest;
  }
}

TEST_F(StoreTest, ASmallCommitWritesLittleMoreThanOneBlock) {
  fill(1);
  std::size_t writes = 0;
  const DiskHooks disk([&](int /*fd*/) { return static_cast<int>(++writes * 0); }, {});
  for (std::uint32_t i = 0; i < 600; ++i) {
    apply({.puts = {row(i)}});
    store->tidy();
  }
  EXPECT_LT(writes, 600 * 3 / 2);
}

TEST_F(StoreTest, AViewReplaysTheLogAndChangesNothing) {
  fill(20);
  const TestFolder killed;
  copy_to(killed);
  store.reset();
  fs::remove(folder.path / log_file);
  for (const TestFolder* where : {&killed, &std::as_const(folder)}) {
    const auto state = [&] {
      return std::tuple(where->read(kStoreFile), where->read(log_file),
                        std::distance(fs::directory_iterator(where->path), {}));
    };
    const auto before = state();
    EXPECT_EQ(StoreView(where->path).read(everything).size(), 20);
    EXPECT_EQ(state(), before);
  }
}

TEST_F(StoreTest, AViewRefusesAMissingStoreAndARunningDaemon) {
  EXPECT_THROW(StoreView{folder.path}, BadInput);
  fill(1);
  const Descriptor lock = lock_folder(folder.path, Hold::exclusive);
  EXPECT_THROW(StoreView{folder.path}, BadInput);
}

TEST_F(StoreTest, OtherUsersCannotReadItsFiles) {
  fill(1);
  for (const auto& entry : fs::directory_iterator(folder.path)) {
    EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << entry;
  }
}

}  // namespace
}  // namespace meshtime
