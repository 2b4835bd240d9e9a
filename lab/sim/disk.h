// A simulated disk: an ordered map whose requests finish one after another.
#pragma once

#include <deque>
#include <optional>

#include "common/base/disk.h"
#include "common/base/memory_rows.h"
#include "lab/world/scenario.h"

namespace meshtime::lab {

class SimulatedDisk {
 public:
  /// A write takes `sync`. The disk can be taken back by up to `memory`.
  SimulatedDisk(Nanos sync, Nanos memory) : sync_(sync), memory_(memory) {}

  void submit(DiskRequest request, Nanos now);
  /// When the oldest request finishes, or `kForever`.
  [[nodiscard]] Nanos next_done() const { return next_done_; }
  /// Finishes the oldest request. On a full disk, one that writes fails and changes nothing.
  DiskResult finish(bool full);

  /// Loses every unfinished request.
  void lose_power();
  /// Makes the contents what they were at `then`.
  void take_back(Nanos then, Nanos now);
  void wipe(Nanos now);

  [[nodiscard]] std::vector<Row> read(const KeyRange& range) const;
  [[nodiscard]] std::size_t stored_bytes() const;

 private:
  struct Undo {
    Nanos at = 0;
    std::string key;
    std::optional<Bytes> value;
  };

  void write(std::string key, std::optional<Bytes> value, Nanos now);
  void start_oldest(Nanos now);

  Nanos next_done_ = kForever;
  Nanos sync_;
  Nanos memory_;
  std::deque<DiskRequest> requests_;
  MemoryRows rows_;
  std::deque<Undo> undo_;
};

}  // namespace meshtime::lab
