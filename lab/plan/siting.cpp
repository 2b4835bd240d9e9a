#include "lab/plan/siting.h"

#include <fmt/format.h>

#include <cmath>
#include <map>

#include "common/base/error.h"
#include "device/roster/rules.h"
#include "lab/world/cast.h"
#include "lab/world/mine.h"

namespace meshtime::planning {
namespace {

constexpr std::size_t kMostDevices = 30'000;

double to_micrometres(double metres) { return std::round(metres * 1e6) / 1e6; }

/// Walks along the drives. A row of the layout ends with its drive, or at the last device that has its name.
class Walker {
 public:
  Walker(const Network& network, double spacing_m, Siting& siting)
      : network_(network), spacing_m_(spacing_m), siting_(siting), places_(network.junctions) {
    const Run& mouth = network.drives.at(0).at(0);
    places_[mouth.from] = "portal";
    siting.sites.push_back({mouth.path.at(0), "portal"});
  }

  void walk(const Drive& drive) {
    here_ = places_[drive.front().from];
    std::string to;
    for (const Run& run : drive) {
      const double length_m = run.path.length_m();
      const int gaps = std::max(1, static_cast<int>(std::ceil(length_m / spacing_m_ - 1e-6)));
      to = places_[run.to];
      for (int gap = 1; gap <= gaps; ++gap)
        step(run.path.between(length_m * (gap - 1) / gaps, length_m * gap / gaps), gap < gaps || to.empty());
      if (to.empty()) places_[run.to] = here_;
    }
    end_row(to);
  }

 private:
  struct Row {
    std::string drawn;
    std::string name;  ///< Unlike any other's.
    std::string from;
    double length_m = 0;
    std::vector<double> devices_at_m;
    double named_m = 0;  ///< From where the line of that name begins.
  };

  void step(const Path& gap, bool to_new_device) {
    const std::string& drawn = network_.names[gap.last_line()];
    if (row_ && row_->drawn != drawn && to_new_device) end_row("");
    if (!row_) {
      std::size_t first = gap.points().size() - 1;
      while (first > 0 && network_.names[gap.line_to(first)] == drawn) --first;
      // No drawn name has a tilde.
      row_ = {.drawn = drawn,
              .name = ++uses_[drawn] == 1 ? drawn : fmt::format("{}~{}", drawn, uses_[drawn]),
              .from = here_,
              .named_m = -gap.metres_to(first)};
    }
    row_->length_m += gap.length_m();
    row_->named_m += gap.length_m();
    if (!to_new_device) return;
    here_ = fmt::format("{}@{}", row_->name, row_->devices_at_m.emplace_back(to_micrometres(row_->length_m)));
    siting_.sites.push_back({gap.points().back(), fmt::format("{} at {:.0f} m", row_->name, row_->named_m)});
    if (siting_.sites.size() > kMostDevices) {
      throw BadInput(
          fmt::format("{:.0f} km of tunnel need over {} devices, which is the most that can be planned",
                      network_.length_m / 1000, kMostDevices));
    }
  }

  void end_row(const std::string& to) {
    ensure(row_.has_value(), "a drive has a gap");
    siting_.layout_csv +=
        fmt::format("{},{},{},{},{}{}\n", row_->name, row_->from, to, to_micrometres(row_->length_m),
                    fmt::join(row_->devices_at_m, " "), row_->devices_at_m.empty() ? "none" : "");
    row_.reset();
  }

  const Network& network_;
  double spacing_m_;
  Siting& siting_;
  std::vector<std::string> places_;  ///< Of the junctions so far, in the layout.
  std::string here_;
  std::optional<Row> row_;
  std::map<std::string, int> uses_;
};

}  // namespace

Siting::Siting(const Network& network, double spacing_m) {
  Walker walker(network, spacing_m, *this);
  for (const Drive& drive : network.drives) walker.walk(drive);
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
