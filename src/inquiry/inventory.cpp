#include "inquiry/inventory.h"

#include "device/roster/signed_roster.h"
#include "host/os/workers.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {

Inventory inventory_of(Rows& volume, DeviceId device) {
  Inventory found;
  for (const LogSpan& span : volume.logs(device)) {
    std::optional<Seq> place;
    Summary entry_there;
    const auto take_entry = [&](const Entry& entry) {
      found.items.push_back(summary_of(entry));
      if (std::exchange(place, entry.seq) != entry.seq) entry_there = found.items.back();
      for (const Stamp& stamp : entry.stamps) {
        found.timeless += is_dated(stamp.answer, false) ? 0U : 1U;
        found.without_true_time += is_dated(stamp.answer, true) ? 0U : 1U;
      }
    };
    const auto take_receipt = [&](const Receipt& receipt) {
      found.items.push_back(summary_of(receipt, place == receipt.seq ? entry_there : Summary{}));
    };
    volume.walk(span.log, {.on_entry = take_entry, .on_receipt = take_receipt});
  }
  for (const Table table : {Table::checkpoints, kDamageTable, kOwnDiskTable}) {
    volume.scan(device_key(table, device), [&](const Row& row) { found.items.push_back(summary_of(row)); });
  }
  return found;
}

Manifest make_manifest(const Judge& judge, std::size_t threads, const InventoryVisitor& visit) {
  const Archive& archive = judge.archive();
  Manifest manifest{archive.roster()->version(), sha256(roster_bytes(*archive.roster())), archive.sources()};
  manifest.astray = judge.flags().is_astray();
  const std::vector<DeviceId> devices = judge.devices();
  for (const DeviceId device : devices) manifest.shares[device];
  run_jobs(threads, devices.size(), [&](std::size_t job) {
    StoredRows volume = archive.volume(devices[job]);
    const Inventory inventory = inventory_of(volume, devices[job]);
    Manifest::Share& share = manifest.shares.at(devices[job]);
    const Dossier dossier = judge.dossier(devices[job]);
    share.findings = dossier.findings();
    share.stretches = dossier.counters().all();
    share.unheeded = judge.flags().unheeded(devices[job], volume);
    if (inventory.items.empty()) return;
    share.items = root_of(inventory.items);
    share.timeless = manifest.astray ? inventory.without_true_time : inventory.timeless;
    visit(devices[job], volume, inventory, dossier);
  });
  return manifest;
}

}  // namespace meshtime::inquiry
