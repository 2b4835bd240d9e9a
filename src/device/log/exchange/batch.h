// Entries of one log as they travel: each with its receipts, and without what the receiver knows already.
#pragma once

#include "device/log/context.h"
#include "device/record/brief_receipts.h"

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
  /// The last receipt that passed. The sender of entries keeps it only while it wants the next to extend it.
  struct Chain {
    Digest end{};
    Seq seq = 0;
    std::uint32_t roster_version = 0;
    bool is_shared = false;  ///< The sender has shown that it knows `end`.
  };
  std::optional<Chain> chain;

  /// Goes on with this log, or with another.
  void turn_to(const LogId& next);
  void note(const OpenedEntry& open);
  void note(const Receipt& receipt, const Entry& entry);
};

class BatchWriter {
 public:
  using Known = std::function<bool(const Blob&)>;

  /// Appends an entry, and notes it in the thread. Parts that are `known` are left out, as are the thread's.
  /// False, with nothing changed, if the batch would then be larger than `room`.
  bool add(const StoredEntry& entry, Form form, Thread& thread, const Known& known, const Roster& roster,
           std::size_t room = SIZE_MAX);
  [[nodiscard]] std::size_t size() const { return proofs_.size() + entries_.size(); }
  /// Empty if no entry was added.
  [[nodiscard]] Bytes bytes() const;

 private:
  ReceiptRuns runs_;
  Bytes proofs_;
  Bytes entries_;
};

/// Takes untrusted bytes. Absent unless each entry is whole, of the thread's log, and signed by its issuer.
/// The receipts are not verified.
std::optional<std::vector<StoredEntry>> read_entries(ByteView bytes, Thread& thread, Context& context);

/// Checks each signature once, however many receipts share it.
void drop_forged_receipts(std::vector<StoredEntry>& entries, const Roster& roster);

inline bool is_signed_for(const StoredEntry& entry, DeviceId holder) {
  return std::ranges::count(entry.receipts, holder, &Receipt::holder) > 0;
}
/// Only its issuer or a witness has another device keep an entry.
inline bool may_hand_on(const StoredEntry& entry, DeviceId sender) {
  return entry.parcel.log.device == sender || is_signed_for(entry, sender);
}

}  // namespace meshtime
