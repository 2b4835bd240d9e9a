#include "device/uplink/copy_tally.h"

#include <algorithm>
#include <utility>

namespace meshtime::uplink {

void CopyTally::add(DeviceId holder, RangeSet::Range span, bool with_receipts) {
  if (holders_.size() >= kMaxHolders && !holders_.contains(holder)) return;
  Brought& brought = holders_[holder];
  brought.places.add(span);
  brought.has_receipts = brought.has_receipts || with_receipts;
}

Seq CopyTally::next_wanted(DeviceId holder, Seq from, const RangeSet& safe) const {
  for (;;) {
    Seq next = safe.gap_from(from).first;
    Seq furthest = from;  // That one other holder has brought without a gap.
    for (const auto& [device, brought] : holders_) {
      const Seq end = brought.places.gap_from(from).first;
      if (device == holder) {
        next = std::max(next, end);
      } else if (brought.has_receipts) {
        next = std::max(next, std::min(end, furthest));
        furthest = std::max(furthest, end);
      }
    }
    if (std::exchange(from, next) == next) return next;
  }
}

}  // namespace meshtime::uplink
