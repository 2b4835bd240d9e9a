// How much of the disk each device's records take, may take, and have lately been taking.
#pragma once

#include <map>

#include "device/log/context.h"
#include "device/log/requests.h"
#include "device/log/store/log_state.h"

namespace meshtime {

/// In a cut no archive can vouch for anything, so nothing is erased: the room must be there beforehand. See
/// journal/records/a-cut-of-96-hours.md.
class StoreRoom {
 public:
  /// Of other devices' logs.
  static constexpr std::size_t kMaxLogs = 65'536;
  static constexpr std::size_t kMaxLogsPerIssuer = 16'384;
  /// A disk with less than this free is full, which says nothing of its size.
  static constexpr std::uint64_t kSomeRoom = 128 << 10;
  /// Rates are those of the last one to two such spans.
  static constexpr Nanos kRateSpan = 3600 * kSecond;

  StoreRoom(const Context& context, CopyLimits limits) : context_(context), limits_(limits) {}

  /// A log is added, or taken away.
  void count(DeviceId issuer, const LogState& log, bool in);
  /// So many of those bytes have just come.
  void note_new(DeviceId issuer, std::uint64_t bytes);
  void run();

  /// As of the last run, as the log that grows is counted out meanwhile. Copies then count as `squeezed_in`.
  [[nodiscard]] bool was_crowded_out() const { return was_crowded_out_; }
  /// Some do, and the disk is known to have room again.
  [[nodiscard]] bool has_recovered() const;

  /// Whether a copy of this entry is within the limits. One that is `archived` must leave so much room that
  /// nothing is erased for its sake. The last of each limit is for alarms.
  [[nodiscard]] bool takes(const OpenedEntry& open, bool archived, bool is_new_log) const;
  /// Whether what is archived of this issuer's should go, to leave room for an outage.
  [[nodiscard]] bool is_nearly_full(DeviceId issuer) const;
  /// The disk is all but full, and the rest is for alarms.
  [[nodiscard]] bool is_left_for_alarms() const { return has_less_free_than(for_alarms()); }
  /// How long the device could go on taking stamps and copies as it lately has, if nothing were erased.
  /// Absent until it has a rate.
  [[nodiscard]] std::optional<Nanos> lasts() const;
  [[nodiscard]] std::uint64_t own_bytes() const { return usage_of(context_.self()).bytes; }
  [[nodiscard]] std::uint64_t copy_bytes() const { return lent_.bytes; }
  /// What a neighbour lends to one issuer, whatever its disk.
  [[nodiscard]] std::uint64_t least_share() const { return limits_.bytes_per_issuer; }

 private:
  struct Usage {
    std::uint64_t bytes = 0;
    std::size_t logs = 0;
    std::uint64_t squeezed_in = 0;
    std::uint64_t came = 0;         ///< Since `counted_from_`,
    std::uint64_t came_lately = 0;  ///< and since `lately_from_`.
  };

  [[nodiscard]] Usage usage_of(DeviceId device) const;
  [[nodiscard]] bool has_less_free_than(std::uint64_t bytes) const;
  /// What the store takes, and could.
  [[nodiscard]] std::uint64_t size() const;
  /// The limits on this disk.
  [[nodiscard]] CopyLimits grown() const { return limits_.on_a_disk_of(size()); }
  /// What is kept free for an outage, by erasing what is safely archived.
  [[nodiscard]] std::uint64_t reserve() const { return own_bytes() / 2 + lent_.bytes; }
  /// What copies leave free.
  [[nodiscard]] std::uint64_t for_own_stamps() const;
  /// What all other stamps leave free. Neighbours' alarms may take half of it.
  [[nodiscard]] std::uint64_t for_alarms() const;
  /// Neighbours' alarms have had a quarter of the room for own stamps, or those have taken it.
  [[nodiscard]] bool is_crowded_out() const;
  [[nodiscard]] bool has_room_for_an_alarm_of(DeviceId issuer) const;

  const Context& context_;
  CopyLimits limits_;
  std::map<DeviceId, Usage> usage_;
  Usage lent_;
  bool was_crowded_out_ = false;
  Uptime counted_from_ = context_.now;
  Uptime lately_from_ = context_.now;
};

}  // namespace meshtime
