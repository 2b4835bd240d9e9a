// Why mesh time never runs backward across a restart, whatever happened to the disk. See docs/bound.md.
#pragma once

#include <cstdint>
#include <span>

#include "device/wire/news.h"

namespace meshtime {

/// The caps that a device's own disk and its live fixed neighbours hold.
struct LeadCaps {
  std::int64_t saved_s = kUsualLeadSeconds;
  std::span<const std::int64_t> neighbours_s;
};

/// A device never gives a time that leads mesh time by more than a cap, which its disk and its neighbours
/// hold. After a restart it waits for mesh time to pass that lead.
class Floor {
 public:
  explicit Floor(const MineRules& rules) : rules_(rules) {}

  void restore(std::int64_t lead_s) { wanted_s_ = std::max(lead_s, kUsualLeadSeconds); }
  /// Call each round with the most that the clock may now lead by.
  void review(Nanos lead, const LeadCaps& caps, Counter now);

  /// The cap to save.
  [[nodiscard]] std::int64_t wanted_s() const { return wanted_s_; }
  [[nodiscard]] bool allows(Nanos lead) const { return lead <= allowed_s_ * kSecond; }
  /// No time given before this start was later than this.
  [[nodiscard]] MeshTime last_possible(Interval<MeshTime> time_line, Nanos uptime,
                                       const LeadCaps& caps) const;

 private:
  /// The cap that may be used, and the highest that may have been.
  struct Held {
    std::int64_t safely = 0;
    std::int64_t at_most = 0;
  };
  [[nodiscard]] Held held_by_neighbours(const LeadCaps& caps) const;

  MineRules rules_;
  std::int64_t wanted_s_ = kUsualLeadSeconds;
  std::int64_t allowed_s_ = kUsualLeadSeconds;
  Counter needed_at_;  ///< When the cap was last needed.
};

}  // namespace meshtime
