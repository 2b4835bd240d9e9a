#include "accident_summary.h"

#include <fmt/core.h>

#include "device/roster/signed_roster.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using namespace inquiry;

/// Only none is 0%, and only all is 100%.
std::string share(std::uint64_t some, std::uint64_t all) {
  const std::uint64_t tenths = some == 0 ? 0 : std::max<std::uint64_t>(1000 * some / all, 1);
  return fmt::format("{}.{}%", tenths / 10, tenths % 10);
}

std::optional<Nanos> half_width_at(const SideTally& side, std::size_t percent) {
  const std::vector<Nanos>& all = side.half_widths;
  return all.empty() ? std::nullopt : std::optional(all[all.size() * percent / 100]);
}

std::string some_of(const std::vector<DeviceId>& devices, const Roster& roster) {
  constexpr std::size_t kNamed = 3;
  std::string text;
  for (const DeviceId device : std::span(devices).first(std::min(kNamed, devices.size()))) {
    const std::string name = roster.entry(device).value_or(RosterEntry{}).name;
    text += (text.empty() ? "" : ", ") + (name.empty() ? std::to_string(device) : printable(name));
  }
  return devices.size() > kNamed ? text + "..." : text;
}

void print_tally(const SideTally& side) {
  if (side.events > 0) {
    print_row("  Tight",
              fmt::format("{} mine-wide; {} in mesh time alone, and {} in their groups",
                          share(side.tight, side.events), share(side.tight_in_mesh_time, side.events),
                          share(side.tight_in_group, side.events)));
    if (!side.half_widths.empty()) {
      print_row("  Half-width", fmt::format("mine-wide, the median is {} and p99 is {}; {} have none",
                                            format_span(half_width_at(side, 50).value_or(0)),
                                            format_span(half_width_at(side, 99).value_or(0)),
                                            share(side.no_interval, side.events)));
    }
    print_row("  Ordered", fmt::format("{} against the event before; {} are in doubt",
                                       share(side.ordered, side.events), share(side.in_doubt, side.events)));
  }
  print_row("  Missing",
            fmt::format("{} of the entries that are known ({}); {} logs have open tails, which may hide more",
                        share(side.lost_entries, side.lost_entries + side.entries), side.lost_entries,
                        side.open_tails));
}

}  // namespace

void print_sides(const std::vector<SideTally>& sides, const Parts& parts, const Roster& roster) {
  const std::size_t count = parts.devices.size();
  print_row("Sides", count == 0   ? "unknown, as the archive has no trails of that span"
                     : count == 1 ? "one: logged links joined all the devices that were heard"
                                  : fmt::format("{}, with no logged link between them at {}", count,
                                                format_time(parts.at, false)));
  for (std::size_t each = 0; each < sides.size(); ++each) {
    const SideTally& side = sides[each];
    if (side.devices.empty()) continue;
    print_row(each < count ? fmt::format("Side {}", each + 1) : "Unheard then",
              fmt::format("{} events, and {} devices: {}", side.events, side.devices.size(),
                          some_of(side.devices, roster)));
    print_tally(side);
  }
}

Json sides_in_json(const std::vector<SideTally>& sides) {
  Json all = Json::array();
  for (const SideTally& side : sides) {
    if (side.devices.empty()) continue;
    Json devices = Json::array();
    for (const DeviceId device : side.devices) devices.push(device);
    all.push(Json::object()
                 .set("heard", &side != &sides.back())
                 .set("devices", devices)
                 .set("events", side.events)
                 .set("tight", side.tight)
                 .set("tight_in_mesh_time", side.tight_in_mesh_time)
                 .set("tight_in_group", side.tight_in_group)
                 .set("no_interval", side.no_interval)
                 .set("half_width_p50_ns", Json::nanos(half_width_at(side, 50)))
                 .set("half_width_p99_ns", Json::nanos(half_width_at(side, 99)))
                 .set("ordered", side.ordered)
                 .set("in_doubt", side.in_doubt)
                 .set("entries", side.entries)
                 .set("missing_entries", side.lost_entries)
                 .set("open_tails", side.open_tails));
  }
  return all;
}

}  // namespace meshtime::cli
