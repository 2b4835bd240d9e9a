#include "troubled_mines.h"

#include <fmt/core.h>

#include <cmath>
#include <functional>
#include <numbers>

#include "device/roster/builder.h"
#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

/// Devices hear each other only within one part.
enum class Part : std::uint8_t { main, sealed, gone };

class Digger {
 public:
  /// It hears the last two devices on the way to it.
  DeviceId add(std::optional<DeviceId> after, Part part, std::string place, Site site) {
    const auto device = static_cast<DeviceId>(entries.size());
    entries.push_back({.key = test_key(device).public_key,
                       .name = fmt::format("post-{}", device),
                       .gateway = !after,
                       .place = std::move(place)});
    sites_[device] = std::move(site);
    parts_.push_back(part);
    const bool sealed = part == Part::sealed;
    report.devices.push_back({.device = device,
                              .age = part == Part::gone ? 100 * kSecond : 0,
                              .health = {.status = sealed ? Status::holdover : Status::synchronized,
                                         .reason = sealed ? Reason::no_quorum : Reason::none,
                                         .half_width = (sealed ? 960 : 96) * kMicrosecond,
                                         .group_half_width = 88 * kMicrosecond,
                                         .group = std::uint64_t{sealed ? 0x9C07U : 0x5BE1U} << 48U,
                                         .software = software_number(0, 5, 0),
                                         .via = after}});
    for (int step = 0; step < 2 && after; ++step, after = health(*after).via) {
      hear(device, *after);
      hear(*after, device);
    }
    return device;
  }

  Health& health(DeviceId device) { return report.devices.at(device).health; }

  TroubledMine finish(bool surveyed = false) {
    RosterPtr roster = open_roster(build_roster(test_key(~0U), {}, entries, ed25519(), {},
                                                roster_format::kFirstVersion, {}, {}, sites_));
    if (surveyed) {
      std::map<DeviceId, std::set<DeviceId>> links;
      for (const HeardDevice& heard : report.devices)
        links[heard.device] = {heard.neighbours.begin(), heard.neighbours.end()};
      roster = RosterAuthority(test_key(~0U), {}).survey(*roster, links);
    }
    for (HeardDevice& heard : report.devices) {
      heard.health.roster_version = roster->version();
      heard.health.roster_head = head_tag(*roster);
      if (heard.device > 0 && entries[heard.device].gateway && heard.age == 0)
        report.gateways_in_touch.push_back(heard.device);
    }
    return {roster, std::move(report)};
  }

  std::vector<RosterEntry> entries;
  MineReport report{.listening_for = 9'000 * kSecond, .archiving = true, .archived = 123'456};

 private:
  void hear(DeviceId device, DeviceId other) {
    report.devices[device].neighbours.push_back(other);
    if (parts_[device] != Part::gone && parts_[device] != parts_[other]) health(device).lost.push_back(other);
  }

  Sites sites_;
  std::vector<Part> parts_;
};

class LevelDigger : public Digger {
 public:
  explicit LevelDigger(bool with_coordinates) : with_coordinates_(with_coordinates) {}

  /// A turn of the ramp, of 20 devices, and then a drive each way.
  void dig_level(int level) {
    for (int step = 1; step <= 20; ++step) {
      const double turned = step * std::numbers::pi / 10;
      foot_ = post(foot_, Part::main, "ramp", (level - 1) * 20 + step,
                   {95 * std::sin(turned), 95 * std::cos(turned) - 95, -100.0 * (level - 1) - 5 * step});
    }
    dig_drive(level, -1, "west", level == 12 ? Part::sealed : Part::main);
    dig_drive(level, 1, "east", level == 5 ? Part::gone : Part::main);
  }

 private:
  /// 100 devices, and nine crosscuts of 10.
  void dig_drive(int level, int side, std::string_view name, Part beyond) {
    const std::string zone = fmt::format("level {}/{}", level, name);
    std::optional<DeviceId> last = foot_;
    for (int step = 1; step <= 100; ++step) {
      const Part part = step > 35 ? beyond : Part::main;
      const double x = side * (22 + 6 * std::sin(level * 0.4 + side)) * step;
      const double y = 120 * std::sin(x / 900);
      last = post(last, part, zone, step, {x, y, -100.0 * level});
      entries.back().gateway = step % 30 == 25;
      std::optional<DeviceId> inner = last;
      for (int in = 1; in <= 10 && step % 10 == 0 && step < 100; ++in)
        inner = post(inner, part, fmt::format("{}/crosscut {}", zone, step / 10), in,
                     {x, y + 20 * in, -100.0 * level});
    }
  }

  DeviceId post(std::optional<DeviceId> after, Part part, const std::string& zone, int step,
                std::array<double, 3> metres) {
    Site site{{zone}};
    if (with_coordinates_)
      site.position = {std::llround(1000 * metres[0]), std::llround(1000 * metres[1]),
                       std::llround(1000 * metres[2])};
    const DeviceId device = add(after, entries.size() % 1500 == 1077 ? Part::gone : part,
                                fmt::format("{}, {} m", zone, 25 * step), std::move(site));
    const auto percent =
        static_cast<std::uint8_t>(device % 2000 == 650 ? 3 + device / 2000 % 7 : 14 + device * 37 % 87);
    health(device).battery = {Battery::Supply::battery, percent, percent * (150 + device % 70)};
    return device;
  }

  bool with_coordinates_;
  std::optional<DeviceId> foot_;
};

}  // namespace

TroubledMine troubled_line() {
  Digger mine;
  std::optional<DeviceId> last;
  for (DeviceId device = 0; device < 4100; ++device) {
    const bool is_gone = device >= 3850 || (device < 2000 && device % 40 == 20);
    last = mine.add(last, is_gone ? Part::gone : Part::main,
                    fmt::format("<b>Level {}, {} m", device / 100, device % 100 * 30),
                    {{fmt::format("level {}/{}", device / 100, device % 100 < 50 ? "east" : "west")}});
    mine.entries.back().gateway = device % 200 == 0 && device < 3850;
    mine.health(device).too_thin = device / 100 == 20;
    if (device / 100 == 30) mine.health(device).half_width = 480 * kMicrosecond;
  }
  return mine.finish();
}

TroubledMine surveyed_tunnel() {
  Digger mine;
  std::optional<DeviceId> last;
  for (DeviceId device = 0; device < 90; ++device)
    last = mine.add(last, Part::main, fmt::format("<b>decline, {} m", device * 30), {});
  return mine.finish(true);
}

TroubledMine troubled_levels(DeviceId devices, bool with_coordinates) {
  LevelDigger mine(with_coordinates);
  for (int level = 1; mine.entries.size() < devices; ++level) mine.dig_level(level);
  return mine.finish();
}

}  // namespace meshtime
