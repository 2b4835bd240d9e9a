#include "inquiry/custody/inventory.h"

#include <atomic>
#include <condition_variable>
#include <deque>

#include "device/record/tries.h"
#include "device/roster/signed_roster.h"
#include "host/os/workers.h"
#include "inquiry/intake/readings.h"
#include "inquiry/judge/lost_flags.h"
#include "inquiry/order.h"
#include "inquiry/timeline/try_book.h"

namespace meshtime::inquiry {
namespace {

constexpr Interval<MeshTime> kNoTime = Summary{}.reach;

/// In bytes of the disk. Lists of those items take about as much memory.
constexpr std::uint64_t kListingRoom = 512U << 20U;
std::mutex room_mutex;
std::condition_variable room_freed;
std::uint64_t room_taken = 0;
thread_local std::uint64_t own_room = 0;

/// Sums up one device's items, with what depends on its other items.
class Lister {
 public:
  Lister(const Judge& judge, DeviceId device, Rows& volume)
      : device_(device), volume_(volume), astray_(judge.flags().is_astray()) {
    for_possible_tries(judge, device, [&](const Entry& entry) {
      for (const KeyedStamp& each : keyed_stamps(entry)) {
        Interval<MeshTime>& all = tries_.try_emplace(each.event, kNoTime).first->second;
        all = all.hull(inquiry::reach_of(entry.stamps[each.id.index].answer).value_or(kNoTime));
        places_of_.emplace(each.event, each.id);
      }
    });
  }

  [[nodiscard]] std::uint64_t undated() const { return undated_; }

  void list_all(const ItemVisitor& visit) {
    archive::Places places;
    for (const LogId& log : logs_named(volume_, device_)) places[log] = {0, kMaxSeq + 1};
    list(places, visit);
  }

  /// With the earlier tries of their events, whose times they widen.
  void list_new(const archive::Places& news, const ItemVisitor& visit) {
    archive::Places places = news;
    const auto take = [&](const Entry& entry) {
      for (const KeyedStamp& each : keyed_stamps(entry)) {
        for (auto [other, end] = places_of_.equal_range(each.event); other != end; ++other)
          places[other->second.log].add({other->second.seq, other->second.seq + 1});
      }
    };
    for (const auto& [log, its] : tries_.empty() ? archive::Places() : news)
      volume_.walk(log, its, {.on_entry = take});
    if (!places.empty()) list(places, visit);
  }

  /// Each excerpt that reaches into this time must show the finding.
  Interval<MeshTime> reach_of(const Finding& finding) {
    if (is_loss(finding.kind) || is_blind_spot(finding.kind)) return hidden_by(finding);
    // A stamp whose time is in doubt may belong in any span.
    if (finding.log == kWholeArchive || casts_doubt(finding.kind)) return kAllTime;
    return reach_of({finding.log, finding.first, finding.last + 1}, kNoTime);
  }

 private:
  [[nodiscard]] Summary widened(const Entry& entry) const {
    Summary summary = undigested_summary_of(entry);
    for (const KeyedStamp& each : tries_.empty() ? std::vector<KeyedStamp>() : keyed_stamps(entry)) {
      if (tries_.contains(each.event)) summary.reach = summary.reach.hull(tries_.at(each.event));
    }
    return summary;
  }

  [[nodiscard]] std::uint64_t undated_in(const Entry& entry) const {
    return static_cast<std::uint64_t>(std::ranges::count_if(
        entry.stamps, [&](const Stamp& each) { return !is_dated(each.answer, astray_); }));
  }

  /// Widens `reach` to when the stamps or trails there may be selected. Notes may put an undated stamp
  /// anywhere.
  Interval<MeshTime> reach_of(const LogSpan& span, Interval<MeshTime> reach) {
    RangeSet unread(span.first, span.end);
    const auto& listed = listed_[span.log];
    for (auto each = std::ranges::lower_bound(listed, span.first, {}, &Listed::first);
         each != listed.end() && each->first < span.end; ++each) {
      reach = reach.hull(each->second);
      unread.remove({each->first, each->first + 1});
    }
    volume_.walk(span.log, unread, {.on_entry = [&](const Entry& entry) {
                   reach = reach.hull(undated_in(entry) > 0 ? kAllTime : widened(entry).reach);
                 }});
    return reach;
  }

