#include "lab/run/share.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <fstream>

#include "common/base/error.h"
#include "host/os/address_list.h"
#include "lab/check/table_writer.h"
#include "lab/device/udp.h"
#include "lab/run/limits.h"
#include "lab/world/cast.h"

namespace meshtime::lab::processes {
namespace {

/// Host time for which devices may have run after the last tally that reached the disk.
constexpr Nanos kUnloggedSpan = 5 * kSecond;
constexpr Nanos kLongestGap = 600 * kSecond;

std::uint32_t listening_address(const Plan& plan) {
  return plan.hosts.empty() ? htonl(INADDR_LOOPBACK) : bind_address(plan.hosts, plan.self);
}

/// Fills in the board's routes, and returns this host's devices.
std::vector<DeviceNumber> route(const Plan& plan, const std::vector<HostIndex>& homes, const Board& board) {
  const auto ports = plan.hosts.empty() ? std::vector<std::uint16_t>{} : assign_ports(plan.hosts, homes);
  const Cast cast(plan.scenario);
  std::vector<DeviceNumber> devices;
  for (DeviceNumber device = 0; device < homes.size(); ++device) {
    Route& route = board.route(device);
    route.id = cast.id_of(device);
    route.host = homes[device];
    route.local = homes[device] == plan.self;
    route.fixed = !plan.hosts.empty();
    const bool by_loopback = route.local && board.bind_address() == htonl(INADDR_ANY);
    route.address = route.fixed && !by_loopback ? plan.hosts[homes[device]].address : htonl(INADDR_LOOPBACK);
    if (route.fixed) route.port = ports[device];
    if (route.local) devices.push_back(device);
  }
  return devices;
}

/// Real gateways learn each other's addresses over the cable, and tell them to mirrors.
void publish_gateways(const Plan& plan, const std::vector<HostIndex>& homes, const Board& board,
                      const MineFolder& folder) {
  const Cast cast(plan.scenario);
  std::string list;
  for (const DeviceNumber gateway : plan.scenario.gateways) {
    list += fmt::format("{} {}\n", cast.id_of(gateway),
                        endpoint_text(plan.hosts[homes[gateway]].address, board.route(gateway).port));
  }
  check::write_file(folder.path() / kAddressListFile, list);
  for (const DeviceNumber gateway : plan.scenario.gateways) {
    if (homes[gateway] == plan.self) check::write_file(folder.of(gateway) / kAddressListFile, list);
  }
}

bool goes_on(const Plan& plan, const History& history, const std::vector<DeviceNumber>& devices) {
  if (!history.opened || (!plan.stay_up && (plan.hosts.empty() || history.closed))) return false;
  const entry::Opened& opened = *history.opened;
  if (pack(opened.source) != pack(Source::of(plan.scenario)) || opened.hosts != plan.host_count() ||
      opened.devices.list() != devices) {
    throw BadInput(plan.folder.string() +
                   " holds a mine with another scenario, seed or share: remove it, or use another folder");
  }
  return true;
}

}  // namespace

Share::Share(Plan wanted)
    : plan(std::move(wanted)),
      mine(plan.scenario),
      board(plan.scenario.devices(), plan.speed, listening_address(plan)),
      folder(plan.folder) {
  if (plan.scenario.mirrored && plan.hosts.empty())
    throw BadInput("mirrored gateways need fixed ports: give --hosts, with a list of one if need be");
  const std::vector<HostIndex> homes = place_devices(mine, plan.host_count(), plan.placement);
  devices = route(plan, homes, board);
  board.pace().slack = board.true_span(plan.slack);
  board.append(pack(Source::of(plan.scenario)));
  if (plan.stay_up || !plan.hosts.empty()) history = History::read(folder.path());
  if (!goes_on(plan, history, devices)) {
    history = {};
    folder.clear();
  }
  for (const std::string& warning : check_capacity(measure_capacity(folder.path()), plan, devices.size())) {
    fmt::print(stderr, "warning: {}\n", warning);
  }
  // The logbook comes first, since it marks the folder as the lab's.
  std::ofstream(folder.path() / kLogbookFile, history.opened ? std::ios::app : std::ios::trunc).flush();
  folder.provision(plan.scenario, devices);
  if (plan.scenario.mirrored) publish_gateways(plan, homes, board, folder);
}

std::optional<Epoch> Share::resumed() const {
  if (!history.opened) return std::nullopt;
  const Shift& last = history.shifts.back();
  Nanos gap = read_clock(CLOCK_REALTIME) - last.tally.wall;
  // Only other hosts can tell how long this one was away. True time must never run backward.
  if (plan.hosts.empty()) gap = history.closed ? 0 : std::clamp(gap, kUnloggedSpan, kLongestGap);
  if (gap < 0 || last.tally.wall == 0) gap = kUnloggedSpan;
  const double now = static_cast<double>(last.tally.at) + static_cast<double>(gap) * history.opened->speed;
  const double elapsed = std::max(now, static_cast<double>(last.to)) / plan.speed;
  return Epoch{history.opened->run, host_now() - static_cast<Nanos>(elapsed)};
}

}  // namespace meshtime::lab::processes
