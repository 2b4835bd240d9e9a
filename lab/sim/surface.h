// What the gateways' cables lead to: each other, and the archive.
#pragma once

#include <memory>
#include <span>

#include "common/base/memory_rows.h"
#include "lab/sim/station.h"

namespace meshtime::lab {

class Surface {
 public:
  /// Call it between epochs. Passes the gateways' messages on, and takes in their batches.
  void exchange(const Surroundings& world, std::span<const std::unique_ptr<Station>> stations);

  [[nodiscard]] std::vector<Row> read(const KeyRange& range) const { return read_range(archive_, range); }

 private:
  MemoryRows archive_;
};

}  // namespace meshtime::lab
