// Entries of one log as they travel: each with its receipts, and without what the receiver knows already.
#pragma once

#include "device/log/context.h"

namespace meshtime {

/// Of one entry.
inline constexpr std::size_t kMaxReceiptsSent = 3;

/// How much the sender takes for granted. It goes one step on each time that the receiver lacks something.
enum class Form : std::uint8_t {
  lean,    ///< The receiver has the last entry that was sent to it, and the usual evidence.
  whole,   ///< It has the roster.
  packed,  ///< It has nothing.
};

/// What two devices both remember of the entries that have passed between them.
struct Thread {
  static constexpr std::size_t kMaxBlobs = 20;

  LogId log;
  std::optional<Predecessor> last;
  std::vector<Blob> blobs;  ///< Most recently used last.

  /// Goes on with this log, or with another.
  void turn_to(const LogId& next);
  void note(const OpenedEntry& open);
};

/// Appends an entry, and notes it in the thread. Parts that are `known` are left out, as are the thread's.
void write_entry(Writer& out, const StoredEntry& entry, Form form, Thread& thread,
                 const std::function<bool(const Blob&)>& known, const Roster& roster);

/// Takes untrusted bytes. Absent unless each entry is whole, of the thread's log, and signed by its issuer.
/// The receipts are not verified.
std::optional<std::vector<StoredEntry>> read_entries(ByteView bytes, Thread& thread, Context& context);

/// A receipt without what its entry says.
void write_short_receipt(Writer& out, const Receipt& receipt);
Receipt read_short_receipt(Reader& in, const PackedEntry& entry);

}  // namespace meshtime
