#include "lab/plan/design.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "common/base/error.h"
#include "host/planning/currents.h"
#include "host/planning/traffic.h"
#include "host/planning/weak_spots.h"
#include "host/planning/widths.h"
#include "lab/plan/siting.h"

namespace meshtime::planning {
namespace {

/// Neighbours on each side. With two, one bad link widens all that lies beyond it; more than six crowd the
/// air.
constexpr int kFewestInRange = 3;
constexpr int kMostInRange = 6;
/// The model's error. A plan keeps this much in hand where it can.
constexpr double kHeadroom = 1.2;
/// Beyond this, a stamp takes over about 20 s to reach an archive.
constexpr int kMostHopsToAGateway = 20;
constexpr std::size_t kDevicesForEachGateway = 10;
constexpr double kLongestCableM = 100;

constexpr std::string_view kScenario = R"(# Written by meshtime-lab plan. The radio is 802.15.4.
duration_s = 600
settle_s = 240
layout = "layout.csv"

[mine]
spacing_m = {spacing}
range_m = {range}

[oscillator]
shock_ppm = 5
calendar_tick_ms = 1000
batch_bias_ppm = 5

[radio]
bit_rate = 250_000
max_frame_bytes = 116
overhead_bytes = 17
timestamps = "mac"
channels = 16
switch_us = 192
detect_us = 160
interference_m = {interference:.1f}
leak_ratio = 2
faded_share = 0.1
channel_bias_us = 0.5

[power]
work_takes_time = true
battery_mah = {battery}

[anchor]
where = "portal"
devices = {anchors}
)";

double quantile(std::vector<double> values, double share) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[static_cast<std::size_t>(std::ceil(share * static_cast<double>(values.size()))) - 1];
}

PostId greatest(const std::vector<double>& values) {
  return static_cast<PostId>(std::ranges::max_element(values) - values.begin());
}

/// A plan at one spacing.
class Draft {
 public:
  Draft(const Network& network, const std::vector<Sensor>& sensors, const Demand& demand, int in_range)
      : demand_(demand) {
    design.spacing_m = std::floor(demand.range_m / in_range * 2) / 2;
    design.battery_mah = demand.battery_mah;
    const Siting siting(network, design.spacing_m);
    design.layout_csv = siting.layout_csv;
    design.scenario_toml = fmt::format(
        fmt::runtime(kScenario), fmt::arg("spacing", design.spacing_m), fmt::arg("range", demand.range_m),
        fmt::arg("interference", 1.52 * demand.range_m), fmt::arg("battery", demand.battery_mah),
        fmt::arg("anchors", std::min<std::size_t>(siting.sites.size(), 3)));
    const lab::Scenario scenario = lab::parse_scenario(design.scenario_toml, design.layout_csv);
    Mesh& mesh = design.mesh = mesh_of(scenario);
    ensure(mesh.posts.size() == siting.sites.size(), "the layout has a device for each site");
    mesh.within_us = demand.within_us;
    for (Post& post : mesh.posts) {
      lab_places_.push_back(std::exchange(post.place, siting.sites[post.device].place));
      post.position = siting.sites[post.device].position;
    }
    mesh.posts[0].gateway = true;
    cable(sensors);
    design.prediction = predict(mesh);
  }

  /// Adds gateways until the loads and currents are met. Otherwise it says why they cannot be.
  std::optional<std::string> add_gateways(double headroom) {
    Mesh& mesh = design.mesh;
    const double most_ma = years_at(1, demand_.battery_mah) / demand_.years / headroom;
    const std::size_t most_gateways = mesh.posts.size() / kDevicesForEachGateway + 2;
    for (;;) {
      const Traffic traffic(mesh);
      design.prediction = predict(mesh);
      const std::vector<std::pair<double, PostId>> strained = strains(traffic, most_ma);
      if (strained.empty()) return std::nullopt;
      // One new gateway relieves its neighbours' too, so only the worst get one at a time.
      bool added = false;
      for (const auto& [strain, post] : std::span(strained).first((strained.size() + 3) / 4))
        added = !std::exchange(mesh.posts[relief_for(post, traffic)].gateway, true) || added;
      if (!added || traffic.gateways.size() >= most_gateways) return why_not(traffic);
    }
  }

