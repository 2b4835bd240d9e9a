// Finds the middle of the mine: the device whose furthest landmark is nearest.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/random.h"
#include "device/links/neighbourhood.h"
#include "device/wire/hop_map.h"

namespace meshtime {

/// Landmarks are an even sample of the roster. Hop counts to them only fall, and start afresh with each map.
class Landmarks {
 public:
  Landmarks(DeviceId self, bool vehicle, const MineRules& rules, std::uint64_t seed);

  /// Call once a round with the group's map, or 0 for none. It is `urgent` while the mine waits for it.
  void follow(std::uint32_t map, bool urgent, const Roster& roster, Counter now);
  /// Call before that with the charter's map, whether or not it is wanted. Counts only fall, so a device
  /// begins a new edition if it has long been half as far again from the datum as it was, or as would be
  /// `near` enough for a datum that was placed `by_chance`. Returns whether there is such an edition.
  bool watch_for_detours(std::uint32_t map, std::int64_t distance, std::int64_t near, Counter now,
                         bool by_chance = false);
  /// Call on joining a group, whose other followers may have counts that it has not heard. Its new
  /// distance is no detour.
  void ask_again(Counter now);
  void receive(const HopMap& map, const Neighbourhood& neighbourhood, Counter now);

  [[nodiscard]] Counter next_timer() const { return due_; }
  /// The counts to broadcast, once they are due. They fit one frame.
  std::optional<HopMap> poll(Counter now);
  /// How long the counts have been settled; negative until then.
  [[nodiscard]] Nanos settled_for(Counter now) const;
  /// Hops to the furthest few landmarks, once they are.
  [[nodiscard]] std::optional<std::uint8_t> reach(Counter now) const;
  /// The last such figure, perhaps from an earlier map.
  [[nodiscard]] std::uint8_t last_reach() const { return last_reach_; }

 private:
  [[nodiscard]] Nanos gap() const;
  [[nodiscard]] Counter begins() const;
  void tell(std::size_t landmark, std::uint8_t times, Counter now);
  void hear_edition(const HopMap& map, const Neighbourhood& neighbourhood, Counter now);
  void greet_newcomer(Counter now);
  void repair(Counter now);
  Bytes& counts_of(DeviceId device, bool fresh, const Neighbourhood& neighbourhood, Counter now);

  DeviceId self_;
  bool vehicle_;
  std::size_t liars_;
  Pace pace_;
  std::size_t counts_per_frame_;
  Nanos quickest_;  ///< The least gap between its frames that leaves room for every neighbour's.
  Random random_;

  std::uint32_t first_edition_ = 0;
  std::uint8_t edition_ = 0;
  std::vector<std::pair<DeviceId, std::uint8_t>> later_editions_;  ///< That neighbours have begun.
  std::optional<std::int64_t> least_distance_;                     ///< In this edition.
  Counter direct_at_;                                              ///< When it last was on no detour.
  std::uint32_t map_ = 0;
  DeviceId stride_ = 1;
  bool urgent_ = false;
  Bytes hops_;
  Bytes owed_;  ///< How many more times to tell each.
  std::vector<std::pair<DeviceId, Bytes>> neighbours_;
  int fresh_sends_ = 0;
  int repairs_ = 0;
  Counter joined_;
  Counter changed_;
  Counter due_ = Counter::never();
  std::uint8_t last_reach_ = kUnknownReach;
};

}  // namespace meshtime
