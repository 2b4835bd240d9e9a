#include "inquiry/custody/custody.h"

#include <fmt/core.h>

#include <bit>

#include "common/base/error.h"
#include "inquiry/custody/countersignature.h"
#include "inquiry/custody/inventory.h"
#include "inquiry/custody/parted_tries.h"

namespace meshtime::inquiry {
namespace {

Finding left_out(const LogId& log, std::string detail) {
  return {.log = log, .kind = FindingKind::left_out, .detail = std::move(detail)};
}

/// Sorted, in a third of a set's memory.
class Digests {
 public:
  void add(const Digest& digest) { all_.push_back(words_of(digest)); }
  void sort() {
    std::ranges::sort(all_);
    all_.erase(std::unique(all_.begin(), all_.end()), all_.end());
  }
  [[nodiscard]] std::size_t size() const { return all_.size(); }
  [[nodiscard]] std::optional<std::size_t> find(const Digest& digest) const {
    const Words words = words_of(digest);
    const auto at = std::ranges::lower_bound(all_, words);
    return at != all_.end() && *at == words ? std::optional<std::size_t>(at - all_.begin()) : std::nullopt;
  }

 private:
  using Words = std::array<std::uint64_t, 4>;
  static Words words_of(const Digest& digest) { return std::bit_cast<Words>(digest); }

