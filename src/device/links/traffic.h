// How a vehicle keeps down what it costs the fixed devices, where there are many like it.
#pragma once

#include <memory>
#include <span>

#include "device/links/contact.h"
#include "device/links/crowd.h"

namespace meshtime {

/// Whether it should speak only in its main rounds. What counts is how many its sources serve, which their
/// sequels say. A liar can make one up, and the vehicle's upper edge is then two rounds older.
class Traffic {
 public:
  void hear_sequel(std::int64_t vehicles, const Pace& pace, Counter now);
  [[nodiscard]] bool is_heavy(Counter now) const { return now < heavy_until_; }

 private:
  Counter heavy_until_{-kMaxCounter};
};

/// With so many fixed devices in range. It needs three at a time.
std::size_t sources_wanted(std::size_t in_range);

/// Sets `Contact::source`, for a vehicle in heavy traffic that speaks in `slot`.
void choose_sources(std::span<const std::unique_ptr<Contact>> contacts, const Crowd& crowd, std::int64_t slot,
                    const Pace& pace, Counter now);

}  // namespace meshtime
