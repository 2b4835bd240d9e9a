// What is known of one log on this disk without reading it, and its row in the index.
#pragma once

#include "device/log/store/thinness.h"
#include "device/net/context.h"
#include "device/record/layout.h"

namespace meshtime {

inline constexpr Uptime kLongAgo{INT64_MIN / 2};

/// What another device last said that it has of a log.
struct Copy {
  enum class Kind : std::uint8_t { near, far, archive, collector };

  DeviceId device = 0;
  Kind kind = Kind::near;
  RangeSet held;
  net::Path way;  ///< To a far holder, which is its last device; or the gateway that has a collector's key.
  std::size_t short_by = 0;  ///< How much further that way should have led.
  RangeSet shown;            ///< The `spared` places for which this disk has that holder's receipt.
  // The rest are not saved. So after a start, each word has lapsed.
  /// When an archive, or a vehicle's holder, last vouched for this, or a gateway did on its behalf.
  Uptime said = kLongAgo;
  std::optional<std::uint16_t> edition;  ///< Of the gateway through which an archive spoke.
  RangeSet assured;                      ///< A vehicle's holder has said that it has far copies of these.

  /// Gateways may share a collector's key, and each speaks of its own archive.
  [[nodiscard]] bool is_at(const Copy& other) const {
    return device == other.device && kind == other.kind && (kind != Kind::collector || way == other.way);
  }
  [[nodiscard]] bool stopped_short() const { return kind == Kind::far && short_by > 0 && !way.empty(); }
  /// The same holder, with these places.
  [[nodiscard]] Copy with(RangeSet places) const {
    RangeSet still_assured = assured & places;
    return {device, kind, std::move(places), way, short_by, shown, said, edition, std::move(still_assured)};
  }
};

inline constexpr std::size_t kMaxCopies = 128;
inline constexpr std::size_t kMaxNotices = 16;
/// Of the alarms of a log that the index had lost, so many are pressed on. The archives may have had the rest
/// for years.
inline constexpr Seq kMostRestoredAlarms = 128;

/// Null if none of these is at the same holder.
const Copy* find_copy(std::span<const Copy> copies, const Copy& like);
/// The places that at least one of these copies of a kind has, and those that two have. Only words
/// from `since` on count.
RangeSet held_once(std::span<const Copy> copies, Copy::Kind kind, Uptime since = kLongAgo);
RangeSet held_twice(std::span<const Copy> copies, Copy::Kind kind, Uptime since = kLongAgo);
/// The places that some holder of a vehicle's has assured it of.
RangeSet assured_once(std::span<const Copy> copies);
/// The places that two gateways have, or a collector.
RangeSet safely_archived(std::span<const Copy> copies, Uptime since = kLongAgo);

/// Nothing here lets an entry be erased.
struct LogState {
  /// Greater for logs written to later. Own logs that come back go by when they were first written.
  std::uint64_t order = 0;
  Seq end = 0;              ///< One more than the highest place stored.
  std::uint64_t bytes = 0;  ///< Of the store's file.
  Seq checkpoint = 0;       ///< The size of the checkpoint that is kept.
  RangeSet stored;          ///< Whole on this disk.
  RangeSet lost;            ///< Should be, and are not.
  RangeSet erased;          ///< On an archive's word.
  RangeSet collected;       ///< Those of them that a visiting collector has.
  RangeSet withdrawn;       ///< Those again that a gateway had, and then said that it lacks.
  Thinness thin;            ///< What an archive still lacked once it had been sent all their receipts.
  std::vector<Copy> copies;
  RangeSet far;     ///< A journal's entries that need no far copy, or a vehicle's that were `assured_once`.
  RangeSet urgent;  ///< Alarms that are still pressed on.
  Uptime alarm_at;  ///< When the last of those came, in this start.
  RangeSet entrusted;  ///< This device signed for these, and their issuer has not said that they have left.
  std::uint64_t squeezed_in =
      0;  ///< Of the `bytes` of another's, those that came since the disk has had no room.

