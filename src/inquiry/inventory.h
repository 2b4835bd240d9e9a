// Lists what an archive holds, item by item, to make its manifest.
#pragma once

#include "device/record/tries.h"
#include "inquiry/judge.h"

namespace meshtime::inquiry {

struct Inventory {
  std::vector<Summary> items;
  /// The same for manifests before version 3, under which an excerpt need hold only stamps and accusations.
  std::vector<Summary> early_items;
  /// When the stamps or trails at each place may be selected. Notes may put an undated stamp anywhere.
  std::map<std::pair<LogId, Seq>, Interval<MeshTime>> reaches;
  std::uint64_t timeless = 0;

  [[nodiscard]] const std::vector<Summary>& under(const Manifest& manifest) const {
    return manifest.version < 3 ? early_items : items;
  }
  /// Each excerpt that reaches into this time must show the finding.
  [[nodiscard]] Interval<MeshTime> reach_of(const Finding& finding) const;
};

/// From the first to the last try of each retry key. They are one event, so an excerpt with one has them all.
using TrySpans = std::map<EventName, Interval<MeshTime>>;

/// Every entry, receipt, checkpoint and note of damage that a volume has for a device. For `astray`, see
/// `FlagBook::is_astray`; the items do not depend on it, nor their digests on `tries`.
Inventory inventory_of(Rows& volume, DeviceId device, bool astray = false, const TrySpans& tries = {});

/// An archive as it is now.
struct Stocktake {
  Manifest manifest;
  std::map<DeviceId, std::optional<Summary>> early_roots;  ///< Of `Inventory::early_items`.

  /// Whether a seal's manifest covers the same roster, sources and items, whatever was found about them.
  [[nodiscard]] bool is_covered_by(const Manifest& sealed) const;
};

/// Called from any thread, with a device's volume as it was when its items were listed.
using InventoryVisitor = std::function<void(DeviceId, Rows&, const Inventory&, const Dossier&)>;
Stocktake take_stock(const Judge& judge, std::size_t threads, const InventoryVisitor& visit);

}  // namespace meshtime::inquiry