  void list_entries(const LogId& log, const RangeSet& places, const ItemVisitor& visit) {
    std::optional<Seq> place;
    Summary there;
    const auto take_entry = [&](const Entry& entry) {
      Summary item = widened(entry);
      item.digest = summary_of(entry).digest;
      if (std::exchange(place, entry.seq) != entry.seq) there = item;
      undated_ += undated_in(entry);
      listed_[log].emplace_back(entry.seq, undated_in(entry) > 0 ? kAllTime : item.reach);
      visit(item);
    };
    const auto take_receipt = [&](const Receipt& receipt) {
      visit(summary_of(receipt, place == receipt.seq ? there : Summary{}));
    };
    volume_.walk(log, places, {.on_entry = take_entry, .on_receipt = take_receipt});
  }

  /// A checkpoint goes with the entries that it is the first to cover.
  void list_checkpoints(const LogId& log, const RangeSet& places, const ItemVisitor& visit) {
    if (places.empty()) return;
    KeyRange range = keys_under(log_key(Table::checkpoints, log), 1);
    const Bytes first = checkpoint_keys({log, places.first()})[0];
    if (const auto before = volume_.view()({range.from, first, 1, true}); !before.empty())
      range.from = before[0].key;
    LogSpan covered{log};
    volume_.scan(range, [&](const Row& row) {
      const auto checkpoint = decode_checkpoint(row.value);
      if (checkpoint && checkpoint->size != covered.end) covered = {log, covered.end, checkpoint->size};
      if (covered.first < covered.end && (places & RangeSet(covered.first, covered.end)).empty()) return;
      Summary item = summary_of(row);
      item.of_device = checkpoint.has_value();
      if (checkpoint) item.reach = reach_of(covered, kNoTime);
      visit(item);
    });
  }

  void list(const archive::Places& places, const ItemVisitor& visit) {
    for (const auto& [log, its] : places) list_entries(log, its, visit);
    for (const auto& [log, its] : places) list_checkpoints(log, its, visit);
    for (const Table table : {kDamageTable, kOwnDiskTable})
      volume_.scan(device_key(table, device_), [&](const Row& row) { visit(summary_of(row)); });
  }

  DeviceId device_;
  Rows& volume_;
  bool astray_;
  /// From the first to the last try of each retry key. They are one event, so an excerpt with one has them
  /// all.
  std::map<EventName, Interval<MeshTime>> tries_;
  std::multimap<EventName, StampId> places_of_;
  using Listed = std::pair<Seq, Interval<MeshTime>>;
  std::map<LogId, std::vector<Listed>> listed_;  ///< The reach of each entry so far.
  std::uint64_t undated_ = 0;
};

/// Visits those that no seal lists, or lists for too few excerpts.
void list_unsealed(Lister& lister, const ItemLog& log, DeviceId device, bool has_retired,
                   const ItemVisitor& visit) {
  std::deque<Summary> sealed;  // A vector would need half as much again, while it grows.
  log.all_items(device, [&](const Summary& item) { sealed.push_back(item); });
  std::ranges::sort(sealed, {}, &Summary::digest);
  lister.list_all([&](const Summary& item) {
    for (auto each = std::ranges::lower_bound(sealed, item.digest, {}, &Summary::digest);
         each != sealed.end() && each->digest == item.digest; ++each) {
      Summary as_wide = item;
      as_wide.reach = item.reach.hull(each->reach);
      // A receipt's entry may be retired, and so may the checkpoint before this one.
      as_wide.stamps = item.stamps || each->stamps;
      if (as_wide == *each || (has_retired && item.of_device)) return;
    }
    visit(item);
  });
}

std::vector<Finding> discreetly(std::vector<Finding> findings) {
  for (Finding& finding : findings) {
    if (!finding.discreet.empty()) finding.detail = finding.discreet;
  }
  return findings;
}

/// Keeps the pages of accounts in the catalogue, if there is one.
class Accounts {
 public:
  Accounts(const Catalogue* catalogue, const Manifest& manifest)
      : catalogue_(catalogue), secret_(manifest.secret()) {}

  /// Safe from any thread.
  void give(DeviceId device, Manifest::Share& share, const Manifest::ReachOf& reach_of) {
    KnownPages before;
    if (catalogue_ != nullptr) catalogue_->file().recall(memo_of(device), before);
    KnownPages after = before;
    give_account(device, share, reach_of, secret_, after);
    const std::lock_guard lock(mutex_);
    if (catalogue_ != nullptr && after != before) changed_[device] = std::move(after);
  }

