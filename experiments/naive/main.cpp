// Runs a naive protocol, or the product, on the lab's world and under its checker.
#include <fmt/format.h>

#include <map>

#include "common/base/error.h"
#include "experiments/naive/naive_core.h"
#include "lab/liar/liars.h"
#include "lab/sim/simulation.h"

namespace meshtime::naive {
namespace {

void run(const std::vector<std::string>& arguments) {
  const std::map<std::string, lab::CoreFactory> protocols{{"averaging", naive_cores(Protocol::averaging)},
                                                          {"fusion", naive_cores(Protocol::fusion)},
                                                          {"face-value", naive_cores(Protocol::face_value)},
                                                          {"product", lab::make_device}};
  if (arguments.size() < 3 || !protocols.contains(arguments[0])) {
    throw BadInput("usage: meshtime-naive averaging|fusion|face-value|product SCENARIO OUT [KEY=VALUE]...");
  }
  std::vector<std::string> overrides{"load.stamps_per_s=0"};
  overrides.insert(overrides.end(), arguments.begin() + 3, arguments.end());
  lab::Scenario scenario = lab::load_scenario(arguments[1], overrides);
  std::erase_if(scenario.events, [](const lab::Event& event) { return event.action == lab::Action::burst; });
  const lab::SimOptions options{.cores = protocols.at(arguments[0]), .liars = lab::make_liar, .threads = 0};
  fmt::print("{}", lab::simulate(scenario, options, arguments[2]).judgement.summary);
}

}  // namespace
}  // namespace meshtime::naive

int main(int argc, char** argv) {
  try {
    meshtime::naive::run({argv + 1, argv + argc});
    return 0;
  } catch (const std::exception& error) {
    (void)std::fprintf(stderr, "meshtime-naive: %s\n", error.what());
    return 2;
  }
}
