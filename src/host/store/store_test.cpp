#include "host/store/store.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <map>
#include <optional>
#include <thread>

#include "common/base/codec.h"
#include "common/base/error.h"
#include "common/base/random.h"
#include "host/os/folder.h"
#include "host/os/test_folder.h"
#include "host/store/page_sums.h"
#include "host/store/test_hooks.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using Contents = std::map<std::string, Bytes>;  // By the key in hexadecimal.

const KeyRange everything{{}, {0xFF}, 1'000'000};
const std::string journal_file = journal_of(kStoreFile);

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
  /// The same rows in an archive's kind of file, which has no page sums.
  void fill_unsummed(std::uint32_t count) const {
    Database volume(folder.path / kStoreFile, Database::Access::write);
    volume.begin();
    for (std::uint32_t i = 0; i < count; ++i) volume.put(row(i));
    volume.commit();
    volume.empty_log();
  }
  /// The files as a killed daemon would leave them.
  void copy_to(const TestFolder& other) const { fs::copy(folder.path, other.path); }
  static void flip(const TestFolder& where, const std::string& name, const std::string& text, char bits) {
    std::string bytes = where.read(name);
    bytes.at(bytes.find(text) + 20) ^= bits;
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

TEST_F(StoreTest, AGroupTakesNoMoreSyncsThanOneRequest) {
  fill(1);
  int syncs = 0;
  const DiskHook disk(
      [&](const DiskCall& call) { return call.kind == DiskCall::Kind::sync ? ++syncs * 0 : call.run(); });
  std::vector<DiskRequest> requests;
  requests.reserve(50);
  for (std::uint32_t i = 0; i < 50; ++i) requests.push_back({.puts = {row(i)}});
  store->apply(requests);
  EXPECT_EQ(syncs, 4);
}

TEST_F(StoreTest, AFullDiskFailsWritesAloneAndMends) {
  for (const std::uint32_t held : {0U, 10U}) {
    if (held > 0) fill(held);
    open(folder.path);
    const DiskHook disk([](const DiskCall& call) {
      return call.kind == DiskCall::Kind::write ? DiskCall::fail(ENOSPC) : call.run();
    });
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
    const DiskHook disk([](const DiskCall& call) {
      return call.kind == DiskCall::Kind::sync ? DiskCall::fail(EIO) : call.run();
    });
    EXPECT_THAT(apply({.puts = {row(50)}}).error, HasSubstr("Input/output error"));
  }
  EXPECT_EQ(apply({.puts = {row(51)}}).error, "");
  EXPECT_GE(stored().size(), 11);
}

TEST_F(StoreTest, TwoFlippedBitsAreNamedAndCostOneRow) {
  fill(100);
  store.reset();
  flip(folder, kStoreFile, "value 42;", 3);
  {
    const StoreView view(folder.path);
    EXPECT_EQ(view.read(everything).size(), 99);
    EXPECT_THAT(view.damage(), ElementsAre(HasSubstr("99 sound rows were recovered and 1 damaged")));
  }
  open(folder.path);
  EXPECT_EQ(stored().size(), 99);
  EXPECT_THAT(damage, ElementsAre(HasSubstr("99 sound rows were recovered and 1 damaged")));
}

TEST_F(StoreTest, ARowThatFailsItsChecksumInAnArchiveIsNamed) {
  fill_unsummed(100);
  flip(folder, kStoreFile, "value 42;", 1);
  std::vector<Bytes> keys;
  EXPECT_EQ(StoreView(folder.path).read(everything, &keys).size(), 99);
  EXPECT_THAT(keys, ElementsAre(row(42).key));
  EXPECT_EQ(stored().size(), 99);
  EXPECT_THAT(damage, ElementsAre(HasSubstr("0000002a")));
}

TEST_F(StoreTest, OneFlippedBitAnywhereCostsNothingAndIsPutRight) {
  fill(30);
  const Contents good = stored();
  store.reset();
  const std::string sound = folder.read(kStoreFile);
  const DiskHook quick(
      [](const DiskCall& call) { return call.kind == DiskCall::Kind::sync ? 0 : call.run(); });
  for (std::size_t at = 0; at < sound.size(); ++at) {
    if (at > 100 && at % kPageBytes > 9 && at % 1023 != 0) continue;
    std::string bytes = sound;
    bytes[at] ^= static_cast<char>(1U << (at % 8));
    folder.write(kStoreFile, bytes);
    ASSERT_EQ(contents(StoreView(folder.path).read(everything)), good) << at;
    damage.clear();
    for (int start = 0; start < 2; ++start) {
      open(folder.path);
      ASSERT_EQ(stored(), good) << at;
      store->tidy();
    }
    ASSERT_THAT(damage, ElementsAre(HasSubstr("nothing is lost"))) << at;
    store.reset();
  }
}

TEST_F(StoreTest, ABadSectorCostsOnlyItsRows) {
  fill(100);
  store.reset();
  const auto bad = static_cast<off64_t>(folder.read(kStoreFile).find("value 50;"));
  const Descriptor worn(::open((folder.path / kStoreFile).c_str(), O_RDONLY | O_CLOEXEC));
  const DiskHook disk([&](const DiskCall& call) {
    const bool hits = call.offset <= bad && bad < call.offset + std::ssize(call.data) &&
                      call.file() == DiskCall{.fd = worn.get()}.file();
    return hits ? DiskCall::fail(EIO) : call.run();
  });
  const std::size_t left = 100 - kPageBytes / 320;
  {
    const StoreView view(folder.path);
    EXPECT_EQ(view.read(everything).size(), left);
    EXPECT_THAT(view.damage(), ElementsAre(HasSubstr("are lost")));
  }
  open(folder.path);
  EXPECT_EQ(stored().size(), left);
  EXPECT_THAT(damage, ElementsAre(HasSubstr("are lost")));
}

TEST_F(StoreTest, BadSectorsAtBothEndsAndBetweenCostOnlyTheirRows) {
  fill(300);
  store.reset();
  const auto last = static_cast<off64_t>(fs::file_size(folder.path / kStoreFile) / kPageBytes - 1);
  const Descriptor worn(::open((folder.path / kStoreFile).c_str(), O_RDONLY | O_CLOEXEC));
  const DiskHook disk([&](const DiskCall& call) {
    const auto hits = [&](off64_t page) {
      return call.offset < (page + 1) * off64_t{kPageBytes} &&
             call.offset + std::ssize(call.data) > page * off64_t{kPageBytes};
    };
    const bool bad = call.kind == DiskCall::Kind::read && (hits(0) || hits(last / 4) || hits(last)) &&
                     call.file() == DiskCall{.fd = worn.get()}.file();
    return bad ? DiskCall::fail(EIO) : call.run();
  });
  open(folder.path);
  EXPECT_GE(stored().size(), 300 - 2 * kPageBytes / 300);
}

TEST_F(StoreTest, SalvageNeverTakesBytesInAValueForARow) {
  const Row ghost{{'U', 1}, {2}};
  Writer cell;
  cell.raw(Bytes{11, 1, 4, 16, 14, 4, 'U', 1, 2});
  cell.word(static_cast<std::uint32_t>(row_checksum(ghost)));
  Row host{{'E'}, {}};
  while (host.value.size() < 9000)
    host.value.insert(host.value.end(), cell.view().begin(), cell.view().end());
  fill(3);
  apply({.puts = {host}});
  const Contents good = stored();
  store.reset();
  const std::string sound = folder.read(kStoreFile);
  for (std::size_t page = 0; page < sound.size(); page += kPageBytes) {
    folder.write(kStoreFile, std::string(sound).replace(page, 6, 6, '\0'));
    for (const Row& found : StoreView(folder.path).read(everything))
      EXPECT_TRUE(good.contains(to_hex(found.key))) << page;
  }
  folder.write(kStoreFile, std::string(sound).replace(0, kPageBytes, kPageBytes, 'x'));
  open(folder.path);
  EXPECT_EQ(stored(), good);
}

TEST_F(StoreTest, FilesThatAreDeletedOrReplacedWhileInUseAreWrittenAgain) {
  fill(20);
  const TestFolder backup;
  copy_to(backup);
  const std::vector<std::function<void()>> mishaps{
      [&] { fs::remove(folder.path / kStoreFile); }, [&] { fs::remove(folder.path / journal_file); },
      [&] {
        std::ranges::for_each(files_of_store(folder.path / kStoreFile),
                              [](const fs::path& file) { fs::remove(file); });
      },
      [&] { fs::rename(backup.path / kStoreFile, folder.path / kStoreFile); }};
  std::uint32_t held = 20;
  for (const auto& mishap : mishaps) {
    mishap();
    ASSERT_EQ(apply({.puts = {row(held++)}}).error, "");
    EXPECT_EQ(StoreView(folder.path).read(everything).size(), held);
    EXPECT_TRUE(fs::exists(folder.path / journal_file));
  }
  EXPECT_THAT(damage, testing::AllOf(testing::SizeIs(3), testing::Each(HasSubstr("deleted or replaced"))));
  EXPECT_EQ(StoreView(folder.path / "damaged-1").read(everything).size(), 20);
  fs::remove_all(folder.path);
  EXPECT_THAT(apply({.puts = {row(held)}}).error, HasSubstr("cannot be written again"));
  fs::create_directory(folder.path);
  store.reset();
  EXPECT_EQ(StoreView(folder.path).read(everything).size(), held);
}

TEST_F(StoreTest, AFileThatIsDeletedWhileItIsClosedAfterAFailureIsWrittenAgain) {
  fill(20);
  {
    const DiskHook failing([](const DiskCall& call) {
      return call.kind == DiskCall::Kind::sync ? DiskCall::fail(EIO) : call.run();
    });
    ASSERT_NE(apply({.erases = {row(0).key}, .puts = {row(20)}}).error, "");
  }
  fs::remove(folder.path / kStoreFile);
  EXPECT_EQ(stored().size(), 20);
}

TEST_F(StoreTest, NothingIsWrittenUnderTheMountPointOfADiskThatHasGone) {
  const fs::path device = folder.path / "device";
  fs::create_directory(device);
  open(device);
  fill(20);
  fs::rename(device, folder.path / "away");
  fs::create_directory(device);
  EXPECT_THAT(apply({.puts = {row(20)}}).error, HasSubstr("unmounted"));
  fs::remove_all(device);
  fs::rename(folder.path / "away", device);
  EXPECT_EQ(apply({.puts = {row(20)}}).error, "");
  EXPECT_EQ(stored().size(), 21);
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
  fill_unsummed(1);
  std::string bytes = folder.read(kStoreFile);
  bytes[63] = bytes[71] = 4;
  folder.write(kStoreFile, bytes);
  open(folder.path);
  EXPECT_THAT(apply({.puts = {row(1)}}).error, HasSubstr("version 4"));
  EXPECT_EQ(folder.read(kStoreFile), bytes);
}

TEST_F(StoreTest, RowsThatAreLostOrLeftOutNeverPassForAbsent) {
  fill(300);
  EXPECT_EQ(apply({.reads = {everything}}).losses, 0);
  store.reset();
  flip(folder, kStoreFile, "value 7;", 3);
  open(folder.path);
  const DiskResult meeting = apply({.reads = {everything}});
  EXPECT_EQ(meeting.rows.at(0).size(), 299);
  EXPECT_GT(meeting.losses, 0);
  EXPECT_EQ(apply({}).losses, meeting.losses);

  store.reset();
  for (const fs::path& file : files_of_store(folder.path / kStoreFile)) fs::remove(file);
  fill_unsummed(10);
  flip(folder, kStoreFile, "value 7;", 3);
  open(folder.path);
  EXPECT_TRUE(apply({.reads = {everything}}).skipped_rows);
  EXPECT_FALSE(apply({.reads = {{{}, {0xFF}, 2}}}).skipped_rows);
}

TEST_F(StoreTest, AMissingFileIsTold) {
  fill(20);
  store.reset();
  fs::remove(folder.path / kStoreFile);
  EXPECT_THAT(StoreView(folder.path).damage(), ElementsAre(HasSubstr("missing")));
  open(folder.path);
  EXPECT_EQ(apply({.puts = {row(20)}}).error, "");
  EXPECT_THAT(damage, ElementsAre(HasSubstr("missing")));
}

TEST_F(StoreTest, FilesThatAreDeletedOrPutBackWhileItIsStoppedAreToldUntilThatIsNoted) {
  fill(20);
  const std::string older = folder.read(kStoreFile);
  apply({.puts = {row(20)}});
  const auto told_at_two_starts = [&] {
    damage.clear();
    for (int start = 0; start < 2; ++start) {
      open(folder.path);
      apply({.losses_noted = apply({.reads = {everything}}).losses});
    }
    return damage;
  };
  store.reset();
  folder.write(kStoreFile, older);
  EXPECT_THAT(StoreReader(folder.path / kStoreFile, StoreReader::Check::whole).damage(),
              ElementsAre(HasSubstr("lacks its latest commits")));
  EXPECT_THAT(told_at_two_starts(), ElementsAre(HasSubstr("lacks its latest commits")));
  apply({.puts = {row(21)}});
  apply({.erases = {row(21).key}});
  EXPECT_THAT(told_at_two_starts(), testing::IsEmpty());
  store.reset();
  for (const fs::path& file : files_of_store(folder.path / kStoreFile)) fs::remove(file);
  EXPECT_THAT(told_at_two_starts(), ElementsAre(HasSubstr("all that it held is lost")));
}

TEST_F(StoreTest, AnOlderCopyIsToldThoughTheNewestRowHasBeenErased) {
  fill(20);
  const std::string older = folder.read(kStoreFile);
  apply({.puts = {row(20), row(21)}});
  apply({.erases = {row(21).key}});
  store.reset();
  folder.write(kStoreFile, older);
  open(folder.path);
  EXPECT_EQ(apply({.reads = {everything}}).losses, 1U);
}

TEST_F(StoreTest, ALossThatNoStartHasNotedIsToldAgainWhateverIsWritten) {
  for (const bool salvaged : {false, true}) {
    fill(20);
    const std::string older = folder.read(kStoreFile);
    apply({.puts = {row(100)}});
    store.reset();
    salvaged ? flip(folder, kStoreFile, "value 7;", 3) : folder.write(kStoreFile, older);
    for (std::uint32_t start = 0; start < 3; ++start) {
      open(folder.path);
      EXPECT_EQ(apply({.erases = {row(0).key}, .puts = {row(100 + start)}}).losses, 1) << salvaged << start;
    }
    apply({.erases = {row(100).key}, .losses_noted = 1});
    open(folder.path);
    EXPECT_EQ(apply({.reads = {everything}}).losses, 0);
  }
}

TEST_F(StoreTest, ReadsThatFailByChanceAreNoDamage) {
  fill(2000);
  Random random(4);
  for (const std::int64_t one_in : {50, 10, 4}) {
    const DiskHook flaky([&](const DiskCall& call) {
      return call.kind == DiskCall::Kind::read && random.below(one_in) == 0 ? DiskCall::fail(EIO)
                                                                            : call.run();
    });
    for (int start = 0; start < 5; ++start) {
      open(folder.path);
      const DiskResult result = apply({.reads = {everything}});
      EXPECT_EQ(result.losses, 0) << one_in;
      EXPECT_TRUE(one_in < 10 || result.error.empty()) << result.error;
    }
  }
  EXPECT_THAT(damage, testing::IsEmpty());
}

TEST_F(StoreTest, ARebuildThatIsCutShortAtAnyStepIsFinishedByTheNextStart) {
  fill(20);
  const TestFolder old;
  copy_to(old);
  apply({.puts = {row(20)}});
  store.reset();
  const std::vector<std::vector<std::string>> not_yet_moved{{kStoreFile, journal_file}, {kStoreFile}, {}};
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

TEST_F(StoreTest, AViewOfTheFilesAtAnyStepHasEveryAcknowledgedRowAndChangesNothing) {
  fs::copy(MESHTIME_SOURCE_DIR "/src/host/store/samples/killed-0.1", folder.path);
  std::size_t acknowledged = StoreView(folder.path).read(everything).size();
  const DiskHook disk([&](const DiskCall& call) {
    if (call.kind == DiskCall::Kind::read) return call.run();
    const TestFolder cut;
    copy_to(cut);
    const auto files = [&] {
      std::map<std::string, std::string> all;
      for (const fs::path& file : fs::directory_iterator(cut.path)) all[file] = cut.read(file.filename());
      return all;
    };
    const auto before = files();
    const StoreView view(cut.path);
    EXPECT_GE(view.read(everything).size(), acknowledged);
    EXPECT_THAT(view.damage(), testing::IsEmpty());
    EXPECT_TRUE(files() == before);
    return call.run();
  });
  for (std::uint32_t i = 0; i < 4; ++i, ++acknowledged) {
    ASSERT_EQ(apply({.puts = {row(i)}}).error, "");
    if (i == 1) open(folder.path);
  }
  store.reset();
}

TEST_F(StoreTest, ASmallCommitWritesAFewPages) {
  fill(1);
  std::size_t bytes = 0;
  const DiskHook disk([&](const DiskCall& call) {
    if (call.kind == DiskCall::Kind::write) bytes += call.data.size();
    return call.kind == DiskCall::Kind::sync ? 0 : call.run();
  });
  for (std::uint32_t i = 0; i < 600; ++i) apply({.puts = {row(i)}});
  EXPECT_LT(bytes / 600, 6 * kPageBytes);
}

TEST_F(StoreTest, NoFlippedBitInTheHeaderOrSchemaOfAnArchiveCostsARow) {
  fill_unsummed(30);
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
  fill_unsummed(30);
  std::string bytes = folder.read(kStoreFile);
  bytes.at(3 * kPageBytes + 4) = 14;  // The index's count of cells.
  folder.write(kStoreFile, bytes);
  StoreReader reader(folder.path / kStoreFile, StoreReader::Check::whole);
  std::vector<Bytes> keys;
  EXPECT_EQ(reader.read(everything, keys).size(), 30);
  EXPECT_THAT(reader.damage(), ElementsAre(HasSubstr("30 sound rows")));
}

TEST_F(StoreTest, AFlippedBitInTheHeaderOfAnArchivesPageCostsNoRow) {
  fill_unsummed(10);
  const std::string sound = folder.read(kStoreFile);
  for (const std::size_t at : {0U, 3U, 4U}) {
    for (unsigned bit = 0; bit < 8; ++bit) {
      std::string bytes = sound;
      bytes.at(2 * kPageBytes + at) ^= static_cast<char>(1U << bit);
      folder.write(kStoreFile, bytes);
      EXPECT_EQ(StoreView(folder.path).read(everything).size(), 10) << at << ' ' << bit;
    }
  }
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
