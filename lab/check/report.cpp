#include "lab/check/report.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "lab/check/tables.h"

namespace meshtime::check {
namespace {

using Json = nlohmann::ordered_json;

/// JSON has no infinity, so that is the string "inf". NaN is null.
Json number(double value) {
  if (std::isinf(value)) return "inf";
  if (std::abs(value) < 1e15 && value == std::floor(value)) return static_cast<std::int64_t>(value);
  return std::round(value * 1e6) / 1e6;
}

Json broken_promises(const Analysis& analysis) {
  Json kinds = Json::array();
  for (const auto& [breach, tally] : analysis.violations.by_kind()) {
    Json first = Json::array();
    for (const Violation& one : tally.first) {
      first.push_back(
          {{"t_s", analysis.index.seconds(one.true_ns)}, {"device", one.device}, {"detail", one.detail}});
    }
    kinds.push_back({{"promise", breach.promise},
                     {"kind", breach.name},
                     {"meaning", breach.meaning},
                     {"count", tally.count},
                     {"first", first}});
  }
  return kinds;
}

Json report_of(const Analysis& analysis) {
  const Setup& setup = analysis.index.setup();
  Json report{{"version", 1},
              {"scenario", setup.scenario},
              {"mode", setup.mode},
              {"seed", setup.seed},
              {"devices", setup.sites.size()},
              {"start_ns", std::to_string(setup.start_ns)},
              {"duration_s", number(in_seconds(setup.duration_ns))},
              {"settle_s", number(in_seconds(setup.settle_ns))},
              {"violations", analysis.violations.total()},
              {"broken", broken_promises(analysis)},
              {"notes", analysis.index.outcome().notes}};
  for (const auto& [name, value] : analysis.figures) report[name] = number(value);
  Json& goals = report["goals"] = Json::array();
  for (const Goal& goal : analysis.goals) {
    goals.push_back({{"about", goal.about},
                     {"figure", goal.figure},
                     {"value", number(goal.value)},
                     {"unit", goal.unit},
                     {"limit", limit_of(goal)},
                     {"missed", goal.missed()}});
  }
  return report;
}

}  // namespace

void write_report(const Analysis& analysis, const std::filesystem::path& folder) {
  write_tables(analysis, folder);
  write_file(folder / "report.json",
             report_of(analysis).dump(2, ' ', false, Json::error_handler_t::replace) + "\n");
}

}  // namespace meshtime::check
