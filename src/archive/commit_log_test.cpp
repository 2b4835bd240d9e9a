#include "archive/commit_log.h"

#include <gmock/gmock.h>

#include <fstream>

#include "archive/store.h"
#include "archive/test_items.h"
#include "host/os/test_folder.h"

namespace meshtime::archive {
namespace {

/// Cuts it, or writes zeros, noise or another of its own stretches over a part.
void bend(Bytes& bytes, Random& random) {
  const auto below = [&](std::size_t end) {
    return static_cast<std::size_t>(random.below(static_cast<std::int64_t>(end)));
  };
  const Bytes was = bytes;
  const std::size_t how = below(4);
  // Parcels often begin a page.
  const std::size_t at = below(2) == 0 ? below(was.size()) : below(was.size()) / 4096 * 4096 + below(32);
  const std::size_t from = below(was.size());
  if (how == 0) return bytes.resize(at + 1);
  for (std::size_t each = at, end = at + (std::size_t{1} << below(15)); each < std::min(end, was.size());
       ++each)
    bytes[each] =
        how == 1 ? was[(from + each) % was.size()] : static_cast<std::uint8_t>(how == 2 ? 0 : below(256));
}

TEST(CommitLog, ABentFileGivesOnlyParcelsThatWereWrittenAndOwnsUpToAnyGap) {
  const TestFolder folder;
  const std::filesystem::path path = OpenFile::create(folder.path, 0);
  Random random(1);
  CommitLog written(path);
  ASSERT_TRUE(written.catch_up(true));
  for (int left = 5; left > 0; --left) {
    Items items = drawn_items(random, 2000);
    settle(items);
    written.append(items, false);
  }
  const Bytes whole = RawFile(path).read(0, RawFile(path).size());
  for (std::uint64_t turn = 0; turn < seeds_wanted(500); ++turn) {
    Bytes bytes = whole;
    for (auto left = 1 + random.below(3); left > 0; --left) bend(bytes, random);
    std::filesystem::remove(path);  // To write over it would wait for the disk.
    std::ofstream(path, std::ios::binary) << as_text(bytes);
    CommitLog read(path);
    ASSERT_TRUE(read.catch_up(false));
    std::uint64_t count = 0;
    for (const auto& parcel : read.between(0, UINT64_MAX)) {
      ASSERT_TRUE(parcel->first == count || (parcel->first > count && read.condition().damaged)) << turn;
      ASSERT_EQ(parcel->stored(), written.between(parcel->first, parcel->end).at(0)->stored()) << turn;
      count = parcel->end;
    }
    if (bytes.size() == whole.size() && count < written.condition().end) {
      ASSERT_TRUE(read.condition().damaged) << turn;
    }
  }
}

TEST(CommitLog, AWholeCommitThatHasLostItsMarkerIsStreamedOnceItsWriterIsGone) {
  const TestFolder folder;
  const std::filesystem::path path = OpenFile::create(folder.path, 0);
  Random random(1);
  CommitLog written(path);
  ASSERT_TRUE(written.catch_up(true));
  Items items = drawn_items(random, 2000);
  settle(items);
  written.append(items, false);
  std::filesystem::resize_file(path, RawFile(path).size() - sizeof(CommitLog::Marker));
  for (const bool has_a_writer : {true, false}) {
    const Descriptor lock = has_a_writer ? lock_within(folder.path / kAddingLock, {}) : Descriptor();
    CommitLog read(path);
    ASSERT_TRUE(read.catch_up(false));
    EXPECT_EQ(read.condition().durable_end, has_a_writer ? 0 : items.size());
  }
}

// It leaves the very bytes that the next test's power cut does.
TEST(CommitLog, AnEndedCommitWhoseWritesTheDiskDroppedIsDamage) {
  const TestFolder folder;
  const std::filesystem::path path = OpenFile::create(folder.path, 0);
  const std::uint64_t before = RawFile(path).size();
  Random random(1);
  CommitLog written(path);
  ASSERT_TRUE(written.catch_up(true));
  Items items = drawn_items(random, 2000);
  settle(items);
  written.append({items.front()}, false);
  ASSERT_EQ(RawFile(path).size(), before + 4096);
  std::filesystem::resize_file(path, before);
  std::filesystem::resize_file(path, before + 4096);
  CommitLog read(path);
  ASSERT_TRUE(read.catch_up(false));
  EXPECT_TRUE(read.condition().damaged) << "a confirmed commit is lost in silence";
}

TEST(CommitLog, DISABLED_APowerCutThatLeavesAMarkersLengthIsNoDamage) {
  const TestFolder folder;
  const std::filesystem::path path = OpenFile::create(folder.path, 0);
  // Of a longer commit, the file has grown by one page, and none of its bytes has reached the disk.
  std::filesystem::resize_file(path, RawFile(path).size() + 4096);
  CommitLog read(path);
  ASSERT_TRUE(read.catch_up(false));
  EXPECT_FALSE(read.condition().damaged) << "a commit that never ended is called damage";
}

}  // namespace
}  // namespace meshtime::archive