  // These are kept for the device's own logs.
  Digest head{};           ///< The hash of entry `end` - 1.
  Seq linked = 0;          ///< The size that a later log has said it follows.
  std::uint64_t keys = 0;  ///< How many rows of retry keys it should have.
  RangeSet copied;         ///< Two neighbours have signed for these, and are not known to have lost them.
  RangeSet released;       ///< A neighbour has erased these to make room, as the archives had them.
  RangeSet spared;         ///< Holders may have receipts of these that this disk lacks. See `spared_at`.
  std::vector<Acknowledgement> notices;  ///< A collector's, for holders that have yet to hear of them.
  RangeSet past_ration;                  ///< Those of `urgent` that go ahead of nothing on the air.
  std::vector<BootId> follows;           ///< The logs that it follows, if it has come back from holders.

  // These are not saved.
  RangeSet unwritten;    ///< Those of `stored` whose writes have not been synced.
  RangeSet unread;       ///< The disk failed when these were last read.
  RangeSet awaited;      ///< Their receipts are being sought.
  RangeSet uncollected;  ///< Their receipts came after the last collector began to read.
  RangeSet unflushed;    ///< The disk would not take their receipts for that collector.
  RangeSet rewitnessed;  ///< They have gained receipts since they were last read for an archive.
  RangeSet bettered;     ///< Those of them that an archive is owed even if it has two receipts.
  RangeSet oversize;     ///< Too long for any message.
  /// Its row lacked the entries from here on, so `keys` may leave theirs out.
  std::optional<Seq> keys_in_doubt_from;
  bool may_be_cut = false;  ///< Its row is of version 3, which forgot ranges, and `stored` has many.
  Uptime fresh_damage_until;
  std::uint64_t last_put = 0;  ///< Changes whenever an entry is put.
  std::size_t unsaved = 0;     ///< Changes since its row was last given to the disk.

  /// All that this device may say that it has.
  [[nodiscard]] RangeSet held() const { return stored - unwritten - unread; }
  [[nodiscard]] RangeSet sendable() const { return held() - awaited - oversize; }
  /// An empty disk is refilled by neighbours alone, so an archived entry is owed to them too while they have
  /// room for it.
  [[nodiscard]] RangeSet short_of_copies() const {
    const RangeSet uncopied = stored - copied;
    return uncopied.empty() ? uncopied : uncopied - collected - (released & safely_archived(copies));
  }
  /// The rest of those that lack a copy. They are offered only to neighbours that have ample room.
  [[nodiscard]] RangeSet erased_by_holders() const {
    return released.empty() ? released : ((released & stored & safely_archived(copies)) - copied) - collected;
  }
  [[nodiscard]] RangeSet damaged() const { return lost - safely_archived(copies); }
  [[nodiscard]] RangeSet archived() const {
    return held_once(copies, Copy::Kind::archive) | held_once(copies, Copy::Kind::collector);
  }
  /// Gone from this disk, and missing from an archive that was relied on.
  [[nodiscard]] RangeSet unrefillable() const {
    return (((erased - safely_archived(copies)) | (lost - archived())) - collected) |
           ((withdrawn & erased) - archived());
  }
  /// Those of the places that a gateway's archive is not known to have.
  [[nodiscard]] RangeSet not_at(DeviceId gateway, const RangeSet& places) const;
  /// The places that a holder keeps though a collector has them from this disk.
  [[nodiscard]] RangeSet spared_at(DeviceId device, Copy::Kind kind) const;
  /// Those of them that are here, and that a neighbour has its receipt for.
  [[nodiscard]] RangeSet unshown_at(DeviceId neighbour) const;
  /// This disk may have lost the receipts of these.
  void spare(const RangeSet& places);
  [[nodiscard]] const Copy* copy_at(DeviceId device, Copy::Kind kind) const {
    return find_copy(copies, {device, kind});
  }
};

Row index_row(const LogId& log, const LogState& state);
/// How many ranges its row lists.
std::size_t ranges_in(const LogState& state);
/// Absent for a row that is damaged. One of version 1 or 2 gives only `erased` and `collected`, which may
/// take in places that are still stored. The log's rows give the rest.
std::optional<LogState> decode_log_state(ByteView value);

}  // namespace meshtime
