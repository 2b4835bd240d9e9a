// Lists what an archive holds, item by item, to make its manifest.
#pragma once

#include "inquiry/judge.h"

namespace meshtime::inquiry {

struct Inventory {
  std::vector<Summary> items;
  std::uint64_t timeless = 0;
  std::uint64_t without_true_time = 0;
};

/// Every entry, receipt, checkpoint and note of damage that a volume has for a device.
Inventory inventory_of(Rows& volume, DeviceId device);

/// Called from any thread, with a device's volume as it was when its items were listed.
using InventoryVisitor = std::function<void(DeviceId, Rows&, const Inventory&, const Dossier&)>;
Manifest make_manifest(const Judge& judge, std::size_t threads, const InventoryVisitor& visit);

}  // namespace meshtime::inquiry
