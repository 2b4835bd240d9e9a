// The store against a model in memory, with a fault at every step.
#include "archive/store.h"

#include <gmock/gmock.h>

#include <thread>

#include "archive/holdings.h"
#include "archive/upkeep.h"
#include "archive/volume.h"
#include "common/base/memory_rows.h"
#include "common/base/random.h"
#include "device/record/test_entries.h"
#include "host/os/test_folder.h"
#include "host/store/test_hooks.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

constexpr DeviceId kDevices = 3;
const KeyRange kEverything{.to = {0xFF}, .limit = 1'000'000};

/// With a digest and evidence that do not compress.
Entry entry_at(DeviceId device, Seq seq, std::uint64_t version = 0) {
  Random random(seq * 1000 + device * 10 + version);
  Bytes evidence(300);
  for (std::uint8_t& byte : evidence) byte = static_cast<std::uint8_t>(random.below(256));
  return {.log = {device, 7},
          .seq = seq,
          .parts = {std::make_shared<const Bytes>(evidence)},
          .stamps = {{sha256(evidence), {.boot = 7}, {0}}}};
}

MemoryRows rows_in(const SnapshotPtr& snapshot) {
  MemoryRows rows;
  for (const DeviceId device : snapshot->devices()) {
    for (const Item& item : Volume(snapshot, device).items(kEverything))
      rows[memory_key(item.key)] = item.value;
  }
  return rows;
}

std::vector<std::string> arrivals_in(const Snapshot& snapshot, Cursor& cursor) {
  std::vector<std::string> all;
  for (auto some = snapshot.arrivals_after(cursor); !some.empty(); some = snapshot.arrivals_after(cursor)) {
    for (const Arrival& each : some) all.push_back(to_string(cursor = each.cursor) + to_hex(each.key));
  }
  return all;
}

std::vector<std::string> arrivals_in(const Snapshot& snapshot) {
  Cursor start;
  return arrivals_in(snapshot, start);
}

void tidy(Store& store, std::chrono::seconds grace = {}) {
  Upkeep upkeep(store, {grace});
  upkeep.close();
  upkeep.merge();
}

class ArchiveStore : public testing::Test {
 protected:
  ArchiveStore() { Store::create(path); }

  /// A few entries, late and repeated ones among them.
  void add_some(std::int64_t places = 400) {
    Items items;
    for (auto left = 1 + random.below(30); left > 0; --left)
      items.push_back(item_of(
          entry_at(static_cast<DeviceId>(random.below(kDevices)), static_cast<Seq>(random.below(places)))));
    store.add(items);
    for (const Item& item : items) confirmed[memory_key(item.key)] = item.value;
  }
  void close_some(int segments) {
    for (; segments > 0; --segments) {
      add_some();
      store.turn_over();
      tidy(store);
    }
  }
  /// A reader finds all that was confirmed, in the order that it was seen in, and a writer goes on from
  /// there.
  void expect_whole(const fs::path& image, const std::vector<std::string>& seen) const {
    Store later(image, {.on_loss = [](const std::string& what, const auto&) { ADD_FAILURE() << what; }});
    for (int pass = 0; pass < 2; ++pass) {
      const SnapshotPtr now = later.snapshot();
      ASSERT_TRUE(std::ranges::includes(rows_in(now), confirmed, {}, &MemoryRows::value_type::first,
                                        &MemoryRows::value_type::first));
      ASSERT_THAT(now->losses(), testing::IsEmpty());
      const std::vector<std::string> order = arrivals_in(*now);
      ASSERT_TRUE(pass == 0 || std::ranges::mismatch(seen, order).in1 == seen.end());
      ASSERT_TRUE(pass == 0 || order.size() == rows_in(now).size());
      later.add({item_of(entry_at(0, 999))});
      Upkeep(later, {}).close();
    }
  }
  [[nodiscard]] fs::path copy() const {
    fs::remove_all(folder.path / "image");
    fs::copy(path, folder.path / "image", fs::copy_options::recursive);
    return folder.path / "image";
  }

  TestFolder folder;
  fs::path path = folder.path / "segments";
  std::vector<std::string> losses;
  Store store{path, {.open_bytes = 40'000, .on_loss = [this](const std::string& what, const auto&) {
                       losses.push_back(what);
                     }}};
  Random random{1};
  MemoryRows confirmed;
};

