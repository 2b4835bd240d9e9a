// What is known of one log on this disk without reading it, and its row in the index.
#pragma once

#include "device/log/range_set.h"
#include "device/record/layout.h"

namespace meshtime {

/// The span of a log in which one neighbour has signed for entries.
struct HeldSpan {
  DeviceId holder = 0;
  BootId boot = 0;  ///< The holder's start in which it was last known to have them.
  RangeSet::Range span;
};

/// The devices through which something passes, hop by hop. The first is a neighbour.
using Route = std::vector<DeviceId>;

inline constexpr std::size_t kMaxHeldSpans = 16;
inline constexpr std::size_t kMaxRoutes = 6;
inline constexpr std::size_t kMaxHops = 10;

struct LogState {
  std::uint64_t order = 0;  ///< Greater for logs written to later.
  Seq end = 0;              ///< One more than the highest place stored.
  std::uint64_t bytes = 0;  ///< Of the store's file.
  Seq checkpoint = 0;       ///< The size of the checkpoint that is kept.
  RangeSet have;            ///< Stored here, or archived.
  RangeSet archived;        ///< These may be erased, and are owed no copy or repair.

  // These are kept for the device's own logs.
  Digest head{};    ///< The hash of entry `end` - 1.
  Seq linked = 0;   ///< The size that a later log has said it follows.
  RangeSet copied;  ///< Owed no more copies on neighbours.
  RangeSet far;     ///< Owed no copy further away.
  std::vector<HeldSpan> held_spans;
  std::vector<Route> far_holders;

  // These are not saved.
  Seq end_at_start = 0;          ///< What `end` was when this device started.
  RangeSet damaged;              ///< Should be here, and are not whole.
  bool nothing_to_free = false;  ///< All that is archived has been erased.
};

Row index_row(const LogId& log, const LogState& state, bool own);
std::optional<LogState> decode_log_state(ByteView value, bool own);

}  // namespace meshtime
