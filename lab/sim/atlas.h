// Divides the mine into regions, and works out how soon a happening in one can be felt in another.
#pragma once

#include <cstdint>
#include <vector>

#include "lab/world/scenario.h"

namespace meshtime::lab {

using Contacts = std::vector<std::vector<DeviceNumber>>;

/// The frames that one region sends to another.
struct Border {
  std::uint32_t from = 0;
  std::uint32_t to = 0;
  /// For each seat of the region `from`, the least time from a step there to the start of such a frame.
  std::vector<Nanos> lead;
  std::vector<std::uint32_t> nearest_first;  ///< The seats, by their lead.
};

/// A border's frames can lead to a frame into some region no sooner than `lag` after they start.
struct Threat {
  std::uint32_t border = 0;
  Nanos lag = 0;
};

struct Territory {
  std::vector<DeviceNumber> seats;
  std::vector<std::uint32_t> borders;  ///< Those that lead out of it.
  std::vector<Threat> threats;         ///< From other regions' borders, the nearest first.
};

struct Address {
  std::uint32_t region = 0;
  std::uint32_t seat = 0;
};

/// How the mine is divided affects speed alone, never a result.
struct Atlas {
  std::vector<Address> addresses;  ///< By device.
  std::vector<Territory> regions;
  std::vector<Border> borders;
};

/// A region for each fixed device: connected pieces of about `size`, whatever is cut. Regions are numbered
/// from 0, neighbours close together.
std::vector<std::uint32_t> divide(const Scenario& scenario, std::size_t size);

/// Puts each vehicle with a device that it is near. `least_hop` is the least time for news to cross a link.
Atlas draw_atlas(const std::vector<std::uint32_t>& fixed_regions, const Contacts& contacts, Nanos least_hop);

}  // namespace meshtime::lab