TEST_F(ArchiveStore, ReadsAsOneMapAndKeepsItsOrderThroughClosingAndMerging) {
  std::vector<std::string> followed;
  Cursor cursor;
  Store reader(path, {});
  const std::string edition = reader.snapshot()->edition();
  for (int step = 0; step < 150; ++step) {
    add_some(2000);
    const SnapshotPtr before = reader.snapshot();
    tidy(store);
    std::ranges::move(arrivals_in(*reader.snapshot(), cursor), std::back_inserter(followed));
    const LogId log{static_cast<DeviceId>(random.below(kDevices)), 7};
    const auto first = static_cast<Seq>(random.below(2000));
    KeyRange range = place_range(log, first, first + static_cast<Seq>(random.below(1500)),
                                 1 + static_cast<std::size_t>(random.below(200)));
    range.descending = step % 2 == 0;
    const auto is_same = [](const Row& a, const Row& b) { return a.key == b.key && a.value == b.value; };
    for (const SnapshotPtr& each : {before, reader.snapshot()})
      ASSERT_TRUE(
          std::ranges::equal(Volume(each, log.device).view()(range), read_range(confirmed, range), is_same));
  }
  const SnapshotPtr last = Store(path, {}).snapshot();
  EXPECT_EQ(rows_in(last), confirmed);
  EXPECT_EQ(followed.size(), confirmed.size());
  EXPECT_EQ(arrivals_in(*last), followed);
  EXPECT_EQ(last->edition(), edition);
  EXPECT_GT(last->segments.at(0)->cover().replaces.size(), 1U) << "none were merged";
}

TEST_F(ArchiveStore, ADiskThatIsSparedHasEachItemMergedOnceAndFilesAreClosedMeanwhile) {
  Upkeep quiet(store, {.spares_disk = true});
  for (Seq seq = 0; seq < 128; ++seq) {
    quiet.merge();
    ASSERT_EQ(store.snapshot()->segments.size(), seq);
    store.add({item_of(entry_at(0, seq))});
    store.turn_over();
    quiet.close();
  }
  const auto step = [&, is_first = true]() mutable {
    if (!std::exchange(is_first, false)) return;
    add_some();
    store.turn_over();
    std::this_thread::sleep_for(std::chrono::seconds(1));
  };
  Upkeep(store, {.spares_disk = true, .step = step}).merge();
  EXPECT_EQ(store.snapshot()->segments.size(), 2U);
  EXPECT_EQ(store.snapshot()->opens.size(), 1U);
}

TEST_F(ArchiveStore, NoneOfTheFilesThatPiledUpIsLeftBehindAMergedOne) {
  for (Seq seq = 0; seq <= 20; ++seq) {
    store.add({item_of(entry_at(0, seq))});
    store.turn_over();
    Upkeep(store, {}).close();
  }
  tidy(store);
  EXPECT_EQ(store.snapshot()->segments.at(0)->name().end, 16U);
}

TEST_F(ArchiveStore, HoldingsAreExactInAnyOrderOfArrivalAndNeedNoOldPack) {
  const LogId log{0, 7};
  ArchiveTally model;
  Holdings running;
  Seq end = 0;
  for (int step = 0; step < 100; ++step) {
    Items items;
    // Some entries and receipts come late, a few very late, and some never.
    const auto place = [&] {
      return end - std::min(end, static_cast<Seq>(random.below(random.below(9) == 0 ? 300 : 9)));
    };
    for (end += 3; items.size() < 4;) {
      const Seq seq = place();
      items.push_back(item_of(entry_at(0, seq)));
      model.add_entry(seq);
    }
    while (items.size() < 14) {
      Receipt receipt{.log = log, .seq = place(), .holder = static_cast<DeviceId>(random.below(3))};
      if (random.below(4) > 0) receipt.reading.age = kSecond;
      items.push_back(item_of(receipt));
      model.add_receipt(receipt);
    }
    store.add(items);
    if (step % 2 == 0) store.turn_over();
    step == 80 ? tidy(store) : Upkeep(store, {}).close();
    Holdings fresh;
    for (Holdings* each : {&running, &fresh}) {
      each->follow(store.snapshot());
      ASSERT_EQ(each->holding(log).held, model.holding(log).held);
      ASSERT_EQ(each->holding(log).thin, model.holding(log).thin);
    }
    if (step != 78) continue;
    Store restarted(path, {});
    fresh = {};
    fresh.follow(restarted.snapshot());
    ASSERT_GT(restarted.snapshot()->outlined, 0U);
    const DiskHook watching([&](const DiskCall& call) {
      EXPECT_NE(call.file().extension(), kDataEnding);
      return call.run();
    });
    EXPECT_FALSE(fresh.holding(log).thin.any().empty());
    EXPECT_EQ(Volume(restarted.snapshot(), 0).logs().at(0).first, 0U);
  }
}

TEST_F(ArchiveStore, AFollowerBesideTwoWritersGetsEachItemOnce) {
  constexpr Seq kEach = 150;
  const auto write = [&](DeviceId device) {
    Store own(path, {.open_bytes = 4000});
    for (Seq seq = 0; seq < kEach; ++seq) {
      own.add({item_of(entry_at(device, seq)), item_of(entry_at(2, seq))});
      tidy(own);
    }
  };
  std::vector<std::string> followed;
  {
    const std::jthread first(write, 0);
    const std::jthread second(write, 1);
    for (Cursor cursor; cursor.count < 3 * kEach;) {
      const SnapshotPtr now = store.snapshot();
      ASSERT_THAT(now->losses(), testing::IsEmpty());
      std::ranges::move(arrivals_in(*now, cursor), std::back_inserter(followed));
    }
  }
  EXPECT_EQ(followed.size(), 3 * kEach);
  EXPECT_EQ(followed, arrivals_in(*Store(path, {}).snapshot()));
}

