// The last entry that went to, or came from, each of the latest few neighbours.
#pragma once

#include <algorithm>

#include "device/lineage/batch.h"

namespace meshtime {

class LastEntries {
 public:
  static constexpr std::size_t kMaxNeighbours = 16;

  [[nodiscard]] std::optional<LastEntry> of(DeviceId neighbour) const {
    const auto found =
        std::find_if(last_.begin(), last_.end(), [&](const auto& one) { return one.first == neighbour; });
    return found == last_.end() ? std::nullopt : std::optional(found->second);
  }

  void set(DeviceId neighbour, const PackedEntry& entry) {
    std::erase_if(last_, [&](const auto& old) { return old.first == neighbour; });
    if (last_.size() == kMaxNeighbours) last_.erase(last_.begin());
    last_.emplace_back(neighbour, as_last(entry));
  }

 private:
  std::vector<std::pair<DeviceId, LastEntry>> last_;  ///< Most recent last.
};

}  // namespace meshtime
