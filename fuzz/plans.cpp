// A planner's files: centre lines as DXF or CSV, then a form feed, and then the sensors.
#include "common/base/text.h"
#include "fuzz/checks.h"
#include "fuzz/targets.h"
#include "host/planning/weak_spots.h"
#include "lab/plan/design.h"

namespace meshtime::fuzz {
namespace {

/// A larger mine takes longer, and finds nothing more.
constexpr double kLongestPlannedM = 3'000;

void plan(const planning::Drawing& drawing, std::string_view sensors) {
  const planning::Network network = planning::join_lines(drawing, 0.5, {});
  const auto listed =
      sensors.empty() ? std::vector<planning::Sensor>() : planning::read_sensors(sensors, drawing);
  if (network.length_m > kLongestPlannedM) return;
  try {
    const planning::Design design = planning::design_mine(network, listed, {});
    (void)planning::find_weak_spots(design.mesh);
    (void)lab::parse_scenario(design.scenario_toml, design.layout_csv);
  } catch (const BadInput& error) {
    ensure(std::string_view(error.what()).starts_with("the sensor"), "the lab reads a plan's scenario");
  }
}

}  // namespace

void plans(ByteView input) {
  const std::string_view text = as_text(input);
  const std::string_view lines = text.substr(0, text.find('\f'));
  const std::string_view sensors = text.substr(std::min(lines.size() + 1, text.size()));
  allowing_refusal([&] { plan(planning::read_dxf(lines, {}, {}), sensors); });
  allowing_refusal([&] { plan(planning::read_survey_points(lines, 1), sensors); });
}

}  // namespace meshtime::fuzz
