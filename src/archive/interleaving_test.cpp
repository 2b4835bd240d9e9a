// A writer, a follower, a slow copier, full disks and power cuts, drawn at each read, write and sync.
// MESHTIME_SEEDS asks for more histories.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "archive/commit_log.h"
#include "archive/test_items.h"
#include "archive/upkeep.h"
#include "host/os/test_folder.h"
#include "host/store/page_sums.h"
#include "host/store/raw_file.h"
#include "host/store/test_hooks.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;
using Order = std::vector<std::string>;

Bytes bytes_in(const fs::path& file) { return RawFile(file).read(0, RawFile(file).size()); }

void put(const fs::path& file, const Bytes& bytes, std::ios::openmode how = std::ios::trunc) {
  std::ofstream(file, std::ios::binary | how) << as_text(bytes);
}

/// What a folder would have after a power cut: all that was synced, and any pages of the rest.
class Platter {
 public:
  explicit Platter(fs::path folder) : folder_(std::move(folder)) {
    names_ = listing();
    for (const auto& [name, inode] : names_) files_[inode].synced = bytes_in(folder_ / name);
  }

  void note_sync(const DiskCall& call) {
    const fs::path file = "/proc/self/fd/" + std::to_string(call.fd);
    if (call.file() == folder_) names_ = listing();
    if (call.file().parent_path() == folder_) files_[hold(file)].synced = bytes_in(file);
  }

  /// True if it leaves a length that only a marker should give, with pages lost. See
  /// tests/bugs/open/V900.toml.
  bool cut(Random& random, const fs::path& image) {
    bool mimics_rot = false;
    fs::create_directory(image);
    for (const auto& [name, inode] : random.below(2) == 0 ? names_ : listing()) {
      const File& file = files_[inode];
      const Bytes now = bytes_in("/proc/self/fd/" + std::to_string(file.held.get()));
      Bytes left = file.synced;
      const auto unsynced = std::max<std::int64_t>(std::ssize(now) - std::ssize(left), 0);
      const auto kept = std::array{std::int64_t{0}, unsynced, random.below(unsynced + 1) / 512 * 512};
      left.resize(left.size() + static_cast<std::size_t>(kept.at(static_cast<std::size_t>(random.below(3)))));
      const bool keeps_all = random.below(2) == 0;
      for (std::size_t at = 0; at < std::min(left.size(), now.size()); at += kPageBytes) {
        if (!keeps_all && random.below(2) == 0) continue;
        const auto page =
            ByteView(now).subspan(at, std::min({kPageBytes, left.size() - at, now.size() - at}));
        std::ranges::copy(page, std::span(left).subspan(at).begin());
      }
      put(image / name, left);
      const std::size_t grown = left.size() - file.synced.size();
      mimics_rot = mimics_rot || (name.ends_with(OpenFile::kEnding) && grown > 0 && grown % kPageBytes == 0 &&
                                  left.size() % kPageBytes == sizeof(CommitLog::Marker) &&
                                  left.size() < now.size() && !keeps_all);
    }
    return mimics_rot;
  }

 private:
  struct File {
    Descriptor held;  ///< So that no other gets its inode.
    Bytes synced;
  };

  std::uint64_t hold(const fs::path& file) {
    const std::uint64_t inode = FileMark::of(file).inode;
    if (!files_[inode].held) files_[inode].held = Descriptor(open(file.c_str(), O_RDONLY | O_CLOEXEC));
    return inode;
  }
  std::map<std::string, std::uint64_t> listing() {
    std::map<std::string, std::uint64_t> names;
    for (const fs::path& file : fs::directory_iterator(folder_)) names[file.filename()] = hold(file);
    return names;
  }

  fs::path folder_;
  std::map<std::string, std::uint64_t> names_;
  std::map<std::uint64_t, File> files_;
};

struct Tally {
  int cuts = 0;
  int copies = 0;
  int looks = 0;
  int commits_under_a_reader = 0;
  int failures = 0;
};

