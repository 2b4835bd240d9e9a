// The subcommands of meshtime-lab, each in its own file, and the arguments that they share.
#pragma once

#include <string>
#include <vector>

#include "lab/world/scenario.h"

namespace CLI {  // NOLINT(readability-identifier-naming): the library's name.
class App;
}

namespace meshtime::lab {

/// `SCENARIO [--seed N] [--set KEY=VALUE]...`
struct ScenarioArguments {
  std::string file;
  std::string seed;
  std::vector<std::string> settings;

  /// This object must outlive the parsing.
  void add_to(CLI::App& command);
  /// Throws BadInput.
  [[nodiscard]] Scenario load() const;
};

// Each adds a subcommand whose callback sets `exit_code`, or throws BadInput.
void add_check_commands(CLI::App& app, int& exit_code);
void add_hunt_command(CLI::App& app, int& exit_code);
void add_layout_command(CLI::App& app, int& exit_code);
void add_mines_command(CLI::App& app, int& exit_code);
void add_plan_command(CLI::App& app, int& exit_code);
void add_run_commands(CLI::App& app, int& exit_code);
void add_sim_command(CLI::App& app, int& exit_code);
void add_sweep_command(CLI::App& app, int& exit_code);

}  // namespace meshtime::lab
