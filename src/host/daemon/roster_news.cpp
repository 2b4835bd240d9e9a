#include "host/daemon/roster_news.h"

#include <spdlog/spdlog.h>

#include "device/node/device.h"
#include "device/roster/signed_roster.h"
#include "host/os/files.h"
#include "host/os/folder.h"

namespace meshtime {
namespace {

constexpr Nanos kAfterFailure = 5 * kSecond;
constexpr std::uint64_t kRoomToSave = 1 << 20;

bool has_room(const std::filesystem::path& folder) {
  const auto room = room_in(folder);
  return room && !room->read_only && room->bytes >= kRoomToSave;
}

}  // namespace

RosterNews::RosterNews(const std::filesystem::path& folder, const Device& device, DiskThread& disk)
    : file_(folder / "roster.heard"),
      device_(device),
      disk_(disk),
      known_(device.roster()),
      had_room_(has_room(folder)) {
  try {
    if (!exists(file_)) return;
    const KnownRosters saved =
        KnownRosters::decode(map_file(file_, SIZE_MAX).bytes, device.roster()->scheme());
    for (const RosterPtr& roster : saved.all()) known_.learn(roster);
  } catch (const std::runtime_error& error) {
    had_room_ = false;
    spdlog::warn("other gateways must tell again of the rosters in {}: {}", file_.string(), error.what());
  }
}

bool RosterNews::has_caught_up() const {
  return (had_room_ && device_.has_read_roster() && host_now() >= lull_ends_) || host_now() >= heard_by_;
}

void RosterNews::gather(const RosterCourier* courier) {
  const std::uint64_t edition = known_.edition();
  known_.hold(device_.roster());
  if (courier != nullptr) {
    known_.learn(courier->newest(device_.roster()));
    for (const RosterPtr& rival : courier->rivals()) known_.learn(rival);
  }
  if (known_.edition() != edition && !has_caught_up()) lull_ends_ = host_now() + kLull;
  if (*saved_ != known_.edition() && (*saved_ == tried_ || host_now() >= retry_at_)) save();
}

void RosterNews::finish() {
  if (*saved_ != known_.edition()) save();
}

void RosterNews::save() {
  tried_ = known_.edition();
  retry_at_ = host_now() + kAfterFailure;
  // The device saves its own. An older file does no harm, and is left in case it cannot.
  if (known_.is_only_held()) return void(*saved_ = tried_);
  disk_.run([file = file_, known = known_, saved = saved_] {
    try {
      publish_file(file, known.encode(), Publish::replace);
      *saved = known.edition();
    } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): `status` tells of the disk.
    }
  });
}

}  // namespace meshtime
