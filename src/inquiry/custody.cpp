#include "inquiry/custody.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "inquiry/countersignature.h"
#include "inquiry/inventory.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

Finding left_out(const LogId& log, std::string detail) {
  return {.log = log, .kind = FindingKind::left_out, .detail = std::move(detail)};
}

std::optional<Summary> items_in(const std::optional<Manifest>& manifest, DeviceId device) {
  if (!manifest || !manifest->shares.contains(device)) return std::nullopt;
  return manifest->shares.at(device).items;
}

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

bool revoked_since(const Manifest& manifest, const Roster& newest, DeviceId device) {
  const auto revoked_in = [&](const Roster& roster) {
    return roster.entry(device).value_or(RosterEntry{}).revoked;
  };
  return revoked_in(newest) && manifest.names(newest) &&
         !revoked_in(*newest.at_version(manifest.roster_version));
}

}  // namespace

Custody::Custody(const Archive& archive) : archive_(archive), seals_(seals_of(archive)) {
  for (std::size_t each = 0; each < seals_.size(); ++each) {
    const auto& manifest = seals_[each].manifest;
    if (!manifest) continue;
    for (const auto& [device, share] : manifest->shares) {
      if (!share.items || !revoked_since(*manifest, *archive.roster(), device)) continue;
      for (const Summary& item :
           sealed_items(seals_[each], device, *share.items).value_or(std::vector<Summary>()))
        spared_[device].emplace(item.digest, each);
    }
  }
}

bool Custody::counted_when_sealed(const Receipt& receipt) const {
  const Roster& newest = *archive_.roster();
  return std::ranges::any_of(seals_, [&](const Seal& seal) {
    const auto root = items_in(seal.manifest, receipt.log.device);
    if (!root || !seal.manifest || !seal.manifest->names(newest) ||
        judge_receipt(receipt, *newest.at_version(seal.manifest->roster_version)) != "")
      return false;
    const auto items = sealed_items(seal, receipt.log.device, *root);
    return items && std::ranges::count(*items, summary_of(receipt, {}).digest, &Summary::digest) > 0;
  });
}

bool Custody::covers(const StampId& id, const Digest& item) const {
  StoredRows volume = archive_.volume(id.log.device);
  if (const Cut* cut = archive_.cut()) {
    const auto proven = proven_items(*cut, volume, id.log.device);
    return proven && std::ranges::count(proven->ends, item, &Summary::digest) > 0;
  }
  bool held = false;
  volume.walk({id.log, id.seq, id.seq + 1},
              {.on_entry = [&](const Entry& each) { held = held || summary_of(each).digest == item; }});
  return held;
}

bool Custody::predates_revocation(const Entry& entry) const {
  const DeviceId device = entry.log.device;
  const Cut* cut = archive_.cut();
  if (cut == nullptr)
    return spared_.contains(device) && spared_.at(device).contains(summary_of(entry).digest);
  bool held = false;
  archive_.volume(device).walk({entry.log, entry.seq, entry.seq + 1}, {.on_entry = [&](const Entry& each) {
                                 held = held || encode_payload(each) == encode_payload(entry);
                               }});
  if (!held || !cut->manifest.shares.contains(device)) return false;
  // An excerpt has no earlier seals, but its manifest says what they covered.
  return revoked_since(cut->manifest, *archive_.roster(), device) ||
         std::ranges::any_of(cut->manifest.shares.at(device).findings, [&](const Finding& each) {
           return each.kind == FindingKind::key && each.log == entry.log && each.first <= entry.seq &&
                  entry.seq <= each.last;
         });
}

void Custody::report_spared(DeviceId device, const Report& report) const {
  if (!spared_.contains(device)) return;
  Runs runs(report);
  StoredRows volume = archive_.volume(device);
  const auto take = [&](const Entry& entry) {
    const auto item = spared_.at(device).find(summary_of(entry).digest);
    if (item == spared_.at(device).end()) return;
    runs.add({entry.log, entry.seq, entry.seq, std::nullopt, FindingKind::key,
              fmt::format("root {} covered it before its issuer was revoked",
                          seals_[item->second].folder.filename().string())});
  };
  for (const LogSpan& span : volume.logs(device)) {
    if (span.log.stream == Stream::stamps) volume.walk(span.log, {.on_entry = take});
  }
  runs.flush();
}

void Custody::check_whole(const Report& report) const {
  if (const Cut* cut = archive_.cut()) check_manifest(archive_, cut->manifest, cut->countersignature, report);
  for (const Seal& seal : seals_) {
    if (seal.manifest) {
      check_manifest(archive_, *seal.manifest, seal.countersignature, report);
    } else {
      report(left_out(kWholeArchive,
                      fmt::format("the manifest in {} is missing or changed", seal.folder.string())));
    }
  }
}

void Custody::check_device(DeviceId device, const Report& report) const {
  if (const Cut* cut = archive_.cut()) return check_proof(*cut, device, report);
  if (seals_.empty()) return;
  report_spared(device, report);
  std::set<Digest> held;
  StoredRows volume = archive_.volume(device);
  for (const Summary& item : inventory_of(volume, device).items) held.insert(item.digest);
  for (const Seal& seal : seals_) {
    const auto root = items_in(seal.manifest, device);
    if (!root) continue;
    const std::string name = seal.folder.filename();
    const auto items = sealed_items(seal, device, *root);
    if (!items) return report(left_out({device}, fmt::format("root {}: its list of items is damaged", name)));
    const auto gone = std::count_if(items->begin(), items->end(),
                                    [&](const Summary& item) { return !held.contains(item.digest); });
    if (gone > 0)
      return report(left_out({device}, fmt::format("{} items that root {} covers are gone", gone, name)));
  }
}

void Custody::check_proof(const Cut& cut, DeviceId device, const Report& report) const {
  StoredRows volume = archive_.volume(device);
  std::set<Digest> held;
  for (const Summary& item : inventory_of(volume, device).items) held.insert(item.digest);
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

std::set<DeviceId> Custody::devices() const {
  std::set<DeviceId> devices;
  const auto add = [&](const Manifest& manifest) {
    for (const auto& [device, share] : manifest.shares) devices.insert(device);
  };
  if (const Cut* cut = archive_.cut()) add(cut->manifest);
  for (const Seal& seal : seals_) {
    if (seal.manifest) add(*seal.manifest);
  }
  return devices;
}

}  // namespace meshtime::inquiry
