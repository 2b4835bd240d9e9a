// Drawn histories of adding, tidying, rot, mending and restoring. MESHTIME_SEEDS asks for more of them.
#include "archive/upkeep.h"

#include <gmock/gmock.h>

#include "archive/proof.h"
#include "archive/test_items.h"
#include "host/os/test_folder.h"
#include "host/store/page_sums.h"
#include "host/store/raw_file.h"
#include "host/store/salvage.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

/// Each parcel that is as it was written, wherever it lies.
void add_parcels_in(const fs::path& file, Keys& keys) {
  const Bytes bytes = RawFile(file).read(0, RawFile(file).size());
  const Digest name = sha256(bytes_of(file.filename().string()));
  for (std::size_t at = 0; (at = as_text(bytes).find(as_text(name).substr(0, 8), at)) != std::string::npos;
       ++at) {
    Reader in(ByteView(bytes).subspan(at + 8));
    const auto length = in.word<std::uint32_t>();
    const ByteView stored = in.raw(8 + std::size_t{length});
    const ByteView sum = in.raw(8);
    if (!in.ok() || !as_text(sha256(ByteView(bytes).subspan(at, 20 + length))).starts_with(as_text(sum)))
      continue;
    for (const Item& item : decode_pack(stored.subspan(17)).value_or(Items())) {
      if (parse_place(item.key)) keys.insert(to_hex(item.key));
    }
  }
}

/// The entries that any file of the folder can still give, whatever the lists say.
Keys on_the_disk(const fs::path& folder) {
  Keys keys;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if (file.extension() == OpenFile::kEnding) add_parcels_in(file, keys);
    if (file.extension() != kDataEnding) continue;
    salvage(file, [&](const Row& row) {
      const auto pack = decode_pack(row.key < arrivals_key(0) ? decompress(row.value) : Bytes());
      for (const Item& item : pack.value_or(Items())) {
        if (parse_place(item.key)) keys.insert(to_hex(item.key));
      }
      return true;
    });
  }
  return keys;
}

struct Follower {
  Cursor cursor;
  Keys had;

  /// As the manual says, it starts again if its cursor is refused.
  void follow(const fs::path& folder) {
    const SnapshotPtr now = Store(folder, {}).snapshot();
    if (!now->knows(cursor)) cursor = {};
    for (auto some = now->arrivals_after(cursor); !some.empty(); some = now->arrivals_after(cursor)) {
      for (const Arrival& each : some) {
        if (Volume(now, each.log().device).entry_of(each)) had.insert(to_hex(each.key));
      }
      cursor = some.back().cursor;
    }
  }
};

class History {
 public:
  explicit History(std::uint64_t seed) : random_(seed) { begin_again(); }

  void step() {
    const std::int64_t choice = random_.below(12);
    SCOPED_TRACE(choice);
    if (choice < 5) add();
    if (choice == 5) back_up();
    if (choice == 6) begin_again();
    if (choice == 7 && fs::exists(backup_)) restore();
    if (choice == 8 || choice == 9) rot();
    const Keys before = on_the_disk(path_);
    expect_true_proof(before);
    if (choice >= 10 || choice < 2) tidy();
    if (choice >= 7 && choice <= 9) mend();
    ASSERT_TRUE(std::ranges::includes(on_the_disk(path_), before)) << "a last copy was deleted";
    Follower fresh;
    for (Follower* each : {&fresh, &follower_}) {
      each->follow(path_);
      ASSERT_TRUE(std::ranges::includes(each->had, before))
          << (each == &fresh ? "a reader" : "a follower") << " lacks some";
    }
  }

 private:
  void begin_again() {
    fs::remove_all(path_);
    Store::create(path_);
    store_.emplace(path_, Store::Options{.open_bytes = 30'000});
  }
  Upkeep upkeep() { return {store_.value(), {std::chrono::hours(random_.below(2))}}; }

  void add() { store_.value().add(drawn_items(random_, 500)); }
  void tidy() {
    store_.value().turn_over();
    upkeep().close();
    upkeep().merge();
  }
  void back_up() {
    fs::remove_all(backup_);
    fs::copy(path_, backup_);
  }
  void restore() {
    if (random_.below(3) == 0) fs::remove_all(path_);
    fs::copy(backup_, path_, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  }

  /// The file keeps its date.
  void rot() {
    std::set<fs::path> files(fs::directory_iterator(path_), {});
    std::erase_if(files, [](const fs::path& each) {
      return !SegmentName::parse(each.stem()) && each.extension() != OpenFile::kEnding;
    });
    const fs::path file = *std::next(files.begin(), random_.below(std::ssize(files)));
    const auto date = fs::last_write_time(file);
    std::string bytes = folder_.read(file);
    const auto page = static_cast<std::size_t>(random_.below(std::ssize(bytes))) / kPageBytes;
    folder_.write(file, bytes.replace(page * kPageBytes, kPageBytes, kPageBytes, 0));
    fs::last_write_time(file, date);
  }

  /// As a gateway does, or as `segments mend`.
  void mend() {
    if (random_.below(2) == 0) {
      if (!store_.value().reread_open()) upkeep().close();
      for (const SnapshotPtr now = store_.value().snapshot(); const auto& segment : now->segments)
        upkeep().scrub(*segment);
    }
    store_.emplace(path_, Store::Options{.open_bytes = 30'000});
    for (const SnapshotPtr now = store_.value().snapshot(); const auto& segment : now->segments)
      segment->check();
    upkeep().mend();
  }

  void expect_true_proof(const Keys& there) {
    const Places all{{{0, 7}, {0, 500}}, {{1, 7}, {0, 500}}};
    const Places proven = proven_among(upkeep(), all);
    const Keys now = on_the_disk(path_);
    EXPECT_TRUE(std::ranges::includes(now, there));
    for (const auto& [log, places] : proven) {
      for (Seq seq = places.first(); seq < places.end(); ++seq)
        ASSERT_TRUE(!places.contains(seq) || now.contains(to_hex(entry_key(log, seq)))) << "a false proof";
    }
  }

  Random random_;
  TestFolder folder_;
  fs::path path_ = folder_.path / "segments";
  fs::path backup_ = folder_.path / "backup";
  std::optional<Store> store_;
  Follower follower_;
};

TEST(ArchiveUpkeep, NoLastCopyIsDeletedAndEveryFollowerGetsAll) {
  for (std::uint64_t seed = 1; seed <= seeds_wanted(12) && !HasFailure(); ++seed) {
    History history(seed);
    for (int step = 0; step < 40 && !HasFailure(); ++step) {
      SCOPED_TRACE("seed " + std::to_string(seed) + ", step " + std::to_string(step));
      EXPECT_NO_THROW(history.step());
    }
  }
}

}  // namespace
}  // namespace meshtime::archive
