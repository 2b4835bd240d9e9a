// What is known of one log on this disk without reading it, and its row in the index.
#pragma once

#include "device/log/range_set.h"
#include "device/net/context.h"
#include "device/record/layout.h"

namespace meshtime {

/// What another device last said that it has of a log.
struct Copy {
  enum class Kind : std::uint8_t { near, far, archive, collector };

  DeviceId device = 0;
  Kind kind = Kind::near;
  RangeSet held;
  net::Path way;  ///< To a far holder, which is its last device.
};

inline constexpr std::size_t kMaxCopies = 32;
inline constexpr std::size_t kMaxNotices = 16;

/// The places that at least one of these copies of a kind has, and those that two have.
RangeSet held_once(std::span<const Copy> copies, Copy::Kind kind);
RangeSet held_twice(std::span<const Copy> copies, Copy::Kind kind);
/// The places that two gateways have, or a collector.
RangeSet safely_archived(std::span<const Copy> copies);

/// Nothing here lets an entry be erased.
struct LogState {
  std::uint64_t order = 0;  ///< Greater for logs written to later.
  Seq end = 0;              ///< One more than the highest place stored.
  std::uint64_t bytes = 0;  ///< Of the store's file.
  Seq checkpoint = 0;       ///< The size of the checkpoint that is kept.
  RangeSet stored;          ///< Whole on this disk.
  RangeSet lost;            ///< Should be, and are not.
  RangeSet erased;          ///< On an archive's word.
  RangeSet collected;       ///< Those of them that a visiting collector has.
  std::vector<Copy> copies;

  // These are kept for the device's own logs.
  Digest head{};           ///< The hash of entry `end` - 1.
  Seq linked = 0;          ///< The size that a later log has said it follows.
  std::uint64_t keys = 0;  ///< How many rows of retry keys it should have.
  RangeSet copied;         ///< Two neighbours have signed for these, and are not known to have lost them.
  RangeSet far;            ///< Owed no copy further away.
  std::vector<Acknowledgement> notices;  ///< A collector's, for holders that have yet to hear of them.

  // These are not saved.
  RangeSet awaited;            ///< Their receipts are being sought.
  RangeSet oversize;           ///< Too long for any message.
  bool keys_in_doubt = false;  ///< Rows of its retry keys may be missing.

  [[nodiscard]] RangeSet sendable() const { return stored - awaited - oversize; }
  [[nodiscard]] RangeSet short_of_copies() const { return stored - copied - safely_archived(copies); }
  [[nodiscard]] RangeSet damaged() const { return lost - safely_archived(copies); }
  [[nodiscard]] RangeSet archived() const {
    return held_once(copies, Copy::Kind::archive) | held_once(copies, Copy::Kind::collector);
  }
  /// Gone from this disk, and missing from an archive that was relied on.
  [[nodiscard]] RangeSet unrefillable() const {
    return ((erased - safely_archived(copies)) | (lost - archived())) - collected;
  }
  [[nodiscard]] const Copy* copy_at(DeviceId device, Copy::Kind kind) const;
};

Row index_row(const LogId& log, const LogState& state);
/// Absent for a row that is damaged, or of an earlier version. The log's rows then give a new one.
std::optional<LogState> decode_log_state(ByteView value);

}  // namespace meshtime
