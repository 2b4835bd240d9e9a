// Entries of one log as they travel: each with its receipts, and without what the receiver knows already.
#pragma once

#include "device/log/context.h"
#include "device/record/brief_receipts.h"

namespace meshtime {

class BriefCoder;

/// How much the sender takes for granted. It goes one step on each time that the receiver lacks something.
enum class Form : std::uint8_t {
  lean,    ///< The receiver has the last entry that was sent to it, and the usual evidence.
  whole,   ///< It has the roster.
  packed,  ///< It has nothing.
};

/// A holder's chain of receipts for one log, as its issuer and that holder each know it.
struct Chain {
  Digest shared{};  ///< The end of the last receipt that the issuer has; zeros to begin another chain.
  Digest latest{};  ///< The holder's alone: the end that its next receipt extends.
  /// The issuer's alone: it awaits an earlier receipt, which the next should extend.
  bool is_ahead = false;
  Seq seq = 0;                       ///< The issuer's: that of the last receipt.
  std::uint32_t roster_version = 0;  ///< The holder's: that of its entry.
};

/// What two devices both remember of the entries that have passed between them.
struct Thread {
  LogId log;
  std::shared_ptr<const BriefCoder> brief;  ///< Null until an entry has passed in that form.
  std::vector<Blob> blobs;                  ///< Of the last one that passed packed.
  Chain chain;

  /// Goes on with this log, or with another.
  void turn_to(const LogId& next);
  [[nodiscard]] bool has_begun() const { return brief || !blobs.empty(); }
  /// The other end may not have the last entries.
  void forget() { *this = {.log = log, .chain = chain}; }
};

class BatchWriter {
 public:
  using Known = std::function<bool(const Blob&)>;

  /// Appends an entry, and notes it in the thread. Parts that are `known` are left out, as are the thread's.
  /// False, with nothing changed, if the batch would then be larger than `room`.
  bool add(const StoredEntry& entry, Form form, Thread& thread, const Known& known, const Roster& roster,
           std::size_t room = SIZE_MAX);
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  /// Empty if no entry was added.
  [[nodiscard]] const Bytes& bytes() const { return bytes_; }

 private:
  /// Each is for what the one before cannot write. The last has its receipts whole too.
  enum class Way : std::uint8_t { brief, packed, as_stored };

  /// After a failure, it and the thread are of no more use.
  bool add_as(Way way, const StoredEntry& entry, Thread& thread, const Known& known, const Roster& roster);
  bool add_brief(const StoredEntry& entry, Thread& thread, const Known& known, const Roster& roster);
  void add_packed(const StoredEntry& entry, Thread& thread, std::span<const Receipt> receipts);

  std::size_t packed_count_ = 0;
  Writer packed_;
  BitCoder stream_;
  ReceiptCoder receipts_;
  Bytes bytes_;
};

/// Whose signatures a reader checks.
enum class Checks : std::uint8_t {
  each,
  /// The last of each run of entries, whose links prove the rest but for their signatures. It is for one that
  /// hands them to an archive, which checks those. Alarms are checked too, as they are shown at once.
  last_of_a_run,
};

/// Takes untrusted bytes. Absent unless each entry is whole, of the thread's log, and signed by its issuer.
/// The receipts are not verified.
std::optional<std::vector<StoredEntry>> read_entries(ByteView bytes, Thread& thread, Context& context,
                                                     Checks checks = Checks::each);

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
