#include "host/daemon/alarm_recall.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "device/record/bit_coder.h"
#include "host/daemon/alarm_board.h"
#include "host/daemon/alarm_proof.h"
#include "inquiry/archive.h"
#include "inquiry/volume.h"

namespace meshtime {

AlarmRecall::AlarmRecall(std::filesystem::path archive, RosterPtr roster) {
  std::packaged_task<void()> task(
      [folder = std::move(archive), roster = std::move(roster), shared = shared_] {
        try {
          if (!folder.empty() && inquiry::Archive::exists(folder)) search(folder, roster, *shared);
        } catch (const std::exception& error) {
          spdlog::warn("alarms from just before this start may be missing from the page: {}", error.what());
        }
      });
  ended_ = task.get_future();
  std::thread(std::move(task)).detach();
}

AlarmRecall::~AlarmRecall() {
  shared_->stopping = true;
  ended_.wait_for(std::chrono::seconds(2));
}

std::vector<Bytes> AlarmRecall::take() {
  constexpr std::ptrdiff_t kAtOnce = 8;
  const std::lock_guard lock(shared_->mutex);
  std::vector<Bytes>& all = shared_->proofs;
  const auto end = all.begin() + std::min(std::ssize(all), kAtOnce);
  std::vector<Bytes> some(std::move_iterator(all.begin()), std::move_iterator{end});
  all.erase(all.begin(), end);
  return some;
}

void AlarmRecall::search(const std::filesystem::path& folder, const RosterPtr& roster, Shared& shared) {
  constexpr std::uint64_t kStep = 4096;
  const inquiry::Archive archive(folder, roster);
  const archive::SnapshotPtr files = archive.snapshot();
  const auto ignore = [](const auto&...) {};
  std::size_t found = 0;
  std::optional<MeshTime> newest;
  for (std::uint64_t end = files->count(); end > 0 && files->count() - end < kMostItems;) {
    const std::uint64_t first = end - std::min(end, kStep);
    std::optional<MeshTime> latest;
    const auto look_at = [&](const Entry& entry) {
      if (!entry.stamps.empty()) latest = std::max(latest, entry.stamps[0].answer.time);
      if (!entry.is_urgent()) return;
      ++found;
      Bytes proof = alarm_proof(entry, roster->scheme());
      const std::lock_guard lock(shared.mutex);
      shared.proofs.push_back(std::move(proof));
    };
    for (const auto& [log, places] : files->touched_by({first, std::exchange(end, first)})) {
      if (shared.stopping) return;
      if (log.stream == Stream::stamps)
        archive.volume(log.device).walk(log, places, {look_at, ignore, ignore});
    }
    if (!newest) newest = latest;
    if (found >= AlarmBoard::kMaxAlarms ||
        (newest && latest && wrapped_difference(newest->ns, latest->ns) > AlarmBoard::kKeptFor))
      return;
  }
}

}  // namespace meshtime
