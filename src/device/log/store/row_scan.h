// Reads a range of a device's disk in pages.
#pragma once

#include "device/log/store/disk_queue.h"

namespace meshtime {

/// Gives `visit` each page of `range.limit` rows in order, until it returns false. `then` hears whether no
/// read failed. Where one does, it tries ever smaller pages, and gives up at the row itself.
void scan_rows(DiskQueue& disk, KeyRange range, std::function<bool(const std::vector<Row>&)> visit,
               std::function<void(bool whole)> then);

}  // namespace meshtime
