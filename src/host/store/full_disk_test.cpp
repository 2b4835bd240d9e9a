// The store on a small file system of its own, which really fills.
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>

#include "common/base/codec.h"
#include "host/os/test_folder.h"
#include "host/store/store.h"

namespace meshtime {
namespace {

Row row(std::uint32_t number, std::size_t bytes = 600) {
  Writer key;
  key.word(number % 8);
  key.word(number);
  return {key.take(), Bytes(bytes, 1)};
}

const KeyRange everything{{}, {0xFF}, 1'000'000};

class FullDisk : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("none", folder.path.c_str(), "tmpfs", 0, "size=5m") != 0) {
      GTEST_SKIP() << "this user may not mount a file system";
    }
  }
  void TearDown() override {
    store.reset();
    umount(folder.path.c_str());
  }

  void restart() {
    store.reset();
    store.emplace(folder.path, [this](const std::string& text) { damage.push_back(text); });
  }
  DiskResult apply(const DiskRequest& request) {
    DiskResult result = store->apply({&request, 1}).at(0);
    store->tidy();
    return result;
  }
  void fill_the_rest() const { folder.write("the rest", std::string(6'000'000, 'x')); }

  TestFolder folder;
  std::vector<std::string> damage;
  std::optional<Store> store;
};

TEST_F(FullDisk, StillTakesErasesAndThenNewRows) {
  restart();
  std::uint32_t held = 0;
  while (apply({.puts = {row(held)}}).error.empty()) ++held;
  EXPECT_GT(held, 3200) << "only the reserve for erasing may take as much as the rows";
  fill_the_rest();
  restart();
  EXPECT_THAT(apply({.puts = {row(held)}}).error, testing::HasSubstr("the disk is full"));
  for (std::size_t i = 0; i < 300; ++i) ASSERT_EQ(apply({.puts = {row(0, 600 + i % 50)}}).error, "");

  DiskRequest erase;
  for (std::uint32_t i = 0; i < 2000; ++i) erase.erases.push_back(row(i).key);
  ASSERT_EQ(apply(erase).error, "");
  for (std::uint32_t i = 0; i < 1500; ++i) ASSERT_EQ(apply({.puts = {row(held + i)}}).error, "") << i;
  restart();
  EXPECT_EQ(apply({.reads = {everything}}).rows.at(0).size(), held - 500);
  EXPECT_THAT(damage, testing::IsEmpty());
}

TEST_F(FullDisk, ABadPageCountsAsOneLossUntilThereIsRoomToSalvage) {
  restart();
  for (std::uint32_t held = 0; held < 500; ++held) ASSERT_EQ(apply({.puts = {row(held)}}).error, "");
  store.reset();
  folder.write(kStoreFile, folder.read(kStoreFile).replace(40 * 4096, 4096, 4096, 'x'));
  fill_the_rest();
  restart();
  for (int tries = 0; tries < 3; ++tries) {
    const DiskResult result = apply({.reads = {everything}});
    EXPECT_NE(result.error, "");
    EXPECT_EQ(result.losses, 1);
    EXPECT_EQ(apply({.reads = {{row(0).key, {0xFF}, 1}}}).error, "");
  }
  std::filesystem::remove(folder.path / "the rest");
  const DiskResult salvaged = apply({.reads = {everything}});
  EXPECT_GT(salvaged.rows.at(0).size(), 490);
  EXPECT_EQ(salvaged.losses, 2);
}

TEST_F(FullDisk, ACollectorReadsRoundABadPageThatThereIsNoRoomToSalvage) {
  restart();
  for (std::uint32_t held = 0; held < 500; ++held) ASSERT_EQ(apply({.puts = {row(held)}}).error, "");
  store.reset();
  folder.write(kStoreFile, folder.read(kStoreFile).replace(40 * 4096, 4096, 4096, 'x'));
  fill_the_rest();
  restart();
  const DiskResult read = apply({.reads = {everything}, .reads_round_damage = true});
  ASSERT_EQ(read.error, "");
  EXPECT_TRUE(read.skipped_rows);
  EXPECT_THAT(read.rows.at(0), testing::SizeIs(testing::AllOf(testing::Gt(490), testing::Lt(500))));
}

