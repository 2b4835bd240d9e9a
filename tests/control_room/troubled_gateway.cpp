// Stands in for the daemon of a gateway that hears 4,100 devices in a line, 500 of them in trouble. It makes
// a roster and a socket in the folder that it is given, and answers every request with its table.
#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>

#include "device/roster/builder.h"
#include "device/roster/test_mine.h"
#include "host/ipc/channel.h"
#include "host/ipc/protocol.h"
#include "host/os/folder.h"
#include "host/provision/folder.h"

namespace meshtime {
namespace {

constexpr DeviceId kDevices = 4100;
/// The last 250 are cut off, and 50 others are dead.
constexpr DeviceId kCutAt = 3850;

bool is_gone(DeviceId device) { return device >= kCutAt || (device < 2000 && device % 40 == 20); }

MineReport table(const Roster& roster, Nanos tick) {
  MineReport report{.listening_for = 9'000 * kSecond, .archiving = true, .archived = 123'456};
  for (DeviceId device = 0; device < kDevices; ++device) {
    HeardDevice& heard = report.devices.emplace_back();
    heard = {.device = device, .age = ((is_gone(device) ? 100 : 0) + tick % 40) * kSecond};
    heard.health = {.status = Status::synchronized,
                    .reason = Reason::none,
                    .too_thin = device >= 2000 && device < 2100,
                    .half_width = (device >= 3000 && device < 3100 ? 480 : 96) * kMicrosecond,
                    .group_half_width = 88 * kMicrosecond,
                    .roster_version = roster.version(),
                    .roster_head = head_tag(roster)};
    for (const DeviceId beside : {device - 2, device - 1, device + 1, device + 2}) {
      if (beside >= kDevices) continue;
      heard.neighbours.push_back(beside);
      if (is_gone(beside) && !is_gone(device)) heard.health.lost.push_back(beside);
    }
  }
  return report;
}

[[noreturn]] void serve(const std::filesystem::path& folder) {
  std::vector<RosterEntry> entries;
  Sites sites;
  for (DeviceId device = 0; device < kDevices; ++device) {
    sites[device].zones = {fmt::format("level {}/{}", device / 100, device % 100 < 50 ? "east" : "west")};
    entries.push_back({.key = test_key(device).public_key,
                       .name = fmt::format("post-{}", device),
                       .place = fmt::format("<b>Level {}, {} m", device / 100, device % 100 * 30)});
  }
  entries[0].gateway = true;
  const RosterPtr roster = open_roster(
      build_roster(test_key(~0U), {}, entries, ed25519(), {}, roster_format::kFirstVersion, {}, {}, sites));
  save_roster(folder / kRosterFile, *roster);
  const Descriptor listener = bind_local(folder / ipc::kSocketFile, SOCK_STREAM, 0600);
  listen(listener.get(), 16);
  for (Nanos tick = 0;; ++tick) {
    pollfd waiting{.fd = listener.get(), .events = POLLIN};
    poll(&waiting, 1, -1);
    ipc::Channel client{Descriptor(accept(listener.get(), nullptr, nullptr))};
    client.queue(encode(ipc::Reply{1, ipc::Mine{0, table(*roster, tick), roster->head()}}));
    waiting.fd = client.fd();
    poll(&waiting, 1, -1);
    client.fill();
    for (waiting.events = POLLOUT; client.flush() && client.unsent() > 0;) poll(&waiting, 1, -1);
  }
}

}  // namespace
}  // namespace meshtime

int main(int count, char** words) {  // NOLINT(bugprone-exception-escape): that fails the test, as it should.
  if (count == 2) meshtime::serve(words[1]);
  return 2;
}
