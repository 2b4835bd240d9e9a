#include "lab/sweep/working_mine.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "lab/describe/describe.h"

namespace meshtime::lab {
namespace {

constexpr std::size_t kMostNeighbours = 30;
constexpr int kCalmSeconds = 160;
constexpr int kAftermathSeconds = 362;  // The accident, and five calm minutes.
constexpr int kFewestFixed = 30;

/// What makes a real mine harder than its plan. They have dice of their own, so they change nothing else.
struct Hardships {
  std::vector<int> rooms;  ///< The devices in each. The tunnels between them are thin.
  int vehicles = 0;        ///< Enough to gather on the main roads.
  bool noisy = false;
  double surveyed = 1;

  [[nodiscard]] int in_rooms() const { return std::accumulate(rooms.begin(), rooms.end(), 0); }
};

/// Rooms and further vehicles take no more than the `spare` devices.
Hardships draw_hardships(Dice& dice, int spare) {
  Hardships drawn;
  if (dice.odds(0.25)) {
    for (int rooms = dice.whole(1, 4); rooms > 0; --rooms) {
      if (const int size = dice.whole(10, 24); drawn.in_rooms() + size <= spare) drawn.rooms.push_back(size);
    }
  } else if (dice.odds(0.3)) {
    drawn.vehicles = dice.whole(spare / 3, spare * 2 / 3);
  }
  drawn.noisy = dice.odds(0.3);
  drawn.surveyed = dice.pick({0.0, 0.0, 0.8, 1.0, 1.0, 1.0});
  return drawn;
}

std::string any_place(Dice& dice, const Layout& layout, int part = 0, int parts = 1) {
  const int fixed = static_cast<int>(layout.fixed_devices());
  const int device = dice.whole(part * fixed / parts, (part + 1) * fixed / parts - 1);
  return text_of(layout, layout.place_of(static_cast<DeviceNumber>(device)));
}

/// Further rows of the layout.
std::string draw_rooms(Dice& dice, const Layout& layout, const std::vector<int>& sizes) {
  std::string csv;
  for (int room = 0; const int size : sizes) {
    const std::string place = any_place(dice, layout, room++, static_cast<int>(sizes.size()));
    for (int bay = 0; bay < size; ++bay)
      csv += fmt::format("room{}-{},{},,{}\n", room, bay, place, layout.spacing_m());
  }
  return csv;
}

/// Machines that spoil up to half of the channels around them, for good.
std::string draw_noise(Dice& dice, const Layout& layout, int channels) {
  std::vector<int> spoilt(static_cast<std::size_t>(dice.whole(channels / 4, channels / 2)));
  std::iota(spoilt.begin(), spoilt.end(), dice.whole(0, channels / 2));
  const std::string place = any_place(dice, layout);
  const int radius_m = dice.whole(100, 300);
  return fmt::format(
      "\n[[event]]\nat_s = 0\ndo = \"jam\"\nwhere = \"{}\"\nradius_m = {}\nchannels = [{}]\nloss = {}\n",
      place, radius_m, fmt::join(spoilt, ", "), dice.real(0.3, 0.6));
}

/// The longest range, up to `steps` devices, at which nobody has too many neighbours.
int range_for(const Layout& layout, int steps) {
  const auto range_m = [&] { return steps * static_cast<int>(layout.spacing_m()) + 5; };
  for (DeviceNumber device = 0; device < layout.fixed_devices(); ++device) {
    while (layout.devices_in(layout.reach(layout.place_of(device), range_m())).size() > kMostNeighbours + 1)
      --steps;
  }
  return range_m();
}

std::string draw_radio(Dice& dice, int range_m, int channels) {
  std::string toml =
      "\n[radio]\nbit_rate = 250_000\nmax_frame_bytes = 116\noverhead_bytes = 17\ntimestamps = \"mac\"\n"
      "switch_us = 192\ndetect_us = 160\nleak_ratio = 2\nchannel_bias_us = 0.5\n";
  toml += fmt::format("interference_m = {}\n", range_m * 3 / 2);
  toml += fmt::format("channels = {}\n", channels);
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
  for (int gateway = 1; gateway < gateways; ++gateway)
    places += fmt::format(", \"{}\"", any_place(dice, layout, gateway, gateways));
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
  int vehicles = dice.whole(0, devices * 15 / 100);
  Dice harder(~seed);
  const Hardships hardships = draw_hardships(harder, devices - vehicles - kFewestFixed);
  vehicles += hardships.vehicles;
  const int spacing_m = shape == Shape::level ? 20 : dice.pick({30, 30, shape == Shape::vein ? 40 : 25});
  std::string csv = draw_workings(dice, shape, devices - vehicles - hardships.in_rooms(), spacing_m);
  const Layout tunnels = parse_layout(csv, "a drawn layout", spacing_m);
  const int range_m = range_for(tunnels, hardships.rooms.empty() ? 125 / spacing_m : harder.whole(2, 3));
  csv += draw_rooms(harder, tunnels, hardships.rooms);
  const Layout layout = parse_layout(csv, "a drawn layout", spacing_m);
  const int settle_s = options.small ? 150 : 240;
  const int accident_s = settle_s + kCalmSeconds;

  std::string toml = fmt::format("seed = {0}\nduration_s = {1}\nsettle_s = {2}\nlayout = \"mine-{0}.csv\"\n",
                                 seed, accident_s + (options.calm ? 0 : kAftermathSeconds), settle_s);
  toml +=
      fmt::format("\n[mine]\nspacing_m = {}\nrange_m = {}\nvehicles = {}\n", spacing_m, range_m, vehicles);
  toml += fmt::format("\n[oscillator]\nshock_ppm = 5\ncalendar_tick_ms = 1000\nbatch_bias_ppm = {}\n",
                      dice.whole(-10, 10));
  const int channels = dice.pick({4, 6, 8, 12, 16, 16});
  toml += draw_radio(dice, range_m, channels);
  toml += fmt::format("\n[roster]\nsurveyed = {}\n", hardships.surveyed);
  toml += "\n[power]\nwork_takes_time = true\n\n[anchor]\nwhere = \"portal\"\ndevices = 3\n";
  toml += draw_gateways(dice, layout);
  toml += fmt::format("\n[load]\nstamps_per_s = {:.1f}\n", devices * dice.real(0.03, 0.12));
  toml += fmt::format("zipf = {}\n", dice.real(0.5, 1));
  if (dice.odds(0.5)) toml += fmt::format("\n[[event]]\nat_s = {}\ndo = \"anchor_down\"\n", settle_s - 30);
  if (hardships.noisy) toml += draw_noise(harder, layout, channels);
  if (!options.calm) toml += draw_accident(dice, layout, accident_s);
  return {shape, toml, csv, accident_s * kSecond};
}

}  // namespace meshtime::lab
