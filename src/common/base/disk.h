// The disk as a device sees it: an ordered map of byte strings, behind requests that finish later and in
// order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.h"

namespace meshtime {

struct Row {
  Bytes key;
  Bytes value;
};

/// Keys in [from, to), in byte order.
struct KeyRange {
  Bytes from;
  Bytes to;
  std::size_t limit = 1;
  bool descending = false;
};

/// Erases and puts apply together or not at all, and are durable when the result arrives. Reads follow them.
struct DiskRequest {
  std::uint64_t token = 0;
  std::vector<Bytes> erases;
  std::vector<Row> puts;
  std::vector<KeyRange> reads;
  /// The disk's rows already say what follows from so many of its `losses`. Until then it tells of them at
  /// every start.
  std::uint32_t losses_noted = 0;
  /// Its reads leave out the rows of a bad page that cannot be mended yet, where they would otherwise fail.
  bool reads_round_damage = false;
};

inline bool writes(const DiskRequest& request) { return !request.puts.empty() || !request.erases.empty(); }

/// About how much of a store's file a row takes, and no less in a large store: its key is kept twice, in
/// pages that are not quite full.
inline std::size_t stored_size(std::size_t key_bytes, std::size_t value_bytes) {
  constexpr std::size_t kPage = 4096;
  const std::size_t cell = key_bytes + value_bytes + 20;
  const std::size_t slack =
      cell < kPage / 2 ? cell / 16 + cell * cell / (kPage - cell) : kPage / 2 + cell / 16;
  return cell + slack + 2 * (key_bytes + 10);
}

struct DiskResult {
  std::uint64_t token = 0;
  std::string error;                   ///< Empty on success.
  std::vector<std::vector<Row>> rows;  ///< One list for each of the reads.
  /// How often the disk has lost rows that it cannot name since it was opened, as when it is salvaged. Every
  /// result carries the count, a loss that its own request met included.
  std::uint32_t losses = 0;
  /// These reads left out a row that is damaged, so they do not prove any row absent. With an error: its
  /// cause is damage to one part of the disk, which cannot be mended yet.
  bool skipped_rows = false;
  /// How much more the disk could take, if that is known. Space that erasing has freed counts.
  std::optional<std::uint64_t> free_bytes;
};

}  // namespace meshtime
