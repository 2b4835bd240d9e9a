// A disk in memory, for tests.
#pragma once

#include "common/base/memory_rows.h"
#include "device/record/disk_reader.h"

namespace meshtime {

struct TestDisk {
  void put(const Row& row) { rows[memory_key(row.key)] = row.value; }

  [[nodiscard]] std::vector<Row> read(const KeyRange& range) const { return read_range(rows, range); }

  DiskResult apply(const DiskRequest& request) { return apply_request(rows, request); }

  [[nodiscard]] DiskView view() const {
    return [this](const KeyRange& range) { return read(range); };
  }

  [[nodiscard]] std::size_t bytes() const { return total_bytes(rows); }

  MemoryRows rows;
};

}  // namespace meshtime
