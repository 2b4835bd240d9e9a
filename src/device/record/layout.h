// Where logs lie on a device's disk, which is an ordered map of byte strings. See docs/formats-records.md.
#pragma once

#include <optional>

#include "common/base/disk.h"
#include "device/record/checkpoint.h"
#include "device/record/packed.h"
#include "device/record/receipt.h"

namespace meshtime {

/// The first byte of a key.
enum class Table : std::uint8_t {
  blobs = 'B',
  checkpoints = 'C',
  entries = 'E',   ///< Each entry, followed by its receipts.
  refilled = 'F',  ///< A row for each log of the device's own stamps that its disk had lost, and got back.
  index = 'I',
  keeper = 'K',
  forgetful = 'M',    ///< One row. See device/log/keys/try_finder.h.
  owner = 'O',        ///< One row: the device whose disk this is, as a `u32`.
  erased_keys = 'Q',  ///< Only version 0.4 wrote these.
  retries = 'R',
  scrubbed = 'S',         ///< One row: the place that a long check of the disk has got to.
  unsigned_trails = 'U',  ///< One row. See device/log/stamps/waiting_trails.h.
};

/// A blob is stored once for each block of this many entries, so that blocks can be freed one by one.
inline constexpr Seq kBlockEntries = 256;

Bytes table_key(Table table);
Bytes log_key(Table table, const LogId& log);
/// The start of the keys of an entry and its receipts.
Bytes place_key(const LogId& log, Seq seq);
Bytes entry_key(const LogId& log, Seq seq);
/// For a second entry that an issuer has signed for the same place.
Bytes fork_key(const LogId& log, Seq seq, const Digest& hash);
Bytes receipt_key(const Receipt& receipt);
Bytes block_key(const LogId& log, Seq seq);
Bytes blob_key(const LogId& log, Seq seq, const Tag& tag);

/// The keys that start with `prefix`, which must not be all 0xFF.
KeyRange keys_under(const Bytes& prefix, std::size_t limit);
/// The rows of the entries `first` to `end` - 1.
KeyRange place_range(const LogId& log, Seq first, Seq end, std::size_t limit);
/// The least key after `key`.
Bytes key_after(Bytes key);
/// One read for each blob of a packed entry.
std::vector<KeyRange> blob_reads(const PackedHead& head);
/// The blobs from the results of those reads. One that is missing has no bytes.
std::vector<Blob> blobs_from(const PackedHead& head, std::span<std::vector<Row>> results);

/// What a key of the table `entries` says.
struct RowPlace {
  enum class Kind : std::uint8_t { entry, fork, receipt };
  LogId log;
  Seq seq = 0;
  Kind kind = Kind::entry;
};

std::optional<RowPlace> parse_place(ByteView key);
/// The device whose log a row belongs to; absent for rows of no log.
std::optional<DeviceId> issuer_of(ByteView key);

}  // namespace meshtime
