// What a gateway's batch adds to the archive.
#pragma once

#include <vector>

#include "common/base/memory_rows.h"
#include "device/log/cable.h"
#include "device/record/disk_reader.h"

namespace meshtime::lab {

/// The stamps whose records are whole in the batch.
inline std::vector<StampId> stamps_in(const ArchiveBatch& batch) {
  MemoryRows rows;
  apply_request(rows, {.puts = batch.rows});
  std::vector<StampId> ids;
  walk_stamp_ids([&](const KeyRange& range) { return read_range(rows, range); },
                 [&](const StampId& id) { ids.push_back(id); });
  return ids;
}

}  // namespace meshtime::lab