TEST_F(FullDisk, ABadPageAtTheEndOfTheFileStopsNoEraseAndIsSalvagedOnceMostRowsAreGone) {
  restart();
  std::uint32_t held = 0;
  while (apply({.puts = {row(8 * held)}}).error.empty()) ++held;
  ASSERT_EQ(apply({.puts = {{row(8 * (held - 20)).key, Bytes(600, '#')}}}).error, "");
  store.reset();
  const std::size_t page = folder.read(kStoreFile).find("########") / 4096 * 4096;
  std::fstream(folder.path / kStoreFile).seekp(static_cast<std::streamoff>(page)) << std::string(4096, '\0');
  fill_the_rest();
  restart();
  EXPECT_NE(apply({.reads = {everything}}).error, "");
  for (std::uint32_t first = 0; first + 400 < held; first += 200) {
    DiskRequest erase;
    for (std::uint32_t i = first; i < first + 200; ++i) erase.erases.push_back(row(8 * i).key);
    ASSERT_EQ(apply(erase).error, "") << first;
    ASSERT_TRUE(first < 400 || apply({.puts = {row(8 * (held + first))}}).error.empty()) << first;
  }
  const DiskResult salvaged = apply({.reads = {everything}});
  ASSERT_EQ(salvaged.error, "");
  EXPECT_THAT(salvaged.rows.at(0), testing::SizeIs(testing::AllOf(testing::Gt(190), testing::Lt(430))));
  EXPECT_EQ(apply({.puts = {row(1)}}).error, "");
}

TEST_F(FullDisk, EveryRowIsReadInOrderThoughTheRootOfTheIndexIsBad) {
  restart();
  DiskRequest fill;
  for (std::uint32_t i = 0; i < 1000; ++i) fill.puts.push_back(row(i));
  ASSERT_EQ(apply(fill).error, "");
  KeyRange last = everything;
  last.limit = 3;
  last.descending = true;
  const DiskRequest read{.reads = {everything, last}};
  const DiskResult before = apply(read);
  store.reset();
  std::fstream(folder.path / kStoreFile).seekp(3 * 4096) << std::string(4096, '\xA5');
  fill_the_rest();
  restart();
  const DiskResult after = apply(read);
  ASSERT_EQ(after.error, "");
  for (const auto field : {&Row::key, &Row::value}) {
    for (const std::size_t each : {0U, 1U})
      EXPECT_TRUE(std::ranges::equal(after.rows.at(each), before.rows.at(each), {}, field, field)) << each;
  }
  EXPECT_FALSE(after.skipped_rows);
  EXPECT_NE(apply({.puts = {row(1000)}}).error, "");
}

TEST_F(FullDisk, AnOldStoreIsReadAndFreedWhereItLies) {
  for (const std::string sample : {"killed-0.1", "killed-0.2", "stopped-0.2"}) {
    SCOPED_TRACE(sample);
    store.reset();
    for (const auto& entry : std::filesystem::directory_iterator(folder.path)) remove(entry.path());
    std::filesystem::copy(MESHTIME_SOURCE_DIR "/src/host/store/samples/" + sample, folder.path);
    const std::vector<Row> rows = StoreView(folder.path).read(everything);
    fill_the_rest();
    restart();
    const DiskResult found = apply({.reads = {everything}});
    ASSERT_EQ(found.error, "");
    EXPECT_EQ(found.rows.at(0).size(), rows.size());
    if (sample == "killed-0.1") remove(folder.path / "the rest");  // That version kept no reserve.
    ASSERT_EQ(apply({.erases = {rows.at(0).key}}).error, "");
    restart();
    EXPECT_EQ(apply({.reads = {everything}}).rows.at(0).size(), rows.size() - 1);
  }
  EXPECT_THAT(damage, testing::IsEmpty());
}

TEST_F(FullDisk, ADamagedStoreCanBeFreedUntilThereIsRoomToSalvageIt) {
  restart();
  DiskRequest fill;
  DiskRequest erase;
  for (std::uint32_t i = 0; i < 1000; ++i) fill.puts.push_back(row(8 * i));
  for (std::uint32_t i = 100; i < 1000; ++i) erase.erases.push_back(row(8 * i).key);
  fill.puts[20].value.assign(600, '#');
  ASSERT_EQ(apply(fill).error, "");
  store.reset();
  std::string bytes = folder.read(kStoreFile);
  folder.write(kStoreFile, bytes.replace(bytes.find("########") + 50, 4, "oops"));
  fill_the_rest();
  restart();
  EXPECT_NE(apply({.reads = {everything}}).error, "");
  ASSERT_EQ(apply(erase).error, "");
  EXPECT_EQ(apply({.reads = {everything}}).rows.at(0).size(), 99);
  EXPECT_THAT(damage, testing::ElementsAre(testing::HasSubstr("99 sound rows")));
}

}  // namespace
}  // namespace meshtime
