#include "host/daemon/alarm_desk.h"

#include <spdlog/spdlog.h>

#include "host/os/files.h"

namespace meshtime {

AlarmDesk::AlarmDesk(const std::filesystem::path& folder, Device& device, Platform& platform,
                     DiskThread& disk)
    : file_(folder / "alarms"), device_(device), platform_(platform), disk_(disk), board_(device.boot()) {
  try {
    if (std::filesystem::exists(file_))
      board_.restore(map_file(file_, AlarmBoard::kMaxSavedBytes).bytes, host_now(),
                     read_clock(CLOCK_REALTIME));
  } catch (const std::runtime_error& error) {
    spdlog::warn("earlier alarms are shown only if another gateway has them: {}", error.what());
  }
}

void AlarmDesk::run() {
  DeviceOutput& output = device_.output();
  const HostTime now = host_now();
  const auto present = [this] { return device_.answer(platform_.now()); };
  for (const ArchiveBatch& batch : output.archive) board_.take(batch, *device_.roster(), present, now);
  for (const Bulletin& bulletin : std::exchange(output.bulletins, {}))
    board_.take(bulletin, *device_.roster(), present, now);
  if (board_.arrived() != saved_ && now >= save_at_ && saving_.expired()) save(now);
  if (!board_.is_due(now)) return;
  const std::vector<Bulletin> bulletins = board_.run(device_.gateways_in_touch(), now);
  if (!bulletins.empty()) device_.send_bulletins(bulletins, platform_.now());
}

void AlarmDesk::save(HostTime now) {
  saved_ = board_.arrived();
  auto bytes = std::make_shared<const Bytes>(board_.save(now, read_clock(CLOCK_REALTIME)));
  saving_ = bytes;
  // Stamps wait for the same disk.
  save_at_ = now + std::max(2 * kSecond, std::ssize(*bytes) * 4 * kMicrosecond);
  disk_.run([file = file_, bytes = std::move(bytes)] {
    try {
      publish_file(file, *bytes, Publish::replace);
    } catch (const std::runtime_error& error) {
      spdlog::warn("a restart may take the latest alarms off this gateway's page: {}", error.what());
    }
  });
}

ipc::Alarms AlarmDesk::list() const {
  ipc::Alarms all = board_.list(*device_.roster(), host_now());
  all.is_gateway = device_.roster()->entry(device_.number()).value_or(RosterEntry{}).gateway;
  return all;
}

}  // namespace meshtime
