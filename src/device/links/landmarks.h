// Finds the middle of the mine: the device whose furthest landmark is nearest.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/random.h"
#include "device/links/neighbourhood.h"
#include "device/wire/hop_map.h"

namespace meshtime {

/// Landmarks are an even sample of the roster. Hop counts to them only fall, and start afresh with each map.
class Landmarks {
 public:
  Landmarks(DeviceId self, bool vehicle, const MineRules& rules, std::uint64_t seed);

  /// Call once a round with the group's map, or 0 for none. It is `urgent` while the mine waits for it.
  void follow(std::uint32_t map, bool urgent, const Roster& roster, const Neighbourhood& neighbourhood,
              Counter now);
  void receive(const HopMap& map, const Neighbourhood& neighbourhood, Counter now);

  [[nodiscard]] Counter next_timer() const { return due_; }
  /// The map to broadcast, once it is due.
  std::optional<HopMap> poll(Counter now);

  /// Hops to the furthest few landmarks, once the counts have stopped changing.
  [[nodiscard]] std::optional<std::uint8_t> reach(Counter now) const;
  [[nodiscard]] Nanos settled_for(Counter now) const;
  /// The last such figure, perhaps from an earlier map.
  [[nodiscard]] std::uint8_t last_reach() const { return last_reach_; }

 private:
  void speak_soon(int times, Counter now);

  HopMap own_;
  bool vehicle_;
  std::size_t trim_;
  Pace pace_;
  Nanos quickest_;  ///< The least gap between its maps that leaves room for every neighbour's.
  bool urgent_ = false;
  Random random_;
  Counter joined_;
  Counter changed_;
  Counter due_ = Counter::never();
  int repeats_ = 0;
  std::uint8_t last_reach_ = kUnknownReach;
};

}  // namespace meshtime
