// What an archive stores: items, in packs that each need no other. See docs/formats-archive.md.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "device/record/layout.h"

namespace meshtime::archive {

/// A row of one log. Every key starts with a table and a log, which together are its shelf.
struct Item {
  Bytes key;
  Bytes value;
  std::vector<SharedBytes> blobs;  ///< An entry's terms and evidence.
};
using Items = std::vector<Item>;

inline constexpr std::size_t kShelfBytes = 14;
inline constexpr std::size_t kMostKeyBytes = 128;
/// Its rows say that the archive once had a log up to some place.
inline constexpr Table kHadTable{'H'};

Item item_of(const Entry& entry);
Item item_of(const Receipt& receipt);
Item item_of(const Checkpoint& checkpoint);
/// `here`: this archive lost them, and not one that it was collected from.
Item had_item(const LogId& log, Seq end, bool here);
/// Absent unless it holds an entry for the place that its key names.
std::optional<Entry> entry_of(const Item& item);

LogId log_in(ByteView key);
/// The number that follows the shelf, in a table other than that of entries.
std::uint64_t number_in(ByteView key);
bool share_a_shelf(ByteView key, ByteView other);

/// Sorts items that are given oldest first, and drops repeats. Anything signed that differs from an older
/// item under its key gets a key of its own, so no way of putting files together can hide a fork.
void settle(Items& items);

/// Smaller packs are quicker to read a record from, and a bad page costs less.
struct PackSize {
  std::size_t bytes = 8 << 10;
  std::size_t entries = SIZE_MAX;
};
/// How many of these sorted items make the next pack.
std::size_t pack_length(std::span<const Item> items, PackSize most = {});
Bytes encode_pack(std::span<const Item> items);
/// Takes untrusted bytes. Absent unless they are items of one shelf, in order, and no more than `most`.
std::optional<Items> decode_pack(ByteView bytes, std::size_t most = SIZE_MAX);

Bytes compress(ByteView bytes);
/// Takes untrusted bytes. Empty if they are malformed, or stand for more than any pack.
Bytes decompress(ByteView bytes);

}  // namespace meshtime::archive
