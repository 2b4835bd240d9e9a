// What keeps one faulty device from using up another's share of a gateway's archive.
#pragma once

#include "archive/snapshot.h"
#include "host/os/host_clock.h"

namespace meshtime {

/// Takes out the receipts of a holder that has several for that place already, as they count against the
/// issuer.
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
