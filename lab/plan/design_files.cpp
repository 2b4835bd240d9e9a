#include "lab/plan/design_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "host/monitor/plan_page.h"
#include "host/os/files.h"
#include "host/planning/weak_spots_text.h"
#include "host/provision/details.h"
#include "host/provision/sheet.h"

namespace meshtime::planning {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMostFallsShown = 5;

std::string roster_csv(const Design& design) {
  std::string csv = "key,name,role,zones,place,x,y,z,sensors\n";
  for (const Post& post : design.mesh.posts) {
    const auto [x, y, z] = post.position.value_or(Point{});
    csv += fmt::format(",{},{},,{},{:.2f},{:.2f},{:.2f},{}\n", post.name,
                       role_of({.anchor = post.anchor, .gateway = post.gateway}), post.place, x, y, z,
                       csv_text(fmt::to_string(fmt::join(design.sensors[post.device], "; "))));
  }
  return csv;
}

/// Each device as the control room's map takes it.
Json devices_json(const Design& design) {
  Json devices = Json::array();
  for (const Post& post : design.mesh.posts) {
    const double current_ma = design.prediction.currents_ma[post.device];
    devices.push_back(
        {{"device", post.device},
         {"name", post.name},
         {"role", post.gateway ? "gateway" : "fixed"},
         {"anchor", post.anchor},
         {"place", post.place},
         {"position", post.position ? Json(*post.position) : Json()},
         {"neighbours", design.mesh.links[post.device]},
         {"sensors", design.sensors.empty() ? Json::array() : Json(design.sensors[post.device])},
         {"stamps_per_s", post.stamps_per_s},
         {"half_width_us", design.prediction.widths_us[post.device]},
         {"current_ma", current_ma > 0 ? Json(current_ma) : Json()}});
  }
  return devices;
}

}  // namespace

std::string write_design(const Design& design, const std::filesystem::path& folder) {
  const Prediction& predicted = design.prediction;
  const std::vector<Post>& posts = design.mesh.posts;
  const auto gateways = std::ranges::count(posts, true, &Post::gateway);
  const auto years = [&](double current_ma) { return years_at(current_ma, design.battery_mah); };
  WeakSpots spots = find_weak_spots(design.mesh);
  spots.notes.emplace_back(
      "Voters are taken to be spread evenly. The real draw may give a side one more or less.");

  Json json = Json::parse(weak_spots_json(spots, design.mesh));
  json.update(Json{{"gateways", gateways},
                   {"spacing_m", design.spacing_m > 0 ? Json(design.spacing_m) : Json()},
                   {"within_us", design.mesh.within_us},
                   {"half_width_p99_us", predicted.width_p99_us},
                   {"current_p50_ma", predicted.current_p50_ma},
                   {"current_p99_ma", predicted.current_p99_ma},
                   {"battery_p50_years", years(predicted.current_p50_ma)},
                   {"battery_p99_years", years(predicted.current_p99_ma)},
                   {"most_hops_to_a_gateway", gateways > 0 ? Json(predicted.most_hops) : Json()},
                   {"busiest_gateway_stamps_per_s", predicted.busiest_gateway_per_s},
                   {"plan_notes", design.notes},
                   {"devices", devices_json(design)}});
  const std::string text = json.dump(-1, ' ', false, Json::error_handler_t::replace);
  const auto write = [&](const char* name, std::string_view content) {
    publish_file(folder / name, bytes_of(content), Publish::replace);
  };
  std::filesystem::create_directories(folder);
  write("plan.json", text + "\n");
  write("plan.html", monitor::plan_page(text));

  std::string said = fmt::format("{} devices, of which {} {}", posts.size(), gateways,
                                 gateways == 1 ? "is a gateway" : "are gateways");
  if (design.spacing_m > 0) said += fmt::format(", at most {} m apart", design.spacing_m);
  said += fmt::format(".\nPredicted, in calm:\n  half-width   {:.0f} us at p99\n", predicted.width_p99_us);
  if (predicted.current_p50_ma > 0) {
    said += fmt::format("  current      {:.2f} mA for the median device, and {:.2f} at p99\n",
                        predicted.current_p50_ma, predicted.current_p99_ma);
    said += fmt::format("  batteries    {:.1f} years for the median device, and {:.1f} at p99\n",
                        years(predicted.current_p50_ma), years(predicted.current_p99_ma));
  }
  if (gateways > 0) {
    said += fmt::format("  gateways     at most {} hops away; the busiest takes {:.1f} stamps a second\n",
                        predicted.most_hops, predicted.busiest_gateway_per_s);
  }
  for (const std::string& note : design.notes) said += note + "\n";
  said += fmt::format("\n{}\n\nThe map: {}\n", fmt::join(weak_spots_lines(spots, kMostFallsShown), "\n"),
                      (folder / "plan.html").string());
  if (design.layout_csv.empty()) return said;
  write("roster.csv", roster_csv(design));
  write("layout.csv", design.layout_csv);
  write("scenario.toml", design.scenario_toml);
  return said + fmt::format(
                    "The devices, whose keys are yet to be filled in: {}\nTo check the predictions, give "
                    "`meshtime-lab sim` {}\n",
                    (folder / "roster.csv").string(), (folder / "scenario.toml").string());
}

}  // namespace meshtime::planning
