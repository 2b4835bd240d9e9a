// Asks each neighbour which of this device's logs it holds, since no device can tell that its disk is old.
#pragma once

#include <map>

#include "device/lineage/copy_tracker.h"
#include "device/lineage/restore_client.h"

namespace meshtime {

/// Sets `Context::head_confirmed` once the neighbours in reach have answered and the heads that they name are
/// back. Later it asks each fixed neighbour that is new or has restarted, as that may have lost its copies.
class InventoryPoll {
 public:
  /// Neighbours that do not answer, or do not deliver, hold the device up for no longer than this.
  static constexpr Nanos kLongestWait = 12 * kSecond;

  InventoryPoll(Context& context, HolderTable& holders, RestoreClient& restore_client, CopyTracker& tracker)
      : context_(context), holders_(holders), restore_client_(restore_client), tracker_(tracker) {}

  void start();
  void on_inventory(const SignedItem& letter);
  /// A neighbour has started, perhaps with another disk.
  void on_newcomer();
  void on_timer();
  [[nodiscard]] Counter next_timer() const { return due_; }

 private:
  struct Neighbour {
    bool answered = false;
    int asked = 0;
    int abandoned = 0;
    BootId boot = 0;
  };

  void confirm_if_ready(bool anybody, bool all_answered);

  Context& context_;
  HolderTable& holders_;
  RestoreClient& restore_client_;
  CopyTracker& tracker_;
  std::map<DeviceId, Neighbour> neighbours_;
  std::uint64_t queries_ = 0;
  Counter due_ = Counter::never();
  Counter in_touch_since_ = Counter::never();
  Nanos gap_ = 0;
};

}  // namespace meshtime
