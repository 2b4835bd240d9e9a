// Times each step of `meshtime mine`, GO, the page and /metrics, in calm and with a quarter of the mine
// silent.
#include <fmt/core.h>

#include "device/roster/test_mine.h"
#include "host/monitor/metrics.h"
#include "host/monitor/mine_page.h"
#include "host/monitor/readiness.h"
#include "host/os/host_clock.h"

namespace meshtime {
namespace {

constexpr DeviceId kPerGateway = 100;

/// With zones, and a survey.
RosterPtr roster_of(DeviceId devices) {
  std::vector<RosterEntry> entries;
  Sites sites;
  std::map<DeviceId, std::set<DeviceId>> links;
  for (DeviceId device = 0; device < devices; ++device) {
    entries.push_back({.key = test_key(device).public_key,
                       .name = fmt::format("post-{}", device),
                       .gateway = device % kPerGateway == 0,
                       .place = fmt::format("drive {}, {} m", device / 50, device % 50 * 30)});
    sites[device].zones = {fmt::format("level-{}/drive-{}", device / 500, device / 50)};
    for (DeviceId other = device - std::min(device, 4U); other < std::min(device + 5, devices); ++other) {
      if (other != device) links[device].insert(other);
    }
  }
  const RosterAuthority authority(test_key(~0U), {});
  return authority.survey(*authority.set_sites(*open_roster(build_roster(test_key(~0U), {}, entries)), sites),
                          links);
}

MineReport report_of(const Roster& roster, DeviceId silent) {
  MineReport report{.listening_for = 1000 * kSecond, .archiving = true};
  for (DeviceId device = 0; device < roster.size(); ++device) {
    const Health health{.status = Status::synchronized,
                        .half_width = (silent > 0 ? 900 : 100) * kMicrosecond,
                        .group_half_width = 100 * kMicrosecond,
                        .roster_version = roster.version(),
                        .roster_head = head_tag(roster)};
    const Nanos age = (device + silent >= roster.size() ? 200 : 10) * kSecond;
    report.devices.push_back({device, device / kPerGateway * kPerGateway, age, health, roster.links(device)});
    if (device % kPerGateway == 0) report.gateways_in_touch.push_back(device);
  }
  return report;
}

auto timed(std::string_view name, const auto& step) {
  const HostTime began = host_now();
  auto result = step();
  fmt::print("  {:<10}{:>6} ms\n", name, (host_now() - began) / kMillisecond);
  return result;
}

void measure(const Roster& made, DeviceId silent) {
  using namespace monitor;
  fmt::print("{} devices, {} silent\n", made.size(), silent);
  const ipc::Reply reply{.body = ipc::Mine{.report = report_of(made, silent)}};
  const Bytes file = roster_bytes(made);
  const RosterPtr roster = timed("roster", [&] { return open_roster(file); });
  const Bytes sent = timed("daemon", [&] { return ipc::encode(reply); });
  const auto mine = timed("decode", [&] { return std::get<ipc::Mine>(ipc::decode_reply(sent).body); });
  const MineView view = timed(
      "judge", [&] { return judge_mine(mine.report.value_or(MineReport{}), *roster, 0, kDefaultWithin); });
  const Demand demand{.place = "level-1/drive-12"};
  const std::vector<DeviceId> zone = timed("zone", [&] { return devices_to_ask(view, demand); });
  timed("ways", [&] {
    return RollCall(
               mine.report.value_or(MineReport{}), *roster, 0, zone, false, [] { return 0; }, 0)
        .run(0);
  });
  timed("go", [&] { return judge_readiness(view, demand, {}, 0); });
  timed("json", [&] { return mine_json(view, {}); });
  timed("page", [&] { return mine_page(view, {}); });
  timed("metrics", [&] {
    std::vector<Metric> metrics;
    add_mine_metrics(metrics, view);
    return to_prometheus(metrics);
  });
}

}  // namespace
}  // namespace meshtime

int main() try {
  for (const meshtime::DeviceId devices : {2000U, 20'000U}) {
    const meshtime::RosterPtr roster = meshtime::roster_of(devices);
    for (const meshtime::DeviceId silent : {0U, devices / 4}) meshtime::measure(*roster, silent);
  }
  return 0;
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