  void save() const {
    if (changed_.empty()) return;
    catalogue_->file().run("BEGIN IMMEDIATE");
    for (const auto& [device, pages] : changed_) catalogue_->file().remember(memo_of(device), pages);
    catalogue_->file().run("COMMIT");
  }

 private:
  static std::string memo_of(DeviceId device) { return "pages " + std::to_string(device); }

  const Catalogue* catalogue_;
  std::optional<Digest> secret_;
  std::mutex mutex_;
  std::map<DeviceId, KnownPages> changed_;
};

std::string memo_of_cover(const std::filesystem::path& seal) {
  return "covered by " + seal.filename().string();
}

/// Where anything has arrived since the seal was found to cover all. Absent if that is not known.
std::optional<archive::Places> news_since(const Judge& judge, const std::optional<SealHead>& seal) {
  archive::Cursor cursor;
  if (judge.catalogue() == nullptr || !seal ||
      !judge.catalogue()->file().recall(memo_of_cover(seal->folder), cursor))
    return std::nullopt;
  const archive::SnapshotPtr shown = judge.archive().snapshot();
  return shown->touched_by({cursor.count, shown->count()}, shown->retired().end() > cursor.count);
}

std::optional<SealHead> seal_to_extend(const Judge& judge, std::size_t threads) {
  std::vector<SealHead> heads = heads_of_seals(judge.archive());
  std::erase_if(heads, [](const SealHead& each) { return each.version < 3 || each.log.size() == 0; });
  std::set<std::string> broken = heads.empty() ? std::set<std::string>() : judge.broken_seals(threads);
  std::optional<SealHead> longest;
  for (SealHead& head : heads) {
    if (head.extends && broken.contains(to_hex(head.extends->root))) broken.insert(head.folder.filename());
    if (!broken.contains(head.folder.filename())) longest = std::move(head);
  }
  return longest;
}

}  // namespace

void early_items_of(Rows& volume, DeviceId device, const ItemVisitor& visit) {
  for (const LogSpan& span : volume.logs(device)) {
    std::optional<Seq> place;
    Summary there;
    const auto take_entry = [&](const Entry& entry) {
      const Summary item = summary_of(entry);
      if (std::exchange(place, entry.seq) != entry.seq) there = item;
      visit(item);
    };
    const auto take_receipt = [&](const Receipt& receipt) {
      visit(summary_of(receipt, place == receipt.seq ? there : Summary{}));
    };
    volume.walk(span.log, {.on_entry = take_entry, .on_receipt = take_receipt});
  }
  for (const Table table : {Table::checkpoints, kDamageTable, kOwnDiskTable})
    volume.scan(device_key(table, device), [&](const Row& row) { visit(summary_of(row)); });
}

bool Stocktake::is_covered_by(const Manifest& sealed) const {
  std::map<DeviceId, Summary> theirs;
  std::map<DeviceId, Summary> ours;
  for (const auto& [device, share] : sealed.shares) {
    if (share.items) theirs[device] = *share.items;
  }
  for (const auto& [device, early] : early_roots) {
    if (const auto& root = sealed.version < 3 ? early : manifest.shares.at(device).items)
      ours[device] = *root;
  }
  return sealed.roster == manifest.roster && sealed.source_list == manifest.source_list && ours == theirs;
}

void note_sealed(const Judge& judge, const std::filesystem::path& seal) {
  if (const Catalogue* catalogue = judge.catalogue()) {
    catalogue->file().remember(memo_of_cover(seal), judge.archive().snapshot()->cursor());
    catalogue->file().remember(memo_of_seal(seal), true);
  }
}

ListingRoom::ListingRoom(Volume& volume) : bytes_(own_room > 0 ? 0 : std::min(volume.bytes(), kListingRoom)) {
  std::unique_lock lock(room_mutex);
  room_freed.wait(lock, [&] { return room_taken + bytes_ <= kListingRoom; });
  room_taken += bytes_;
  own_room += bytes_;
}

ListingRoom::~ListingRoom() {
  const std::lock_guard lock(room_mutex);
  room_taken -= bytes_;
  own_room -= bytes_;
  room_freed.notify_all();
}

void note_moved(const Archive& archive, const Catalogue& catalogue, const Changes& changes) {
  if (changes.retired.empty() && changes.attached_counts.empty()) return;
  MemoFile& file = catalogue.file();
  RangeSet unsealed;
  file.recall("retired unsealed", unsealed);
  std::uint64_t covered = 0;
  for (const SealHead& seal : heads_of_seals(archive)) {
    if (!(unsealed & changes.attached_counts).empty()) file.forget(memo_of_cover(seal.folder));
    if (archive::Cursor cursor; file.recall(memo_of_cover(seal.folder), cursor))
      covered = std::max(covered, cursor.count);
  }
  for (const auto& segment : changes.retired) {
    if (segment->name().end > covered) unsealed.add({segment->name().first, segment->name().end});
  }
  file.remember("retired unsealed", unsealed - changes.attached_counts);
}

Stocktake take_stock(const Judge& judge, std::size_t threads, const InventoryVisitor& visit,
                     const std::function<void(const Row&)>& put) {
  const Archive& archive = judge.archive();
  Stocktake stock{{archive.roster()->version(), sha256(roster_bytes(*archive.roster())), archive.sources()}};
  Manifest& manifest = stock.manifest;
  manifest.astray = judge.flags().is_astray();
  const std::optional<SealHead> base = seal_to_extend(judge, threads);
  const ItemLog sealed = base ? base->log : ItemLog();
  const std::optional<archive::Places> news = news_since(judge, base);
  std::map<DeviceId, std::uint64_t> undated =
      news ? judge.catalogue()->undated(manifest.astray) : decltype(undated)();
  const bool wants_early = std::ranges::any_of(heads_of_seals(archive), [&](const SealHead& each) {
    return each.version < 3 && each.may_cover(manifest);
  });
  const std::vector<DeviceId> devices = judge.devices();
  for (const DeviceId device : devices) {
    manifest.shares[device].timeless = undated[device];
    stock.early_roots[device];
  }
  Accounts accounts(judge.catalogue(), manifest);
  std::atomic<bool> has_grown = false;
  run_jobs(threads, devices.size(), [&](std::size_t job) {
    const DeviceId device = devices[job];
    Volume volume = archive.volume(device);
    std::optional<ListingRoom> room;
    if (!news && (base || wants_early || !put)) room.emplace(volume);
    Lister lister(judge, device, volume);
    Manifest::Share& share = manifest.shares.at(device);
    const auto list = [&](const ItemVisitor& take) {
      if (archive::Places its; news && judge.former_numbers().akin_to(device).size() == 1) {
        add_places(its, *news, device);
        return lister.list_new(its, take);
      }
      list_unsealed(lister, sealed, device, !archive.snapshot()->retired().empty(), take);
      share.timeless = lister.undated();
    };
    const NewItems::Put put_row = [&](std::size_t row, std::span<const Summary> items) {
      put(ItemLog::row_for(device, row, items));
    };
    Inventory inventory{sealed, NewItems(list, put ? put_row : nullptr)};
    if (!inventory.unsealed.roots().empty()) has_grown = true;
    const Dossier dossier = judge.dossier(device);
    share.items = sealed.root(device, inventory.unsealed);
    share.findings = discreetly(dossier.findings());
    share.stretches = dossier.counters().all();
    share.tries = TryBook(judge, device).with_undated(device);
    accounts.give(device, share, [&](const Finding& finding) { return lister.reach_of(finding); });
    if (!share.items) return;
    if (wants_early) {
      const auto list_early = [&](const ItemVisitor& take) { early_items_of(volume, device, take); };
      stock.early_roots.at(device) = root_of(inventory.early_items.emplace(list_early).roots());
    }
    visit(device, volume, inventory, dossier);
  });
  Manifest::Share general{.findings = discreetly(findings_on_sources(archive, judge.flags().stamping()))};
  std::ranges::move(judge.on_files(), std::back_inserter(general.findings));
  std::ranges::move(LostFlags(judge).for_excerpts(), std::back_inserter(general.findings));
  accounts.give(kWholeArchive.device, general, hidden_by);
  accounts.save();
  if (general.account) manifest.shares[kWholeArchive.device] = std::move(general);
  if (!base) return stock;
  if (!has_grown && !news) note_sealed(judge, base->folder);
  // An archive that has not changed has the manifest of its last seal.
  manifest.extends = base->extends;
  if (root_of(manifest) != base->root) manifest.extends = {base->root, sealed.size()};
  return stock;
}

}  // namespace meshtime::inquiry
