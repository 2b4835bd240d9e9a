#include "lab/plan/siting.h"

#include <fmt/format.h>

#include <cmath>

#include "common/base/error.h"
#include "device/roster/rules.h"
#include "lab/world/cast.h"
#include "lab/world/mine.h"

namespace meshtime::planning {

Siting::Siting(const Network& network, double spacing_m) {
  constexpr std::size_t kMostDevices = 30'000;
  std::vector<std::string> places(network.junctions);
  const Run& mouth = network.drives.at(0).runs.at(0);
  places[mouth.from] = "portal";
  sites.push_back({mouth.path.at(0), "portal"});
  for (const Drive& drive : network.drives) {
    double steps = 0;
    double metres = 0;
    std::string to;
    for (const Run& run : drive.runs) {
      const double length_m = run.path.length_m();
      const int gaps = std::max(1, static_cast<int>(std::ceil(length_m / spacing_m - 1e-6)));
      to = places[run.to];
      for (int gap = 1; gap <= (to.empty() ? gaps : gaps - 1); ++gap) {
        const double along = length_m * gap / gaps;
        sites.push_back({run.path.at(along), fmt::format("{} at {:.0f} m", drive.name, metres + along)});
      }
      steps += gaps;
      metres += length_m;
      if (to.empty()) places[run.to] = fmt::format("{}@{}", drive.name, steps * spacing_m);
      if (sites.size() > kMostDevices) {
        throw BadInput(
            fmt::format("{:.0f} km of tunnel need over {} devices, which is the most that can be planned",
                        network.length_m / 1000, kMostDevices));
      }
    }
    layout_csv +=
        fmt::format("{},{},{},{}\n", drive.name, places[drive.runs.front().from], to, steps * spacing_m);
  }
}

std::string place_in(const lab::Layout& layout, lab::DeviceNumber device) {
  const lab::Place place = layout.place_of(device);
  return device == 0 ? "portal" : fmt::format("{}@{}", layout.tunnels()[place.tunnel].name, place.metres);
}

Mesh mesh_of(const lab::Scenario& scenario) {
  const lab::Mine mine(scenario);
  const lab::DeviceNumber fixed = scenario.layout.fixed_devices();
  const MineRules rules = lab::Cast(scenario).rules();
  const Seats seats = seats_of(std::vector<DeviceId>(std::min<std::size_t>(fixed, kMaxVoters)), rules);
  Mesh mesh{.quorum = static_cast<double>(seats.quorum()), .ratings = rules.ratings};
  double at_random = scenario.stamps_per_s;
  for (const auto& [device, per_s] : scenario.sensors) at_random -= per_s;
  for (lab::DeviceNumber device = 0; device < fixed; ++device) {
    mesh.posts.push_back(
        {.device = device,
         .name = lab::name_of(device),
         .place = place_in(scenario.layout, device),
         .gateway = scenario.is_gateway(device),
         .anchor = scenario.anchor && std::ranges::binary_search(scenario.anchor->fed, device),
         .seats = static_cast<double>(seats.voters.size()) / fixed,
         .stamps_per_s = std::max(at_random, 0.0) / fixed});
    std::vector<PostId>& links = mesh.links.emplace_back();
    for (const lab::Nearby& other : mine.neighbourhood(device)) {
      if (other.device != device) links.push_back(other.device);
    }
  }
  for (const auto& [device, per_s] : scenario.sensors) mesh.posts[device].stamps_per_s += per_s;
  return mesh;
}

}  // namespace meshtime::planning
