#include "host/linux/battery_gauge.h"

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "host/os/test_folder.h"

namespace meshtime {
namespace {

using enum Battery::Supply;

/// Each word is a supply's attribute and its value, as in `BAT0/type=Battery`.
Battery battery_of(const std::string& attributes) {
  const TestFolder folder;
  std::istringstream words(attributes);
  for (std::string word; words >> word;) {
    const std::filesystem::path file = folder.path / word.substr(0, word.find('='));
    create_directories(file.parent_path());
    std::ofstream(file) << word.substr(word.find('=') + 1) << '\n';
  }
  return read_supplies(folder.path);
}

TEST(BatteryGauge, TakesWhicheverAttributesADriverGives) {
  EXPECT_EQ(battery_of("b/type=Battery b/capacity=37 b/time_to_empty_avg=7300"), (Battery{battery, 37, 2}));
  EXPECT_EQ(
      battery_of("b/type=Battery b/charge_now=4750000 b/charge_full_design=19000000 b/current_avg=-950"),
      (Battery{battery, 25, 5000}));
  EXPECT_EQ(
      battery_of(
          "b/type=UPS b/energy_now=60 b/energy_empty=20 b/energy_full=100 b/power_now=9 b/current_avg=1"),
      (Battery{battery, 50}));
  EXPECT_EQ(battery_of("b/type=Battery b/capacity_level=Critical"), Battery{low});
  EXPECT_EQ(battery_of("a/type=Battery a/capacity=80 b/type=Battery b/capacity=20"), (Battery{battery, 20}));
}

TEST(BatteryGauge, MakesNothingUp) {
  EXPECT_EQ(battery_of(""), Battery{});
  EXPECT_EQ(battery_of("mouse/type=Battery mouse/scope=Device mouse/capacity=3"), Battery{});
  EXPECT_EQ(battery_of("b/type=Battery b/present=0 b/capacity=0"), Battery{});
  EXPECT_EQ(battery_of("b/type=Battery b/capacity=255 b/energy_now=5 b/charge_full=10 b/voltage_now=3600000"),
            Battery{battery});
}

TEST(BatteryGauge, IsOnMainsOnlyWhileNoCellDrains) {
  const std::string both = "ac/type=USB ac/online=2 b/type=Battery b/capacity=5 b/status=";
  EXPECT_EQ(battery_of(both + "Full"), Battery{mains});
  EXPECT_EQ(battery_of(both + "Discharging"), (Battery{battery, 5}));
}

}  // namespace
}  // namespace meshtime