  std::vector<Words> all_;
};

/// Absent unless the excerpt's proof for the device leads to its manifest.
std::optional<ProvenItems> proven_items(const Cut& cut, Rows& volume, DeviceId device) {
  const std::vector<Row> rows = volume.view()(keys_under(device_key(kProofTable, device), 1));
  auto proven = rows.empty() ? std::nullopt : open_proof(rows[0].value);
  const auto share = cut.manifest.shares.find(device);
  if (!proven || share == cut.manifest.shares.end() || proven->root != share->second.items)
    return std::nullopt;
  return proven;
}

void check_manifest(const Archive& archive, const Manifest& manifest, ByteView countersignature,
                    const Report& report) {
  const Digest root = root_of(manifest);
  const auto fault = [&](std::string_view what) {
    report(left_out(kWholeArchive, fmt::format("root {}: {}", to_hex(root), what)));
  };
  if (!manifest.names(*archive.roster())) fault("it covers another roster than this one");
  const std::vector<Provenance> listed = archive.sources();
  const std::set<Provenance> sources(listed.begin(), listed.end());
  for (const Provenance& source : manifest.sources) {
    if (!sources.contains(source)) fault(fmt::format("its source {} is no longer listed", source.name));
  }
  try {
    if (!countersignature.empty() &&
        read_countersignature(countersignature).digest != Bytes(root.begin(), root.end()))
      fault("its countersignature is for another root");
  } catch (const NotProven& failure) {
    fault(failure.what());
  }
}

}  // namespace

const std::vector<Seal>& Custody::seals() const {
  std::call_once(read_, [&] {
    const std::vector<Provenance> sources = archive_.sources();
    retired_ = findings_on_retired(archive_);
    retired_undated_.emplace(*archive_.snapshot());
    for (const SealHead& head : heads_of_seals(archive_)) {
      if (!archive_.shows_seal(head.folder)) continue;
      const std::string memo = "whole account of " + memo_of_seal(head.folder);
      const bool is_known = catalogue_ != nullptr && catalogue_->file().recall(memo);
      auto& manifest = seals_.emplace_back(read_seal(head, !is_known)).manifest;
      if (!manifest) continue;
      if (catalogue_ != nullptr && !is_known && std::ranges::all_of(manifest->shares, [&](const auto& each) {
            return has_its_pages(seals_.back(), each.first);
          }))
        catalogue_->file().remember(memo, true);
      if (manifest->sources == sources) current_.push_back(seals_.size() - 1);
      for (auto& [device, share] : manifest->shares) {
        std::erase_if(share.pages, [&](const Page& each) { return each.seal + 1 < head.log.size(); });
        if (manifest->version > 2)
          share = {.items = share.items,
                   .timeless = share.timeless,
                   .account = share.account,
                   .pages = share.pages};
      }
    }
  });
  return seals_;
}

/// Every span that may have such an item is told that something is outstanding.
bool Custody::may_be_retired(const Summary& item) const {
  return !item.always && std::ranges::any_of(retired_, [&](const Finding& told) {
    if (item.reach.earliest > item.reach.latest)
      return !item.stamps || retired_undated_.value().may_have(item.digest);
    // A checkpoint may come long after its entries.
    return told.kind == FindingKind::awaited && item.reach.earliest <= told.when.latest &&
           (item.of_device || item.reach.latest >= told.when.earliest);
  });
}

bool Custody::covers(const StampId& id, const Digest& item) const {
  Volume volume = archive_.volume(id.log.device);
  if (const Cut* cut = archive_.cut()) {
    const auto proven = proven_items(*cut, volume, id.log.device);
    return proven && std::ranges::count(proven->ends, item, &Summary::digest) > 0;
  }
  bool held = false;
  volume.walk({id.log, id.seq, id.seq + 1},
              {.on_entry = [&](const Entry& each) { held = held || summary_of(each).digest == item; }});
  return held;
}

void Custody::check_whole(const Report& report) const {
  if (const Cut* cut = archive_.cut()) check_manifest(archive_, cut->manifest, cut->countersignature, report);
  for (const Seal& seal : seals()) {
    if (seal.manifest) {
      check_manifest(archive_, *seal.manifest, {}, report);
      if (seal.log.size() == 0)
        report(left_out(kWholeArchive, fmt::format("root {}: a seal that it extends is gone",
                                                   seal.folder.filename().string())));
      if (seal.countersignature.empty() || reply_is_intact(seal) != Intact::no) continue;
      report(left_out(kWholeArchive,
                      fmt::format("root {}: {}", seal.folder.filename().string(), kReplyIsDamaged)));
    } else {
      report(left_out(kWholeArchive,
                      fmt::format("the manifest in {} is missing or changed", seal.folder.string())));
    }
  }
}

bool Custody::bears_out(DeviceId device, const std::set<std::string>& roots) const {
  if (roots.empty()) return true;
  Volume volume = archive_.volume(device);
  const ListingRoom room(volume);
  Digests sought;
  for (const Seal& seal : seals()) {
    if (!roots.contains(seal.folder.filename())) continue;
    if (!sealed_items(seal, device, [&](const Summary& item) { sought.add(item.digest); })) return false;
  }
  sought.sort();
  std::vector<bool> found(sought.size());
  std::size_t left = sought.size();
  const auto take = [&](const Digest& digest) {
    if (const auto at = sought.find(digest); at && !found[*at]) {
      found[*at] = true;
      --left;
    }
  };
  const auto take_row = [&](const Row& row) { take(summary_of(row).digest); };
  for (const Table table : {kDamageTable, kOwnDiskTable}) volume.scan(device_key(table, device), take_row);
  std::vector<LogSpan> rest = volume.logs(device);
  for (Seq step = kBlockPlaces; left > 0 && !rest.empty(); step *= 2) {
    for (LogSpan& span : rest) {
      const LogSpan last{span.log, span.end - std::min(step, span.end), span.end};
      volume.walk(last, {[&](const Entry& each) { take(summary_of(each).digest); },
                         [&](const Receipt& each) { take(summary_of(each, {}).digest); }});
      volume.scan(KeyRange{checkpoint_keys({span.log, last.first})[0],
                           checkpoint_keys({span.log, step == kBlockPlaces ? kMaxSeq : last.end})[0]},
                  take_row);
      span.end = last.first;
    }
    std::erase_if(rest, [](const LogSpan& each) { return each.end <= each.first; });
  }
  return left == 0;
}

std::set<std::string> Custody::check_device(DeviceId device, const Report& report) const {
  if (const Cut* cut = archive_.cut()) check_proof(*cut, device, report);
  if (seals().empty()) return {};
  Volume volume = archive_.volume(device);
  const ListingRoom room(volume);
  Digests held;
  early_items_of(volume, device, [&](const Summary& item) { held.add(item.digest); });
  // The archive that was sealed may have got two signings of one checkpoint in the other order.
  volume.scan(device_key(Table::checkpoints, device), [&](const Row& row) {
    const auto checkpoint = decode_checkpoint(row.value);
    if (!checkpoint) return;
    for (const Bytes& key : checkpoint_keys(*checkpoint)) held.add(summary_of(Row{key, row.value}).digest);
  });
  held.sort();
  std::set<std::string> broken;
  bool told = false;
  for (const Seal& seal : seals()) {
    if (!seal.manifest || seal.log.size() == 0) {
      broken.insert(seal.folder.filename());
      continue;
    }
    const std::string name = seal.folder.filename();
    std::vector<Summary> gone;
    const bool is_whole = sealed_items(seal, device, [&](const Summary& item) {
      if (!held.find(item.digest) && !may_be_retired(item)) gone.push_back(item);
    });
    if ((is_whole && gone.empty()) || !broken.insert(name).second || std::exchange(told, true)) continue;
    if (is_whole) report_unwitnessing(device, seal.log, gone, report);
    report(left_out({device}, is_whole
                                  ? fmt::format("{} items that root {} covers are gone", gone.size(), name)
                                  : fmt::format("root {}: {}", name, kItemsAreDamaged)));
  }
  return broken;
}

/// A receipt has the times of its entry, which is all that a seal tells of one that is gone.
void Custody::report_unwitnessing(DeviceId device, const ItemLog& sealed, const std::vector<Summary>& gone,
                                  const Report& report) const {
  std::set<std::pair<MeshTime, MeshTime>> reaches;
  for (const Summary& item : gone) {
    if (item.stamps && item.reach.earliest <= item.reach.latest)
      reaches.emplace(item.reach.earliest, item.reach.latest);
  }
  std::set<Digest> alike;
  sealed.all_items(device, [&](const Summary& item) {
    if (item.stamps && reaches.contains({item.reach.earliest, item.reach.latest})) alike.insert(item.digest);
  });
  Runs runs(report);
  Volume volume = archive_.volume(device);
  const auto take = [&](const Entry& entry) {
    if (!alike.contains(summary_of(entry).digest)) return;
    runs.add({entry.log, entry.seq, entry.seq, std::nullopt, FindingKind::disputed,
              "a receipt that was sealed with it is gone, and may have contradicted it"});
  };
  for (const LogSpan& span : volume.logs(device)) volume.walk(span.log, {.on_entry = take});
  runs.flush();
}

void Custody::check_proof(const Cut& cut, DeviceId device, const Report& report) const {
  Volume volume = archive_.volume(device);
  std::set<Digest> held;
  early_items_of(volume, device, [&](const Summary& item) { held.insert(item.digest); });
  std::size_t gone = 0;
  if (cut.manifest.shares.contains(device) && cut.manifest.shares.at(device).items) {
    const auto proven = proven_items(cut, volume, device);
    if (!proven)
      return report(left_out({device}, "the proof that nothing of it was left out is missing or false"));
    std::set<Digest> uncovered = held;
    for (const Summary& end : proven->ends) {
      uncovered.erase(end.digest);
      if (end.needed(cut.selection, device) && !held.contains(end.digest)) ++gone;
    }
    held = std::move(uncovered);
    for (const StampId& id : parted_tries(archive_, device, cut.manifest.shares.at(device), proven->ends))
      report(left_out({device}, "another try of the event of " + to_string(id) + " is not here"));
  }
  if (gone > 0) {
    report(left_out(
        {device},
        fmt::format("{} or more entries and receipts that belong in this excerpt are not here", gone)));
  }
  if (!held.empty())
    report(left_out({device},
                    fmt::format("{} items here were not in the archive that it was cut from", held.size())));
}

std::vector<LogSpan> Custody::own_disk(Rows& volume, DeviceId device) const {
  std::vector<Row> rows;
  volume.scan(device_key(kOwnDiskTable, device), [&](const Row& row) { rows.push_back(row); });
  for (const std::size_t each : rows.empty() || seals().empty() ? std::vector<std::size_t>() : current_) {
    if (!sealed_items(seals_[each], device)) continue;
    std::set<Digest> uncovered;
    for (const Row& row : rows) uncovered.insert(summary_of(row).digest);
    seals_[each].log.all_items(device, [&](const Summary& item) { uncovered.erase(item.digest); });
    std::erase_if(rows, [&](const Row& row) { return uncovered.contains(summary_of(row).digest); });
  }
  std::vector<LogSpan> spans;
  std::ranges::transform(rows, std::back_inserter(spans), own_disk_span);
  return spans;
}

std::set<DeviceId> Custody::devices() const {
  std::set<DeviceId> devices;
  const auto add = [&](const Manifest& manifest) {
    for (const auto& [device, share] : manifest.shares) devices.insert(device);
  };
  if (const Cut* cut = archive_.cut()) add(cut->manifest);
  for (const Seal& seal : seals()) {
    if (seal.manifest) add(*seal.manifest);
  }
  devices.erase(kWholeArchive.device);
  return devices;
}

}  // namespace meshtime::inquiry
