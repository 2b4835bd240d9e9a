#include "lab/sweep/working_mine.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/describe/describe.h"

namespace meshtime::lab {
namespace {

constexpr std::size_t kMostNeighbours = 30;
constexpr int kCalmSeconds = 160;
constexpr int kAftermathSeconds = 140;

/// The longest range, up to `steps` devices, at which nobody has too many neighbours.
int range_for(const Layout& layout, int steps) {
  const auto range_m = [&] { return steps * static_cast<int>(layout.spacing_m()) + 5; };
  for (DeviceNumber device = 0; device < layout.fixed_devices(); ++device) {
    while (layout.devices_in(layout.reach(layout.place_of(device), range_m())).size() > kMostNeighbours + 1)
      --steps;
  }
  return range_m();
}

std::string draw_radio(Dice& dice, int range_m) {
  std::string toml =
      "\n[radio]\nbit_rate = 250_000\nmax_frame_bytes = 116\noverhead_bytes = 17\ntimestamps = \"mac\"\n"
      "switch_us = 192\ndetect_us = 160\nleak_ratio = 2\nchannel_bias_us = 0.5\n";
  toml += fmt::format("interference_m = {}\n", range_m * 3 / 2);
  toml += fmt::format("channels = {}\n", dice.pick({4, 6, 8, 12, 16, 16}));
  const double most_loss = dice.pick({0.08, 0.2});
  toml += fmt::format("loss = {}\n", dice.real(0.02, most_loss));
  toml += fmt::format("faded_share = {}\n", dice.real(0, 0.1));
  return toml;
}

/// One at the portal, and the others spread over the workings.
std::string draw_gateways(Dice& dice, const Layout& layout) {
  const int fixed = static_cast<int>(layout.fixed_devices());
  const int gateways = 1 + fixed / dice.whole(50, 110);
  std::string places = "\"portal\"";
  for (int gateway = 1; gateway < gateways; ++gateway) {
    const int device = dice.whole(gateway * fixed / gateways, (gateway + 1) * fixed / gateways - 1);
    places += fmt::format(", \"{}\"", text_of(layout, layout.place_of(static_cast<DeviceNumber>(device))));
  }
  return fmt::format("\n[gateways]\nwhere = [{}]\n", places);
}

/// A tremor that those around it stamp. It then brings the roof down on up to 20 devices, or blocks the way.
std::string draw_accident(Dice& dice, const Layout& layout, int at_s) {
  const Place place =
      layout.place_of(static_cast<DeviceNumber>(dice.whole(1, static_cast<int>(layout.fixed_devices()) - 1)));
  std::vector<Nearby> nearest = layout.devices_in(layout.reach(place, 1e9));
  std::ranges::stable_sort(nearest, {}, &Nearby::distance_m);
  const auto felt_by = static_cast<std::size_t>(dice.real(0.1, 0.5) * static_cast<double>(nearest.size()));
  const std::string where = fmt::format("where = \"{}\"", text_of(layout, place));
  const std::string around = fmt::format("{}\nradius_m = {}", where, nearest[felt_by].distance_m);
  const auto event = [&](int after_s, std::string_view action, const std::string& keys) {
    return fmt::format("\n[[event]]\nat_s = {}\ndo = \"{}\"\n{}\n", at_s + after_s, action, keys);
  };
  std::string toml = event(0, "shock", around + "\nppm = 5");
  toml += event(0, "burst", fmt::format("{}\nstamps_each = {}\nwithin_s = 2", around, dice.whole(2, 10)));
  toml += event(0, "burst", where + "\nradius_m = 60\nstamps_each = 1\nwithin_s = 1\nurgent = true");
  if (dice.odds(0.3)) toml += event(2, "gateway_down", around + "\nfor_s = 60");
  if (dice.odds(0.4)) return toml + event(2, "cut", where + "\nfor_s = 60");
  nearest.resize(static_cast<std::size_t>(
      dice.whole(3, std::min(check::kFallDevices, static_cast<int>(nearest.size()) / 5))));
  std::vector<DeviceNumber> buried(nearest.size());
  std::ranges::transform(nearest, buried.begin(), &Nearby::device);
  return toml + event(2, "kill", fmt::format("devices = [{}]", fmt::join(buried, ", ")));
}

}  // namespace

WorkingMine draw_working_mine(std::uint64_t seed, WorkingOptions options) {
  Dice dice(seed);
  const auto shape = static_cast<Shape>(seed % kShapeNames.size());
  const int devices = options.small ? dice.whole(40, 80) : dice.whole(100, 400);
  const int vehicles = dice.whole(0, devices * 15 / 100);
  const int spacing_m = shape == Shape::level ? 20 : dice.pick({30, 30, shape == Shape::vein ? 40 : 25});
  const std::string csv = draw_workings(dice, shape, devices - vehicles, spacing_m);
  const Layout layout = parse_layout(csv, "a drawn layout", spacing_m);
  const int range_m = range_for(layout, 125 / spacing_m);
  const int settle_s = options.small ? 150 : 240;
  const int accident_s = settle_s + kCalmSeconds;

  std::string toml = fmt::format("seed = {0}\nduration_s = {1}\nsettle_s = {2}\nlayout = \"mine-{0}.csv\"\n",
                                 seed, accident_s + (options.calm ? 0 : kAftermathSeconds), settle_s);
  toml +=
      fmt::format("\n[mine]\nspacing_m = {}\nrange_m = {}\nvehicles = {}\n", spacing_m, range_m, vehicles);
  toml += fmt::format("\n[oscillator]\nshock_ppm = 5\ncalendar_tick_ms = 1000\nbatch_bias_ppm = {}\n",
                      dice.whole(-10, 10));
  toml += draw_radio(dice, range_m);
  toml += "\n[power]\nwork_takes_time = true\n\n[anchor]\nwhere = \"portal\"\ndevices = 3\n";
  toml += draw_gateways(dice, layout);
  toml += fmt::format("\n[load]\nstamps_per_s = {:.1f}\n", devices * dice.real(0.03, 0.12));
  toml += fmt::format("zipf = {}\n", dice.real(0.5, 1));
  if (dice.odds(0.5)) toml += fmt::format("\n[[event]]\nat_s = {}\ndo = \"anchor_down\"\n", settle_s - 30);
  if (!options.calm) toml += draw_accident(dice, layout, accident_s);
  return {shape, toml, csv, accident_s * kSecond};
}

}  // namespace meshtime::lab
