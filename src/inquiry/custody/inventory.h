// Lists what an archive holds, item by item, to make its manifest.
#pragma once

#include "inquiry/custody/item_log.h"
#include "inquiry/judge/judge.h"

namespace meshtime::inquiry {

/// Every entry, receipt, checkpoint and note of damage that a volume has for a device, as manifests before
/// version 3 summed them up. Their digests are the same in every version.
void early_items_of(Rows& volume, DeviceId device, const ItemVisitor& visit);

/// One device's share of a manifest.
struct Inventory {
  const ItemLog& sealed;
  NewItems unsealed;
  /// Only if the archive may still be as an earlier release sealed it.
  std::optional<NewItems> early_items;
};

/// An archive as it is now.
struct Stocktake {
  Manifest manifest;
  std::map<DeviceId, std::optional<Summary>> early_roots;  ///< Of `Inventory::early_items`.

  /// Whether a seal's manifest covers the same roster, sources and items, whatever was found about them.
  [[nodiscard]] bool is_covered_by(const Manifest& sealed) const;
};

/// Called from any thread, for each device that has any item.
using InventoryVisitor = std::function<void(DeviceId, Rows&, const Inventory&, const Dossier&)>;
/// The manifest extends the archive's longest line of seals that it still bears out. Of a large archive it
/// reads only what is new since then. If there is a `put`, the rows of unsealed items go there, from any
/// thread, and are not kept.
Stocktake take_stock(const Judge& judge, std::size_t threads, const InventoryVisitor& visit,
                     const std::function<void(const Row&)>& put = nullptr);
/// Tells the catalogue that this seal, just made, covers all that the judge saw.
void note_sealed(const Judge& judge, const std::filesystem::path& seal);

/// Held while all of a device's items are in memory. It waits until others leave room for them.
class ListingRoom {
 public:
  explicit ListingRoom(Volume& volume);
  ~ListingRoom();
  ListingRoom(const ListingRoom&) = delete;
  ListingRoom& operator=(const ListingRoom&) = delete;

 private:
  std::uint64_t bytes_;
};

/// What was retired before any seal covered it must be listed once it is back.
void note_moved(const Archive& archive, const Catalogue& catalogue, const Changes& changes);

}  // namespace meshtime::inquiry
