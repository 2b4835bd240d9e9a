// Holds copies of other devices' entries, and signs for them.
#pragma once

#include <vector>

#include "common/base/allowance.h"
#include "device/lineage/copy_reply.h"
#include "device/lineage/last_entries.h"
#include "device/lineage/log_store.h"
#include "device/lineage/transfer_receiver.h"

namespace meshtime {

class CopyReceiver {
 public:
  CopyReceiver(Context& context, LogStore& store) : context_(context), store_(store) {}

  /// A neighbour asks for a receipt for an entry of its own.
  void on_copy(DeviceId issuer, ByteView batch, TransferReceiver::Respond respond);
  /// A device further away asks for a batch of its entries to be kept. `done` hears whether all are on the
  /// disk.
  void on_far_copies(DeviceId issuer, ByteView batch, std::function<void(bool kept)> done);
  void on_checkpoint(ByteView bytes);

  /// The entries turned away for lack of room, and when the last was.
  [[nodiscard]] std::uint64_t declined() const { return declined_; }
  [[nodiscard]] std::optional<Counter> last_declined() const { return last_declined_; }

 private:
  enum class Outcome : std::uint8_t { kept, no_room, busy };
  /// `receipt` is this device's own, if it was asked to sign.
  using Kept = std::function<void(Outcome outcome, const std::optional<Receipt>& receipt)>;

  void keep_unless_held(StoredEntry entry, bool sign, Kept done);
  void keep(const StoredEntry& entry, bool sign, bool fork, Kept done);
  [[nodiscard]] Receipt sign_for(const OpenedEntry& open) const;
  std::vector<ReceivedEntry> read(DeviceId issuer, ByteView batch, std::optional<LastEntry> last);

  Context& context_;
  LogStore& store_;
  LastEntries last_;
  std::vector<std::pair<LogId, Seq>> looking_up_;
  Allowance checkpoints_{50 * kMillisecond, 32};
  std::uint64_t declined_ = 0;
  std::optional<Counter> last_declined_;
};

}  // namespace meshtime
