// `meshtime-lab layout`: reads a scenario without running it, and says what its mine is like.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <memory>

#include "apps/lab/commands.h"
#include "common/base/error.h"
#include "lab/describe/describe.h"

namespace meshtime::lab {
namespace {

void print_layout(const Scenario& scenario) {
  if (const double spacing_m = scenario.layout.spacing_m(); scenario.mine.range_m < spacing_m) {
    throw BadInput(fmt::format("this mine has no links, as range_m = {} is less than spacing_m = {}",
                               scenario.mine.range_m, spacing_m));
  }
  const Mine mine(scenario);
  const check::Setup setup = describe_setup(mine, "");
  std::size_t link_ends = 0;
  std::uint32_t deepest = 0;
  for (DeviceNumber device = 0; device < scenario.layout.fixed_devices(); ++device) {
    link_ends += mine.neighbourhood(device).size() - 1;
    deepest = std::max(deepest, setup.sites[device].depth);
  }
  fmt::print("{} tunnels, {} fixed devices, {} vehicles, {} links, {} hops deep\n", setup.tunnels.size(),
             scenario.layout.fixed_devices(), scenario.mine.vehicles, link_ends / 2, deepest);
  if (const double moved_m = scenario.layout.moved_m(); moved_m > 0.05)
    fmt::print("Lengths and junctions were moved to the nearest device, by up to {:.1f} m\n", moved_m);
  fmt::print("{} s, {} events\n", static_cast<double>(scenario.duration) / 1e9, scenario.events.size());
}

}  // namespace

void add_layout_command(CLI::App& app, int& /*exit_code*/) {
  auto arguments = std::make_shared<ScenarioArguments>();
  CLI::App& command = *app.add_subcommand("layout", "Check a scenario and its layout without running them");
  arguments->add_to(command);
  command.callback([arguments] { print_layout(arguments->load()); });
}

}  // namespace meshtime::lab
