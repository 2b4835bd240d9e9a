#include "host/linux/battery_gauge.h"

#include <fstream>
#include <thread>

#include "common/base/text.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;
using Supply = Battery::Supply;

std::string text_in(const fs::path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

/// The kernel gives each as an `int`.
std::optional<std::int64_t> number_in(const fs::path& file) {
  return parse_number<std::int32_t>(text_in(file));
}

/// A gauge counts charge, in uAh and uA, or energy, in uWh and uW. The two must not be mixed.
void add_count(Battery& battery, const fs::path& supply, const std::string& amount, const std::string& flow) {
  const auto threshold = [&](const char* name) {
    const std::int64_t learned = number_in(supply / (amount + name)).value_or(0);
    return learned > 0 ? learned : number_in(supply / (amount + name + "_design")).value_or(0);
  };
  const std::optional<std::int64_t> now = number_in(supply / (amount + "_now"));
  if (!now || *now < 0) return;
  const std::int64_t empty = threshold("_empty");
  const std::int64_t left = std::max<std::int64_t>(*now - empty, 0);
  if (const std::int64_t range = threshold("_full") - empty; !battery.percent && range > 0)
    battery.percent = std::min<std::int64_t>(100 * left / range, 100);
  // The momentary flow is that of a host that is awake, so only the hardware's mean will do.
  const std::int64_t drawn = std::abs(number_in(supply / (flow + "_avg")).value_or(0));
  if (!battery.hours_left && drawn > 0) battery.hours_left = left / drawn;
}

Battery read_cell(const fs::path& supply) {
  const std::string level = text_in(supply / "capacity_level");
  Battery battery{level == "Low" || level == "Critical" ? Supply::low : Supply::battery};
  if (const auto percent = number_in(supply / "capacity"); percent && *percent >= 0 && *percent <= 100)
    battery.percent = *percent;
  if (const auto seconds = number_in(supply / "time_to_empty_avg"); seconds && *seconds > 0)
    battery.hours_left = *seconds / 3600;
  add_count(battery, supply, "energy", "power");
  add_count(battery, supply, "charge", "current");
  if (!battery.percent) battery.hours_left.reset();
  return battery;
}

}  // namespace

Battery read_supplies(const fs::path& folder) {
  std::vector<Battery> cells;
  bool fed = false;
  bool discharging = false;
  std::error_code none;
  for (fs::directory_iterator each(folder, none), end; each != end; each.increment(none)) {
    const fs::path& supply = each->path();
    // One whose scope is `Device` powers only a mouse, or the like.
    if (text_in(supply / "scope") == "Device" || number_in(supply / "present") == 0) continue;
    const std::string type = text_in(supply / "type");
    if (type != "Battery" && type != "UPS") {
      fed = fed || number_in(supply / "online") > 0;
      continue;
    }
    const std::string status = text_in(supply / "status");
    fed = fed || status == "Charging";
    discharging = discharging || status == "Discharging";
    cells.push_back(read_cell(supply));
  }
  if (fed && !discharging) return {Supply::mains};
  if (cells.empty()) return {};
  return std::ranges::min(cells, {}, [](const Battery& cell) {
    return std::pair(cell.supply != Supply::low, cell.percent.value_or(UINT8_MAX));
  });
}

void BatteryGauge::on_wake() {
  wake_ = host_now() + kSecond;
  if (reading_.valid() && reading_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
    port_->device().set_battery(reading_.get());
    wake_ = asked_ + kHealthPeriod / 2;
  } else if (reading_.valid()) {
    if (host_now() - asked_ > kHealthPeriod) port_->device().set_battery({});
  } else {
    std::packaged_task<Battery()> task([] { return read_supplies(kSuppliesFolder); });
    std::future<Battery> reading = task.get_future();
    try {
      std::thread(std::move(task)).detach();
    } catch (const std::system_error&) {
      return port_->device().set_battery({});
    }
    reading_ = std::move(reading);
    asked_ = host_now();
  }
}

}  // namespace meshtime
