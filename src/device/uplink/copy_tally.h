// Which entries of one log each holder has brought to a gateway.
#pragma once

#include <map>

#include "device/lineage/range_set.h"

namespace meshtime::uplink {

/// A holder often has no receipt but its own, and one witness may lie, so each entry is wanted from two.
class CopyTally {
 public:
  static constexpr std::size_t kMaxHolders = 16;

  void add(DeviceId holder, RangeSet::Range span, bool with_receipts);
  /// The first place from `from` on that is not `safe`, and that this holder should send.
  [[nodiscard]] Seq next_wanted(DeviceId holder, Seq from, const RangeSet& safe) const;

 private:
  struct Brought {
    RangeSet places;
    bool has_receipts = false;
  };

  std::map<DeviceId, Brought> holders_;
};

}  // namespace meshtime::uplink
