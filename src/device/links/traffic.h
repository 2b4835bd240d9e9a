// How a vehicle keeps down what it costs the fixed devices, where there are many like it.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "device/links/contact.h"
#include "device/links/crowd.h"

namespace meshtime {

/// Whether it should speak only in its main rounds. What counts is how many its sources serve, which their
/// sequels say. A liar can make one up, and the vehicle's upper edge is then two rounds older.
class Traffic {
 public:
  void hear_sequel(std::int64_t vehicles, const Pace& pace, Counter now);
  [[nodiscard]] bool is_heavy(Counter now) const { return now < heavy_until_; }

  /// A fixed device's beacon, opened or not.
  void hear_turn(DeviceId device, const BeaconTiming& timing, const Pace& pace, Counter now);
  /// Call in each turn. `course` is that of a group which it has long followed, if any.
  void review_step(const std::optional<Trend>& course, const Pace& pace);
  /// How far its rounds are ahead of its sources'. Unless that is 0, its counter has probably leapt, and only
  /// one that hears it can prove that.
  [[nodiscard]] std::int64_t slots_ahead() const { return slots_ahead_; }

 private:
  struct Turn {
    DeviceId device = 0;
    Counter heard;
    Nanos phase = 0;  ///< By its sender's rounds.
  };

  std::vector<Turn> turns_;  ///< Of the last few devices.
  Counter heavy_until_{-kMaxCounter};
  std::int64_t slots_ahead_ = 0;
};

/// With so many fixed devices in range. It needs three at a time.
std::size_t sources_wanted(std::size_t in_range);

/// Sets `Contact::source`, for a vehicle in heavy traffic that speaks in `slot`.
void choose_sources(std::span<const std::unique_ptr<Contact>> contacts, const Crowd& crowd, std::int64_t slot,
                    const Pace& pace, Counter now);

}  // namespace meshtime
