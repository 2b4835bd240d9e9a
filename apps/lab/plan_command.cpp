// `meshtime-lab plan`: places devices along a mine's centre lines, and predicts how they will do.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>
#include <memory>

#include "apps/lab/commands.h"
#include "common/base/error.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "host/provision/sheet.h"
#include "lab/plan/design_files.h"

namespace meshtime::lab {
namespace {

using namespace planning;

struct PlanArguments {
  std::filesystem::path drawing;
  std::filesystem::path sensors;
  std::filesystem::path out;
  std::string units;
  std::vector<std::string> layers;
  std::vector<double> portal;
  double join_m = 0.5;
  Demand demand;
};

const std::map<std::string, double> kUnits{
    {"m", 1}, {"cm", 0.01}, {"mm", 0.001}, {"ft", 0.3048}, {"in", 0.0254}};

/// Its errors name the file.
auto read_file(const std::filesystem::path& file, const auto& read) {
  const MappedFile mapped = map_file(file, kMaxDrawingBytes);
  try {
    return read(as_text(mapped.bytes));
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("{}: {}", file.string(), error.what()));
  }
}

Design design_from_drawing(const PlanArguments& arguments, bool is_dxf) {
  if (!is_dxf && !arguments.layers.empty()) throw BadInput("--layer is for a DXF file");
  const auto unit_m = arguments.units.empty() ? std::nullopt : std::optional(kUnits.at(arguments.units));
  Drawing drawing;
  Network network = read_file(arguments.drawing, [&](std::string_view text) {
    drawing =
        is_dxf ? read_dxf(text, unit_m, arguments.layers) : read_survey_points(text, unit_m.value_or(1));
    const std::vector<double>& at = arguments.portal;
    return join_lines(
        drawing, arguments.join_m,
        at.empty() ? std::nullopt : std::optional(part_way({}, {at[0], at[1], at[2]}, drawing.unit_m)));
  });
  std::vector<Sensor> sensors;
  if (!arguments.sensors.empty())
    sensors = read_file(arguments.sensors,
                        [&](std::string_view text) { return read_sensors(text, drawing, &network.notes); });
  Design design = design_mine(network, sensors, arguments.demand);
  design.notes.push_back(fmt::format("Sensors: {}.", sensors.size()));
  return design;
}

void run_plan(const PlanArguments& arguments, const CLI::App& command) {
  for (const char* name : {"roster.csv", "layout.csv", "scenario.toml"}) {
    // A roster's spreadsheet gets its keys by hand, and must not be lost.
    if (std::filesystem::exists(arguments.out / name))
      throw BadInput(
          fmt::format("--out {} already holds a {}: use another folder", arguments.out.string(), name));
  }
  const std::string kind = as_keyword(arguments.drawing.extension().string());
  if (kind == ".dwg") throw BadInput("a DWG file cannot be read: save it as ASCII DXF");
  if (kind != ".toml")
    return fmt::print("{}", write_design(design_from_drawing(arguments, kind == ".dxf"), arguments.out));
  for (const char* option :
       {"--sensors", "--years", "--range-m", "--battery-mah", "--units", "--layer", "--portal", "--join-m"}) {
    if (command.count(option) > 0)
      throw BadInput(fmt::format("{} is for centre lines: a scenario's devices are placed already", option));
  }
  fmt::print("{}", write_design(judge_scenario(load_scenario(arguments.drawing), arguments.demand.within_us),
                                arguments.out));
}

}  // namespace

void add_plan_command(CLI::App& app, int& /*exit_code*/) {
  auto arguments = std::make_shared<PlanArguments>();
  CLI::App& command = *app.add_subcommand(
      "plan", "Place relays and gateways along centre lines, and predict how they will do");
  const auto number = [&](const char* name, double& value, double least, double most, const char* help) {
    const CLI::Validator in_range(
        [=](const std::string& text) {
          const double read = parse_number<double>(text).value_or(least - 1);
          return read >= least && read <= most ? "" : fmt::format("it must be from {} to {}", least, most);
        },
        "");
    command.add_option(name, value, help)->check(in_range)->capture_default_str();
  };
  command
      .add_option("LINES", arguments->drawing,
                  "A .dxf file, or a CSV of survey points. A .toml scenario is only judged")
      ->required();
  command.add_option("--out", arguments->out, "The folder for the plan")->required()->type_name("DIR");
  command.add_option("--sensors", arguments->sensors, "A CSV of name, x, y, z and stamps_per_s")
      ->type_name("FILE");
  number("--within-us", arguments->demand.within_us, 1, 1e6, "The half-width that 99% of answers must keep");
  number("--years", arguments->demand.years, 0.01, 100, "How long 99% of the batteries must last");
  number("--range-m", arguments->demand.range_m, 10, 2'000, "How far along a tunnel a radio is surely heard");
  number("--battery-mah", arguments->demand.battery_mah, 1, 1e7, "What a battery holds");
  number("--join-m", arguments->join_m, 0.001, 20, "Lines meet if they come this near");
  command.add_option("--units", arguments->units, "Of the coordinates; by default a DXF file's own, or m")
      ->check(CLI::IsMember(kUnits));
  command.add_option("--layer", arguments->layers, "Read only this layer; may be repeated")
      ->allow_extra_args(false);
  command
      .add_option("--portal", arguments->portal,
                  "Where the feeds and first gateway go; by default the highest dead end")
      ->delimiter(',')
      ->expected(3)
      ->type_name("X,Y,Z");
  command.callback([arguments, &command] { run_plan(*arguments, command); });
}

}  // namespace meshtime::lab
