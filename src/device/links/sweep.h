// When a device speaks: after those nearer the datum, in a slot that nobody within two hops has.
#pragma once

#include <bitset>
#include <optional>

#include "common/base/random.h"
#include "device/links/neighbourhood.h"

namespace meshtime {

class Sweep {
 public:
  Sweep(const MineRules& rules, bool vehicle, std::uint64_t seed);

  /// Works out this device's depth in `group`, and moves to another slot if it must.
  void update(const Neighbourhood& neighbourhood, GroupId group, bool member, Counter now);
  /// When to speak next, having spoken at `now`. `course` is group time against the counter.
  Counter next(Counter now, const std::optional<Trend>& course);

  [[nodiscard]] std::int64_t depth() const { return depth_; }
  [[nodiscard]] std::int64_t slot() const { return slot_; }

 private:
  using Slots = std::bitset<kMaxSlots>;
  [[nodiscard]] std::int64_t find_depth(const Neighbourhood& neighbourhood, GroupId group, Counter now) const;
  void choose_slot(const Slots& taken, std::int64_t wanted);

  Pace pace_;
  bool vehicle_;
  std::size_t trim_;
  Random random_;
  std::int64_t depth_ = kUnknownDepth;
  std::int64_t slot_ = kNoSlot;
  std::int64_t wanted_ = 0;  ///< The slot that the depth called for when `slot_` was chosen.
  int held_for_ = 0;
};

}  // namespace meshtime