  Design finish() {
    std::string gateways;
    std::string sensors;
    for (const Post& post : design.mesh.posts) {
      const std::string& place = lab_places_[post.device];
      if (post.gateway) gateways += fmt::format("  \"{}\",\n", place);
      if (post.stamps_per_s > 0)
        sensors += fmt::format("  {{where = \"{}\", stamps_per_s = {:.6g}}},\n", place, post.stamps_per_s);
    }
    design.scenario_toml +=
        fmt::format("\n[gateways]\nwhere = [\n{}]\n\n[load]\nsensors = [\n{}]\n", gateways, sensors);
    return std::move(design);
  }

  Design design;

 private:
  void cable(const std::vector<Sensor>& sensors) {
    std::vector<Post>& posts = design.mesh.posts;
    design.sensors.resize(posts.size());
    for (const Sensor& sensor : sensors) {
      const auto apart_m = [&](const Post& post) { return distance_m(*post.position, sensor.position); };
      Post& nearest = *std::ranges::min_element(posts, {}, apart_m);
      if (apart_m(nearest) > kLongestCableM + design.spacing_m / 2) {
        throw BadInput(
            fmt::format("the sensor {} is {:.0f} m from the nearest device, {}: check its coordinates",
                        sensor.name, apart_m(nearest), post_text(nearest)));
      }
      nearest.stamps_per_s += sensor.stamps_per_s;
      design.sensors[nearest.device].push_back(sensor.name);
    }
  }

  /// For each gateway that is asked too much of, or whose devices are, the worst post. The worst come first.
  [[nodiscard]] std::vector<std::pair<double, PostId>> strains(const Traffic& traffic, double most_ma) const {
    const Prediction& predicted = design.prediction;
    const double most_per_s = kNearCapacity * gateway_capacity(design.mesh.ratings);
    std::map<PostId, std::pair<double, PostId>> worst;
    for (const PostId post : traffic.hops.order) {
      const double current_ma = busiest_current(predicted.current_p50_ma, predicted.currents_ma[post]);
      const double strain = std::max({traffic.stamps_per_s[post] / most_per_s,
                                      static_cast<double>(traffic.hops.count[post]) / kMostHopsToAGateway,
                                      predicted.current_p99_ma > most_ma ? current_ma / most_ma : 0});
      if (strain > 1)
        worst[traffic.gateway_of[post]] = std::max(worst[traffic.gateway_of[post]], {strain, post});
    }
    std::vector<std::pair<double, PostId>> strained;
    strained.reserve(worst.size());
    for (const auto& [gateway, strain] : worst) strained.push_back(strain);
    std::ranges::sort(strained, std::greater());
    return strained;
  }

  /// A post that is worn out by its own sensors needs mains itself.
  [[nodiscard]] PostId relief_for(PostId post, const Traffic& traffic) const {
    const Post& strained = design.mesh.posts[post];
    return !strained.gateway && strained.stamps_per_s > traffic.stamps_per_s[post] / 3
               ? post
               : best_new_gateway(traffic, traffic.gateway_of[post]);
  }

  [[nodiscard]] std::string why_not(const Traffic& traffic) const {
    const Mesh& mesh = design.mesh;
    const double capacity = kNearCapacity * gateway_capacity(mesh.ratings);
    if (const PostId busiest = greatest(traffic.stamps_per_s); traffic.stamps_per_s[busiest] > capacity) {
      return fmt::format(
          "even with {} gateways, {} would take {:.1f} stamps a second, and a plan gives one at most "
          "{:.0f}. Put several readings in one stamp",
          traffic.gateways.size(), post_text(mesh.posts[busiest]), traffic.stamps_per_s[busiest], capacity);
    }
    const double current_ma = design.prediction.current_p99_ma;
    return fmt::format(
        "even with {} gateways, 99% of the batteries would last only {:.1f} years, and the first to "
        "fail would be that of {}. Ask for fewer years or stamps, or give --battery-mah {:.0f}",
        traffic.gateways.size(), years_at(current_ma, demand_.battery_mah),
        post_text(mesh.posts[greatest(design.prediction.currents_ma)]),
        std::ceil(demand_.years / years_at(current_ma, 1) / 1000) * 1000);
  }

