#include "inquiry/custody.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "inquiry/countersignature.h"
#include "inquiry/inventory.h"

namespace meshtime::inquiry {
namespace {

Finding left_out(const LogId& log, std::string detail) {
  return {.log = log, .kind = FindingKind::left_out, .detail = std::move(detail)};
}

std::optional<Summary> items_in(const std::optional<Manifest>& manifest, DeviceId device) {
  if (!manifest || !manifest->shares.contains(device)) return std::nullopt;
  return manifest->shares.at(device).items;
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
    const std::vector<Row> rows = volume.view()(keys_under(device_key(kProofTable, device), 1));
    const auto proven = rows.empty() ? std::nullopt : open_proof(rows[0].value);
    if (!proven || proven->root != cut.manifest.shares.at(device).items)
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
