#include "host/monitor/batteries.h"

#include <fmt/format.h>

#include <algorithm>

namespace meshtime::monitor {
namespace {

using Supply = Battery::Supply;

/// A month or two of a cell that lasts a year or two.
constexpr int kLowPercent = 10;

std::string life_text(std::uint64_t hours) {
  const std::uint64_t days = hours / 24;
  if (days < 2) return fmt::format("{} h", hours);
  return days < 90 ? fmt::format("{} days", days) : fmt::format("{} months", days * 12 / 365);
}

double usual_hours_of_a_percent(const MineView& mine) {
  std::vector<double> rates;
  for (const DeviceView& view : mine.devices) {
    const auto [supply, percent, hours] = view.battery();
    if (hours && percent && *percent > 0) rates.push_back(static_cast<double>(*hours) / *percent);
  }
  const auto middle = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, middle);
  return rates.empty() ? 1 : *middle;
}

}  // namespace

bool is_low(const Battery& battery) {
  return battery.supply == Supply::low || (battery.percent && *battery.percent <= kLowPercent);
}

std::string_view supply_name(const Battery& battery) {
  return battery.supply == Supply::unknown ? "unknown"
         : battery.supply == Supply::mains ? "mains"
                                           : "battery";
}

std::string battery_text(const Battery& battery) {
  if (!battery.percent)
    return is_low(battery) ? "low" : battery.supply == Supply::mains ? "mains" : "unknown";
  return fmt::format("{}%{}", *battery.percent,
                     battery.hours_left ? ", " + life_text(*battery.hours_left) : "");
}

std::vector<const DeviceView*> change_next(const MineView& mine) {
  std::vector<const DeviceView*> cells;
  for (const DeviceView& view : mine.devices) {
    if (view.battery().percent || is_low(view.battery())) cells.push_back(&view);
  }
  const auto life = [usual = usual_hours_of_a_percent(mine)](const DeviceView* view) {
    const Battery battery = view->battery();
    const int percent = battery.percent.value_or(0);
    return std::tuple(!is_low(battery),
                      battery.hours_left ? static_cast<double>(*battery.hours_left) : usual * percent,
                      percent, view->device);
  };
  const auto end = cells.begin() + std::min<std::ptrdiff_t>(std::ssize(cells), kCellsListed);
  std::ranges::partial_sort(cells, end, {}, life);
  return {cells.begin(), end};
}

std::string batteries_summary(const MineView& mine) {
  constexpr std::array kKinds{"low", "with charge to spare", "on mains", "of unknown level"};
  std::array<std::size_t, kKinds.size()> counts{};
  for (const DeviceView& view : mine.devices) {
    const Battery battery = view.battery();
    if (!view.parked)
      ++counts.at(is_low(battery) ? 0 : battery.percent ? 1 : battery.supply == Supply::mains ? 2 : 3);
  }
  std::vector<std::string> parts;
  for (std::size_t kind = 0; kind < kKinds.size(); ++kind) {
    if (counts.at(kind) > 0) parts.push_back(fmt::format("{} {}", counts.at(kind), kKinds.at(kind)));
  }
  return parts.empty() ? "" : fmt::format("Batteries: {}.", fmt::join(parts, ", "));
}

}  // namespace meshtime::monitor
