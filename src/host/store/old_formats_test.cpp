// Stores that the released daemons left. The digests are of the rows as version 0.2 reads them.
#include "host/store/old_formats.h"

#include <gmock/gmock.h>

#include "common/base/codec.h"
#include "common/crypto/crypto.h"
#include "host/os/test_folder.h"
#include "host/store/page_sums.h"
#include "host/store/store.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const fs::path samples = MESHTIME_SOURCE_DIR "/src/host/store/samples";
const KeyRange everything{{}, {0xFF}, 1000};
const KeyRange entries{{'E'}, {'F'}, 1000};

std::string digest_of(const std::vector<Row>& rows) {
  Writer all;
  for (const Row& row : rows) {
    all.sized(row.key);
    all.sized(row.value);
  }
  return to_hex(sha256(all.view())).substr(0, 16);
}

struct OldStore {
  explicit OldStore(const char* sample) { fs::copy(samples / sample, folder.path); }

  void damage(const std::string& name, const std::function<void(std::string&)>& change) const {
    std::string bytes = folder.read(name);
    change(bytes);
    folder.write(name, bytes);
  }
  /// What a daemon finds at two starts in a row. A reader must find the same, and change nothing.
  std::vector<Row> upgrade(const KeyRange& range) {
    const std::string before = folder.read(kStoreFile);
    const StoreView view(folder.path);
    std::vector<Row> rows = view.read(range);
    EXPECT_TRUE(folder.read(kStoreFile) == before);
    for (int start = 0; start < 2; ++start) {
      Store store(folder.path, [&](const std::string& text) { told.push_back(text); });
      const DiskRequest request{.reads = {range}};
      const DiskResult result = store.apply({&request, 1}).at(0);
      EXPECT_EQ(digest_of(result.rows.at(0)), digest_of(rows));
      const DiskRequest noted{.losses_noted = result.losses};
      store.apply({&noted, 1});
      store.tidy();
    }
    EXPECT_EQ(view.damage().size(), told.size());
    return rows;
  }

  TestFolder folder;
  std::vector<std::string> told;
};

TEST(OldStores, OpenWholeAndAreUpgraded) {
  for (const auto& [sample, digest] :
       {std::pair("killed-0.1", "5a370a4ce321757e"), std::pair("killed-0.2", "a58593de0186e6dd"),
        std::pair("stopped-0.2", "83c9f091478816f7")}) {
    OldStore old(sample);
    EXPECT_EQ(digest_of(old.upgrade(everything)), digest) << sample;
    EXPECT_THAT(old.told, IsEmpty());
    EXPECT_TRUE(is_whole_by_itself(old.folder.path / kStoreFile));
    EXPECT_EQ(Database(old.folder.path / kStoreFile, Database::Access::read).version(), kSummedVersion);
  }
}

TEST(OldStores, DamageToAWriteAheadLogCostsNoRecord) {
  const std::vector<Row> all = OldStore("killed-0.1").upgrade(entries);
  ASSERT_EQ(all.size(), 9);
  for (const std::size_t at : {0U, 10U, 17U, 25U, 35U, 41U, 50U, 9000U, 30'000U}) {
    OldStore old("killed-0.1");
    old.damage("store.db-wal", [&](std::string& log) {
      at == 0 ? void(log.replace(0, 512, 512, '\0')) : void(log.at(at) ^= 8);
    });
    const std::string damaged = old.folder.read("store.db-wal");
    EXPECT_EQ(digest_of(old.upgrade(entries)), digest_of(all)) << at;
    EXPECT_THAT(old.told, ElementsAre(HasSubstr("damaged-1"))) << at;
    EXPECT_TRUE(old.folder.read("damaged-1/store.db-wal") == damaged);
  }
}

TEST(OldStores, DamageToACommitLogCostsOnlyTheCommitsThatItTouchesAndIsToldOnce) {
  const std::size_t all = OldStore("killed-0.2").upgrade(entries).size();
  const std::size_t folded = OldStore("stopped-0.2").upgrade(entries).size();
  const std::string sound = OldStore("killed-0.2").folder.read("store.db-log");
  const auto wiped = [&](std::size_t at, std::size_t count) {
    return std::string(sound).replace(at, count, count, '\0');
  };
  std::size_t last_block = 0;  // Of the lap that the log begins with.
  while (sound.compare(last_block + kPageBytes + 8, 8, sound, 8, 8) == 0) last_block += kPageBytes;
  std::string flipped = sound;
  flipped[5 * kPageBytes + 50] ^= 8;
  struct Case {
    const char* name;
    std::string log;
    std::size_t rows;
    bool told;
  };
  for (const Case& each :
       {Case{"a flipped bit", flipped, all, false}, Case{"the first sector", wiped(0, 512), all, true},
        Case{"a block", wiped(5 * kPageBytes, kPageBytes), all - 1, true},
        Case{"the last commit", wiped(last_block + 40, 9), all - 1, true},
        Case{"cut short", sound.substr(0, kPageBytes), folded, true},
        Case{"all of it", wiped(0, sound.size()), folded, true}}) {
    SCOPED_TRACE(each.name);
    OldStore old("killed-0.2");
    old.folder.write("store.db-log", each.log);
    EXPECT_EQ(old.upgrade(entries).size(), each.rows);
    EXPECT_EQ(old.told.size(), each.told ? 1 : 0);
    EXPECT_TRUE(!each.told || old.folder.read("damaged-1/store.db-log") == each.log);
  }
  OldStore old("killed-0.2");
  fs::remove(old.folder.path / "store.db-log");
  EXPECT_EQ(old.upgrade(entries).size(), folded);
  EXPECT_THAT(old.told, ElementsAre(HasSubstr("missing")));
}

TEST(OldStores, AnOldLapNeverOverwritesNewerRows) {
  for (const char* sample : {"stopped-0.2", "killed-0.2"}) {
    for (const char fill : {'\0', '\xFF'}) {
      OldStore old(sample);
      const std::vector<Row> rows = OldStore(sample).upgrade(everything);
      {
        Database folded(old.folder.path / kStoreFile, Database::Access::write);
        folded.begin();
        for (const Row& row : rows) folded.put({row.key, {'n', 'e', 'w'}});
        folded.commit();
        folded.empty_log();
      }
      old.damage("store.db-log", [&](std::string& log) { log.replace(0, 8192, 8192, fill); });
      const std::vector<Row> found = old.upgrade(everything);
      EXPECT_EQ(found.size(), rows.size());
      for (const Row& row : found) EXPECT_EQ(row.value, (Bytes{'n', 'e', 'w'}));
    }
  }
}

}  // namespace
}  // namespace meshtime
