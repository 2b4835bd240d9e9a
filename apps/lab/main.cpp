// meshtime-lab: the harness that simulates, runs and checks whole mines.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <exception>

#include "apps/lab/commands.h"
#include "common/base/error.h"

namespace meshtime::lab {

void ScenarioArguments::add_to(CLI::App& command) {
  command.add_option("SCENARIO", file, "The scenario's TOML file")->required();
  command.add_option("--seed", seed, "Replaces the scenario's seed")->type_name("N");
  command.add_option("--set", settings, "Replaces a key, as in radio.bias_us=10; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

Scenario ScenarioArguments::load() const {
  std::vector<std::string> overrides = settings;
  if (!seed.empty()) overrides.push_back("seed=" + seed);
  return load_scenario(file, overrides);
}

namespace {

/// A simulation spends much of its time waiting for memory, and huge pages shorten that. The allocator reads
/// its settings only as the program starts. If the program cannot start again, it goes on as it is.
void restart_with_huge_pages(char** argv) {
  constexpr const char* kSettings = "GLIBC_TUNABLES";
  std::error_code error;
  const std::filesystem::path self = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error || std::getenv(kSettings) != nullptr) return;
  if (setenv(kSettings, "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=16777216:glibc.malloc.tcache_count=200",
             0) == 0)
    execv(self.c_str(), argv);
}

int run_command(int argc, char** argv) {
  const std::string_view command = argc > 1 ? argv[1] : "";
  if (command == "sim" || command == "mines") restart_with_huge_pages(argv);
  CLI::App app("Simulates, runs and checks whole mines of meshtime devices.", "meshtime-lab");
  app.require_subcommand(1);
  int exit_code = 0;
  add_check_commands(app, exit_code);
  add_sim_command(app, exit_code);
  add_run_commands(app, exit_code);
  add_sweep_command(app, exit_code);
  add_mines_command(app, exit_code);
  add_hunt_command(app, exit_code);
  add_layout_command(app, exit_code);
  add_plan_command(app, exit_code);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  return exit_code;
}

}  // namespace
}  // namespace meshtime::lab

int main(int argc, char** argv) {
  // An emulated mine may be kept in memory.
  setenv("MESHTIME_TRIAL", "1", 0);  // NOLINT(concurrency-mt-unsafe): there is no other thread yet.
  try {
    return meshtime::lab::run_command(argc, argv);
  } catch (const std::exception& error) {
    (void)std::fprintf(stderr, "meshtime-lab: %s\n", error.what());
    return dynamic_cast<const meshtime::NotProven*>(&error) != nullptr ? 1 : 2;
  }
}
