// Places relays and gateways along a mine's tunnels, until the model says that they meet a demand.
#pragma once

#include "lab/plan/network.h"
#include "lab/world/scenario.h"

namespace meshtime::planning {

struct Demand {
  double within_us = 200;
  double years = 1;  ///< That 99% of the batteries must last.
  double range_m = 125;
  double battery_mah = 19'000;
};

/// What the model predicts of a mine in calm.
struct Prediction {
  std::vector<double> widths_us;
  std::vector<double> currents_ma;  ///< 0 on mains.
  double width_p99_us = 0;
  double current_p50_ma = 0;
  double current_p99_ma = 0;
  int most_hops = 0;  ///< To a gateway.
  double busiest_gateway_per_s = 0;
};
Prediction predict(const Mesh& mesh);
double years_at(double current_ma, double battery_mah);

struct Design {
  Mesh mesh;
  Prediction prediction;
  double battery_mah = 0;
  std::vector<std::string> notes;
  // Only for a mine that was planned here:
  double spacing_m = 0;
  std::string layout_csv;
  std::string scenario_toml;
  std::vector<std::vector<std::string>> sensors;  ///< Those that are cabled to each post.
};

/// Throws NotProven, saying why, if no plan meets the demand, and BadInput for a sensor in no tunnel.
Design design_mine(const Network& network, const std::vector<Sensor>& sensors, const Demand& demand);
/// The same for a scenario whose devices are placed already. It leaves out vehicles and events.
Design judge_scenario(const lab::Scenario& scenario, double within_us);

}  // namespace meshtime::planning
