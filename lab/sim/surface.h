// What the gateways' cables lead to: each other, and the archive.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>

#include "common/base/memory_rows.h"
#include "lab/sim/station.h"

namespace meshtime::lab {

class Surface {
 public:
  /// Call it between epochs. Passes the gateways' messages on, and takes in their batches.
  void exchange(const Surroundings& world, std::span<const std::unique_ptr<Station>> stations);

  [[nodiscard]] std::vector<Row> read(const KeyRange& range) const { return read_range(archive_, range); }
  /// When the archive first held the whole record of that stamp.
  [[nodiscard]] std::optional<Nanos> archived_at(const std::string& id) const;

 private:
  MemoryRows archive_;
  std::map<std::string, Nanos> archived_at_;
};

}  // namespace meshtime::lab
