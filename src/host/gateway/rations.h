// What keeps one faulty device from using up another's share of a gateway's archive.
#pragma once

#include "archive/snapshot.h"
#include "host/os/host_clock.h"

namespace meshtime {

/// Receipts count against the issuer, who signs no part of them. So this takes out those for a place with no
/// entry, which come again with it, and those of a holder that has several there already.
void drop_spare_receipts(archive::Items& items, const archive::SnapshotPtr& archive);

/// Lets a trickle of alarms past a device's quota.
class AlarmAllowance {
 public:
  /// Takes out all else. The items are one batch's.
  void sift(archive::Items& items, HostTime now);

 private:
  std::map<DeviceId, HostTime> spent_until_;
};

}  // namespace meshtime