class History {
 public:
  History(std::uint64_t seed, Tally& tally) : random_(seed), tally_(tally) {}

  void run(int steps) {
    const DiskHook hook([this](const DiskCall& call) { return at(call); });
    for (; steps > 0 && !testing::Test::HasFailure(); --steps) {
      if (random_.below(3) > 0) {
        write();
        continue;
      }
      is_reading_ = true;
      follow();
      is_reading_ = false;
    }
  }

  void finish() {
    follow();
    writer_.add({});
    follow();
    EXPECT_EQ(followed_, expect_whole(path_, confirmed_, followed_));
  }

 private:
  static fs::path made(fs::path path) {
    Store::create(path);
    return path;
  }

  void write() {
    is_full_ = false;
    try {
      if (const std::int64_t choice = random_.below(8); choice < 5) {
        const Items items = drawn_items(random_, 2000);
        writer_.add(items);
        for (const Item& item : items) confirmed_.insert(to_hex(item.key));
      } else {
        if (choice > 5) writer_.turn_over();
        Upkeep upkeep(writer_, {std::chrono::hours(copier_ ? 1 : 0)});
        upkeep.close();
        upkeep.merge();
      }
    } catch (const std::runtime_error& error) {
      EXPECT_TRUE(is_full_) << error.what();
      ++tally_.failures;
    }
    is_full_ = false;
  }

  /// Whoever is at work is held up here, and the others go on.
  ssize_t at(const DiskCall& call) {
    if (is_reading_) {
      if (random_.below(6) > 0 || call.file().extension() != OpenFile::kEnding) return call.run();
      write();
      platter_ = Platter(path_);  // Its syncs were not seen from in here.
      ++tally_.commits_under_a_reader;
      return call.run();
    }
    if (call.kind == DiskCall::Kind::read) return call.run();
    const std::int64_t rarity = call.file().extension() == OpenFile::kEnding ? 3 : 24;
    if (random_.below(rarity) == 0) follow();
    if (random_.below(rarity) == 0) copy_on();
    if (random_.below(2 * rarity) == 0) cut();
    is_full_ = is_full_ || random_.below(8 * rarity) == 0;
    if (is_full_ && call.kind == DiskCall::Kind::write) {
      std::ignore = DiskCall{call.kind, call.fd,
                             call.data.first(call.data.size() / 2 / kPageBytes * kPageBytes), call.offset}
                        .run();
      return DiskCall::fail(ENOSPC);
    }
    if (call.kind == DiskCall::Kind::sync) platter_.note_sync(call);
    return call.run();
  }

  static void read_on(const Snapshot& now, Cursor& cursor, Order& order, Keys& keys) {
    for (auto some = now.arrivals_after(cursor); !some.empty(); some = now.arrivals_after(cursor)) {
      for (const Arrival& each : some) {
        ASSERT_EQ(each.cursor.count, cursor.count + 1) << "it would tell of a loss";
        order.push_back(to_string(cursor = each.cursor) + to_hex(each.key));
        ASSERT_TRUE(keys.insert(to_hex(each.key)).second) << "an item came twice";
      }
    }
  }

  void follow() {
    const Keys before = confirmed_;
    const SnapshotPtr now = reader_.snapshot();
    ASSERT_THAT(now->losses(), testing::IsEmpty());
    ASSERT_TRUE(now->knows(cursor_));
    read_on(*now, cursor_, followed_, had_);
    ASSERT_TRUE(std::ranges::includes(had_, before)) << "a follower lacks what was confirmed";
    ++tally_.looks;
  }

