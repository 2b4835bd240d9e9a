// meshtimed: one device of a mine, on a Linux host.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>

#include "common/base/error.h"
#include "common/base/invariant.h"
#include "common/utc/leap_list.h"
#include "host/linux/linux_host.h"
#include "log.h"

namespace {

int run(int argc, char** argv) {
  CLI::App app("One device of a meshtime mine: keeps time with its neighbours and stamps events.",
               "meshtimed");
  std::string file = "/etc/meshtime/meshtimed.toml";
  bool check_only = false;
  app.add_option("-c,--config", file, "The configuration file")->capture_default_str();
  app.add_flag("--check", check_only, "Check the configuration, the key, the roster and the host, then exit");
  app.set_version_flag("--version", "meshtimed " MESHTIME_VERSION);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }

  const meshtime::Config config = meshtime::load_config(file);
  meshtime::check_device(config);
  if (check_only) {
    for (const std::string& doubt : meshtime::doubts_about_host(config)) spdlog::warn("{}", doubt);
    std::cout << file << ": ok\n";
    return 0;
  }
  // Neither a closed log nor a limit on file size should stop the clock.
  (void)std::signal(SIGPIPE, SIG_IGN);
  (void)std::signal(SIGXFSZ, SIG_IGN);
  meshtime::outlive_broken_invariants();
  meshtime::read_leap_lists_in_background();
  meshtime::run_on_host(config);
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  int code = 1;
  try {
    meshtime::start_log();
    code = run(argc, argv);
  } catch (const meshtime::BadInput& error) {
    spdlog::error("{}", error.what());
    code = 2;
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
  spdlog::default_logger()->flush();
  return code;
}