  const Demand& demand_;
  std::vector<std::string> lab_places_;
};

}  // namespace

double years_at(double current_ma, double battery_mah) { return battery_mah / current_ma / (365.25 * 24); }

Prediction predict(const Mesh& mesh) {
  const Traffic traffic(mesh);
  Prediction made{predict_widths(mesh.links, datums_of(mesh)), predict_currents(mesh, traffic)};
  std::vector<double> on_batteries;
  std::ranges::copy_if(made.currents_ma, std::back_inserter(on_batteries), [](double ma) { return ma > 0; });
  made.width_p99_us = quantile(made.widths_us, 0.99);
  made.current_p50_ma = quantile(on_batteries, 0.5);
  made.current_p99_ma = busiest_current(made.current_p50_ma, quantile(on_batteries, 0.99));
  made.most_hops = std::ranges::max(traffic.hops.count);
  for (const PostId gateway : traffic.gateways)
    made.busiest_gateway_per_s = std::max(made.busiest_gateway_per_s, traffic.stamps_per_s[gateway]);
  return made;
}

Design design_mine(const Network& network, const std::vector<Sensor>& sensors, const Demand& demand) {
  std::optional<std::string> why_not;
  std::optional<Design> narrowest;
  for (const auto& [width_headroom, life_headroom] :
       {std::pair(kHeadroom, kHeadroom), {kHeadroom, 1}, {1, kHeadroom}, {1, 1}}) {
    for (int in_range = kFewestInRange; in_range <= kMostInRange; ++in_range) {
      Draft draft(network, sensors, demand, in_range);
      const double width_us = draft.design.prediction.width_p99_us;
      if (!narrowest || width_us < narrowest->prediction.width_p99_us) narrowest = draft.design;
      if (width_us * width_headroom > demand.within_us) continue;
      // More relays only draw more current.
      if ((why_not = draft.add_gateways(life_headroom))) break;
      Design design = draft.finish();
      if (width_headroom < kHeadroom || life_headroom < kHeadroom) {
        design.notes.push_back(fmt::format(
            "The {} has under 20% in hand, which is the model's error: simulate this plan before you buy it.",
            width_headroom < kHeadroom ? "half-width" : "battery life"));
      }
      design.notes.insert(design.notes.end(), network.notes.begin(), network.notes.end());
      return design;
    }
  }
  if (why_not) throw NotProven("no plan meets the demand: " + *why_not);
  const Prediction& best = narrowest->prediction;
  const Post& widest = narrowest->mesh.posts[greatest(best.widths_us)];
  if (std::isinf(best.width_p99_us))
    throw NotProven("no plan meets the demand: the mine is too small for each device to hear two others");
  throw NotProven(
      fmt::format("no plan meets the demand: the narrowest, with devices {} m apart, is predicted to have "
                  "{:.0f} us, and is widest at {}. A width grows with the hops from the portal's feeds, so "
                  "use a radio of longer range, or ask for --within-us {:.0f}",
                  narrowest->spacing_m, best.width_p99_us, post_text(widest), std::ceil(best.width_p99_us)));
}

Design judge_scenario(const lab::Scenario& scenario, double within_us) {
  Design design{mesh_of(scenario)};
  design.mesh.within_us = within_us;
  design.prediction = predict(design.mesh);
  design.battery_mah = scenario.power.value_or(lab::PowerSettings{}).battery_mah;
  design.notes.emplace_back(
      "The figures are those of 802.15.4 on batteries, with no vehicles or events, whatever the scenario "
      "has.");
  return design;
}

}  // namespace meshtime::planning
