// Finds what updates have said of one device, in their own bytes.
#pragma once

#include <map>
#include <vector>

#include "device/roster/items.h"

namespace meshtime {

/// Notes only which range of devices each update names, so that a survey of a whole mine costs a small chip
/// a few kilobytes of memory.
class Amendments {
 public:
  /// Checks the items, for a roster of `size` devices. They must outlive this.
  Problem add(roster_format::Change change, std::uint32_t version, ByteView items, DeviceId size);
  void drop_after(std::uint32_t version);

  /// Calls `take(value, its version)` for each of the device's items up to `version`, oldest first.
  template <class Take>
  void each(roster_format::Change change, DeviceId device, std::uint32_t version, Take take) const {
    const auto found = blocks_.find(change);
    if (found == blocks_.end()) return;
    for (const Block& block : found->second) {
      if (device < block.lowest || device > block.highest || block.version > version) continue;
      for (roster_format::Items items(change, block.items); items.next() && !items.has_passed(device);) {
        if (items.device() == device) take(Reader(items.value()), block.version);
      }
    }
  }

 private:
  struct Block {
    ByteView items;
    std::uint32_t version = 0;
    DeviceId lowest = kMaxDevices;
    DeviceId highest = 0;
  };

  std::map<roster_format::Change, std::vector<Block>> blocks_;
};

}  // namespace meshtime
