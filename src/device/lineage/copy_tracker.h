// Sees that every entry of the device's own gets its two copies: at once if it can, and otherwise later.
#pragma once

#include <map>
#include <set>

#include "common/base/allowance.h"
#include "device/lineage/copy_sender.h"
#include "device/lineage/log_store.h"
#include "device/lineage/restore_messages.h"

namespace meshtime {

class CopyTracker {
 public:
  /// A holder that has been silent this long is given up, and what it held is copied again.
  static constexpr Nanos kGoneAfter = 600 * kSecond;

  CopyTracker(Context& context, LogStore& store, HolderTable& holders, CopySender& sender)
      : context_(context), store_(store), holders_(holders), sender_(sender) {}

  /// Copies an entry that a client waits for.
  void copy(const OpenedEntry& open, CopySender::Settled done);
  /// Starts on any entries that are short of copies, if it is not already at work.
  void wake();
  /// If the holder has come back with an old or empty disk, what it has lost is owed again.
  void on_inventory(DeviceId holder, const Inventory& inventory);
  /// How many copies an entry of any log on this disk is known to have.
  [[nodiscard]] int copies_of(const StoredEntry& stored) const;

  /// Whether a client is waiting for this entry's copies.
  [[nodiscard]] bool is_awaited(const std::pair<LogId, Seq>& place) const { return awaited_.contains(place); }

  void on_timer();
  [[nodiscard]] Counter next_timer() const { return std::min(review_at_, catch_up_at_); }

 private:
  void account(const PackedEntry& parcel, const std::vector<Receipt>& receipts);
  void give_up_silent_holders();
  void catch_up();
  void catch_up_with(StoredEntry stored);
  void rest();
  [[nodiscard]] std::optional<std::pair<LogId, Seq>> next_owed() const;

  Context& context_;
  LogStore& store_;
  HolderTable& holders_;
  CopySender& sender_;

  /// A liar could say again and again that it has lost everything.
  std::map<DeviceId, Allowance> losses_;
  Counter review_at_ = context_.now + kGoneAfter;

  std::multiset<std::pair<LogId, Seq>> awaited_;  ///< In the hands of `copy`.
  std::pair<LogId, Seq> cursor_;                  ///< Where the pass over owed entries has got to.
  bool catching_up_ = false;                      ///< One owed entry is being read or sent.
  bool some_bare_ = true;  ///< An entry may have no copy, so one neighbour is worth a pass.
  bool passing_ = false;
  Nanos rest_ = 0;
  Counter catch_up_at_ = Counter::never();
};

}  // namespace meshtime
