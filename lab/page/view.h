// What the live page shows, apart from how it is served.
#pragma once

#include <deque>
#include <mutex>

#include "lab/check/rows.h"
#include "lab/run/control.h"

namespace meshtime::page {

/// One thread calls `show`; any may call the rest.
class View {
 public:
  static constexpr std::size_t kMostMoments = 1'800;

  explicit View(const lab::Scenario& scenario);

  void show(const lab::Snapshot& snapshot);
  [[nodiscard]] std::string html() const;
  /// JSON: the moments from number `first` on and, if there are any, the latest frame.
  [[nodiscard]] std::string state(std::uint64_t first) const;

 private:
  void note_events(const lab::Snapshot& snapshot);

  check::Setup setup_;
  lab::Scenario fixed_;  ///< The mine without its vehicles, which join no parts that are not joined already.
  std::vector<std::uint32_t> active_;       ///< The events for which `components_` holds.
  std::vector<lab::DeviceNumber> stopped_;  ///< And the devices that were off.
  std::vector<std::uint32_t> components_;   ///< By fixed device.
  std::vector<Nanos> faulty_until_;

  mutable std::mutex mutex_;  ///< Guards those below.
  std::string frame_;
  std::deque<std::string> moments_;
  std::uint64_t moments_shown_ = 0;
};

}  // namespace meshtime::page
