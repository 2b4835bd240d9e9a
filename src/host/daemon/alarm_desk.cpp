#include "host/daemon/alarm_desk.h"

#include <spdlog/spdlog.h>

#include "host/os/files.h"

namespace meshtime {

AlarmDesk::AlarmDesk(const std::filesystem::path& folder, Device& device, Platform& platform,
                     DiskThread& disk)
    : file_(folder / "alarms"), device_(device), platform_(platform), disk_(disk), board_(device.boot()) {
  try {
    if (!std::filesystem::exists(file_)) return;
    const std::chrono::nanoseconds date = std::chrono::system_clock::now().time_since_epoch();
    const std::chrono::nanoseconds since_saved = std::chrono::file_clock::now() - last_write_time(file_);
    board_.restore(map_file(file_, AlarmBoard::kMaxSavedBytes).bytes, host_now(), date.count(),
                   since_saved.count());
  } catch (const std::runtime_error& error) {
    spdlog::warn("earlier alarms are shown only if another gateway has them: {}", error.what());
  }
}

AlarmDesk::~AlarmDesk() {
  if (recall_) save(host_now());
}

bool AlarmDesk::is_gateway() const {
  return device_.roster()->entry(device_.number()).value_or(RosterEntry{}).gateway;
}

const Roster& AlarmDesk::roster() const {
  return courier_ ? *courier_->newest(device_.roster()) : *device_.roster();
}

void AlarmDesk::review(HostTime now) {
  // With no time, an alarm from the archive cannot be told from one of last week.
  constexpr Nanos kWaitForTime = 30 * kSecond;
  if (!recall_ && !is_gateway()) return;
  if (!recall_) {
    recall_.emplace(platform_.archive_folder(), device_.roster(), !platform_.shares_archive());
    courier_.emplace(device_.roster(), device_.boot(), Uptime{now.ns});
    recall_by_ = now + kWaitForTime;
  }
  const Answer present = device_.answer(platform_.now());
  board_.review(roster(), present, now);
  if (!present.time && now < recall_by_) return;
  for (auto& [proof, was_there] : recall_->take(device_.roster()))
    board_.recall(std::move(proof), roster(), present, now, was_there);
}

void AlarmDesk::carry_roster(std::span<const Bulletin> heard, HostTime now) {
  const Uptime at{now.ns};
  if (!courier_ || (heard.empty() && !courier_->is_due(at) && !board_.is_due(now))) return;
  for (const Bulletin& bulletin : heard) courier_->take(bulletin, at);
  const std::vector<Bulletin> bulletins = courier_->run(*device_.roster(), device_.gateways_in_touch(), at);
  if (!bulletins.empty()) device_.send_bulletins(bulletins, platform_.now());
  board_.set_rivals(courier_->rivals());
}

void AlarmDesk::run() {
  const HostTime now = host_now();
  const auto present = [this] { return device_.answer(platform_.now()); };
  const std::vector<Bulletin> heard = std::exchange(device_.output().bulletins, {});
  carry_roster(heard, now);
  for (const Bulletin& bulletin : heard) board_.take(bulletin, roster(), present, now);
  for (const ArchiveBatch& batch : device_.output().archive) board_.take(batch, roster(), present, now);
  if (recall_ && board_.changes() != *saved_ && now >= save_at_ && saving_.expired()) save(now);
  if (!board_.is_due(now)) return;
  review(now);
  const std::vector<Bulletin> bulletins = board_.run(device_.gateways_in_touch(), now);
  if (!bulletins.empty()) device_.send_bulletins(bulletins, platform_.now());
}

void AlarmDesk::save(HostTime now) {
  auto bytes = std::make_shared<const Bytes>(board_.save(now));
  saving_ = bytes;
  // Stamps wait for the same disk.
  save_at_ = now + std::max(2 * kSecond, std::ssize(*bytes) * 4 * kMicrosecond);
  disk_.run([file = file_, bytes = std::move(bytes), saved = saved_, changes = board_.changes()] {
    try {
      publish_file(file, *bytes, Publish::replace);
      *saved = changes;
    } catch (const std::runtime_error& error) {
      constexpr std::uint64_t kFailed = UINT64_MAX - 1;
      if (saved->exchange(kFailed) != kFailed)
        spdlog::warn("a restart may ring this gateway's latest alarms again: {}", error.what());
    }
  });
}

ipc::Alarms AlarmDesk::list() {
  review(host_now());
  ipc::Alarms all = board_.list(host_now());
  all.is_gateway = is_gateway();
  return all;
}

}  // namespace meshtime
