// The figures of `[power]`, over the fixed battery devices that were never faulty.
#include <algorithm>
#include <set>

#include "lab/check/figures.h"

namespace meshtime::check {

void add_power(const Outcome& outcome, Figures& figures) {
  constexpr double kHoursInYear = 365.25 * 24;
  std::set<Device> faulty;
  for (const FaultRow& fault : outcome.faults) faulty.insert(fault.device);
  std::vector<PowerRow> rows = outcome.power;
  std::erase_if(rows, [&](const PowerRow& row) {
    return outcome.setup.sites.at(row.device).vehicle || faulty.contains(row.device);
  });
  if (rows.empty()) return;
  std::vector<double> currents;
  std::vector<double> busy;
  for (const PowerRow& row : rows) {
    currents.push_back(row.current_ma());
    busy.push_back(row.busy_share);
  }
  // Each split is that of the one device at the percentile, so its parts add up.
  for (const auto& [name, share] : {std::pair<std::string, double>{"p50", 0.5}, {"p99", 0.99}, {"max", 1}}) {
    const double current = percentile(currents, share);
    const PowerRow& row = *std::min_element(rows.begin(), rows.end(), [&](const auto& a, const auto& b) {
      return std::abs(a.current_ma() - current) < std::abs(b.current_ma() - current);
    });
    figures["current_" + name + "_ma"] = current;
    figures["current_" + name + "_listening_ma"] = row.listening_ma;
    figures["current_" + name + "_sending_ma"] = row.sending_ma;
    figures["current_" + name + "_cryptography_ma"] = row.cryptography_ma;
    figures["current_" + name + "_calls_ma"] = row.calls_ma;
    figures["current_" + name + "_flash_ma"] = row.flash_ma;
    figures["current_" + name + "_base_ma"] = row.base_ma;
    figures["battery_" + name + "_years"] = row.battery_mah / current / kHoursInYear;
    figures["busy_" + name + "_share"] = percentile(busy, share);
  }
}

}  // namespace meshtime::check