  /// Both as it is found, and once a writer has taken it up.
  static Order expect_whole(const fs::path& image, const Keys& confirmed, const Order& seen,
                            bool mimics_rot = false) {
    Store later(image,
                {.on_loss = [&](const std::string& what, const auto&) { EXPECT_TRUE(mimics_rot) << what; }});
    Order order;
    for (const bool is_taken_up : {false, true}) {
      if (is_taken_up) later.add({});
      const SnapshotPtr now = later.snapshot();
      EXPECT_TRUE(mimics_rot || now->losses().empty()) << now->losses()[0];
      Cursor cursor;
      Keys keys;
      read_on(*now, cursor, order = {}, keys);
      EXPECT_TRUE(std::ranges::includes(keys, confirmed)) << "it lacks what was confirmed";
      EXPECT_TRUE(std::ranges::includes(entries_in(now), keys)) << "it lacks what has arrived";
      EXPECT_TRUE(!is_taken_up || std::ranges::mismatch(seen, order).in1 == seen.end())
          << "it has taken back what a follower had";
    }
    return order;
  }

  void cut() {
    SCOPED_TRACE("after a power cut");
    const fs::path image = folder_.path / "image";
    fs::remove_all(image);
    const bool mimics_rot = platter_.cut(random_, image);
    expect_whole(image, confirmed_, followed_, mimics_rot);
    ++tally_.cuts;
  }

  /// It lists the folder once, and reads each file from its start to the length that it had when opened.
  void copy_on() {
    const fs::path copy = folder_.path / "copy";
    if (!copier_) {
      fs::remove_all(copy);
      fs::create_directory(copy);
      copier_ = {{fs::directory_iterator(path_), {}}, confirmed_, followed_};
      std::erase_if(copier_->files, [](const fs::path& each) {
        return each.extension() != OpenFile::kEnding && !SegmentName::parse(each.stem());
      });
    }
    while (!copier_->files.empty()) {
      const fs::path file = *copier_->files.begin();
      // It would say that a file has vanished, and be run again.
      if (!copier_->open && !fs::exists(file)) return copier_.reset();
      if (!copier_->open) copier_->open = std::make_shared<RawFile>(file);
      const std::uint64_t at = FileMark::of(copy / file.filename()).size;
      const std::uint64_t rest = std::min(copier_->open->size(), std::max(FileMark::of(file).size, at)) - at;
      const bool is_slow = file.extension() == OpenFile::kEnding;
      const auto count = is_slow ? std::min<std::uint64_t>(rest, 2 * kPageBytes) : rest;
      if (!fs::exists(file)) return copier_.reset();
      put(copy / file.filename(), copier_->open->read(at, count), std::ios::app);
      if (count < rest) return;
      copier_->files.erase(file);
      copier_->open = nullptr;
    }
    SCOPED_TRACE("in a slow copy");
    expect_whole(copy, copier_->confirmed, copier_->seen);
    copier_.reset();
    ++tally_.copies;
  }

  struct Copier {
    std::set<fs::path> files;
    Keys confirmed;
    Order seen;
    std::shared_ptr<RawFile> open;
  };

  Random random_;
  Tally& tally_;
  TestFolder folder_;
  fs::path path_ = made(fs::canonical(folder_.path) / "segments");
  Platter platter_{path_};
  Store writer_{path_, {.open_bytes = 30'000}};
  Store reader_{path_, {}};
  std::optional<Copier> copier_;
  Keys confirmed_;
  Cursor cursor_;
  Order followed_;
  Keys had_;
  bool is_reading_ = false;
  bool is_full_ = false;
};

TEST(ArchiveInterleaving, EveryReaderCopyAndCutHasAllThatWasConfirmedInOneOrder) {
  Tally tally;
  for (std::uint64_t seed = 1; seed <= seeds_wanted(12) && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    History history(seed, tally);
    history.run(seed % 4 == 0 ? 120 : 30);
    history.finish();
  }
  std::cout << "It judged " << tally.cuts << " cuts, " << tally.copies << " copies, " << tally.looks
            << " looks, " << tally.commits_under_a_reader << " writes under a reader and " << tally.failures
            << " full disks.\n";
  EXPECT_GE(std::min({tally.cuts, tally.copies, tally.looks, tally.commits_under_a_reader, tally.failures}),
            10);
}

}  // namespace
}  // namespace meshtime::archive
