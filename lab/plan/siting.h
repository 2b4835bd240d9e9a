// Devices along a network's tunnels, as the lab lays them out.
#pragma once

#include "lab/plan/network.h"
#include "lab/world/scenario.h"

namespace meshtime::planning {

/// There is a device at each junction, and the others share each run evenly. The layout has their true
/// distances.
struct Siting {
  Siting(const Network& network, double spacing_m);

  struct Site {
    Point position{};
    std::string place;  ///< By the metres along the real tunnel.
  };
  std::string layout_csv = "tunnel,from,to,length_m,devices_at_m\n";
  std::vector<Site> sites;  ///< By the layout's numbers.
};

/// A scenario's fixed devices, each with an even share of the seats and of the random load.
Mesh mesh_of(const lab::Scenario& scenario);
/// As in `decline@300`.
std::string place_in(const lab::Layout& layout, lab::DeviceNumber device);

}  // namespace meshtime::planning