TEST_F(ArchiveStore, AKillOrATornWriteAtAnyStepOfAddingClosingOrMergingCostsNothing) {
  close_some(15);
  add_some();
  const std::vector<std::string> seen = arrivals_in(*store.snapshot());
  int calls = 0;
  const DiskHook killing([&](const DiskCall& call) {
    const bool is_commit =
        call.kind == DiskCall::Kind::write && call.file().string().find(".open") != std::string::npos;
    if (call.kind != DiskCall::Kind::sync && !is_commit) return call.run();
    const fs::path image = copy();
    if (is_commit && ++calls % 3 != 0) {
      std::string bytes = folder.read(image / call.file().filename());
      bytes.resize(std::max(bytes.size(), static_cast<std::size_t>(call.offset) + call.data.size()));
      std::fill_n(bytes.begin() + call.offset, call.data.size() / 2, 'x');
      folder.write(image / call.file().filename(), bytes);
    }
    expect_whole(image, seen);
    return call.run();
  });
  // A commit has only two writes.
  for (int commits = 5; commits > 0; --commits) add_some();
  close_some(1);
  EXPECT_GT(calls, 10);
}

TEST_F(ArchiveStore, ADiskThatFillsAtAnyWriteCostsNothing) {
  for (int sound = 0; sound < 120; sound += 3) {
    try {
      int left = sound;
      const DiskHook full([&](const DiskCall& call) {
        return call.kind != DiskCall::Kind::read && left-- <= 0 ? DiskCall::fail(ENOSPC) : call.run();
      });
      close_some(2);
    } catch (const std::runtime_error&) {
      close_some(1);
    }
  }
  expect_whole(path, {});
  EXPECT_THAT(losses, testing::IsEmpty());
}

TEST_F(ArchiveStore, ASlowCopyOfTheFolderHasAllThatWasThereWhenItBegan) {
  close_some(14);
  add_some();
  const MemoryRows began = confirmed;
  const std::vector<std::string> seen = arrivals_in(*store.snapshot());
  fs::create_directory(folder.path / "backup");
  for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(path), {})) {
    add_some();
    store.turn_over();
    tidy(store, std::chrono::hours(1));
    fs::copy(file, folder.path / "backup");
  }
  confirmed = began;
  expect_whole(folder.path / "backup", seen);
}

TEST_F(ArchiveStore, AnyFileThatIsLostOrRotsIsNamedAndMendedAndFilledAgain) {
  close_some(2);
  add_some();
  for (const fs::path& file : fs::directory_iterator(path)) {
    for (std::size_t page = 0; page * 4096 <= fs::file_size(file) && !file.string().ends_with("journal");
         ++page) {
      SCOPED_TRACE(file.string() + std::to_string(page));
      const fs::path spoilt = copy() / file.filename();
      folder.write(spoilt, folder.read(spoilt).replace(page * 4096, 4096, 4096, 'x'));
      if (page * 4096 == fs::file_size(file)) fs::remove(spoilt);
      Store later(spoilt.parent_path(), {});
      const SnapshotPtr found = later.snapshot();
      for (const auto& segment : found->segments) segment->check();
      const MemoryRows left = rows_in(found);
      ASSERT_TRUE(left == confirmed || Upkeep::needs_mending(*found));
      ASSERT_TRUE(left == confirmed || file.extension() != kListEnding);
      Upkeep(later, {}).mend();
      ASSERT_FALSE(Upkeep::needs_mending(*later.snapshot()));
      Items all;
      for (DeviceId device = 0; device < kDevices; ++device)
        std::ranges::move(Volume(store.snapshot(), device).items(kEverything), std::back_inserter(all));
      ASSERT_EQ(later.add(all).size(), confirmed.size() - left.size());
    }
  }
}

TEST_F(ArchiveStore, ARestoredOneKnowsNoLaterCursorAndBothHistoriesCanBeMixedWithNoForkHidden) {
  close_some(1);
  Store restored(copy(), {});
  for (const auto& [each, version] : {std::pair(&store, 1U), {&restored, 2U}}) {
    each->add({item_of(entry_at(0, 500, version))});
    each->turn_over();
    tidy(*each);
  }
  EXPECT_THROW(std::ignore = restored.snapshot()->arrivals_after(store.snapshot()->cursor()), UnknownCursor);
  fs::copy(restored.folder(), path, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  for (int pass = 0; pass < 2; ++pass) {
    int entries = 0;
    Volume(store.snapshot(), 0).walk({{0, 7}, 500, 501}, {.on_entry = [&](const Entry&) { ++entries; }});
    EXPECT_EQ(entries, 2);
    Upkeep(store, {}).mend();
  }
  EXPECT_FALSE(Upkeep::needs_mending(*store.snapshot()));
}

}  // namespace
}  // namespace meshtime::archive
