#include "host/daemon/alarm_recall.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "device/record/bit_coder.h"
#include "host/daemon/alarm_board.h"
#include "host/daemon/alarm_proof.h"
#include "inquiry/archive.h"
#include "inquiry/volume.h"

namespace meshtime {
namespace {

struct Candidate {
  DeviceId device = 0;
  std::string label;
  std::optional<MeshTime> time;
  Seq seq = 0;
  Bytes proof;
  std::size_t turn = 0;
};

/// Keeps as many as a board holds. Devices take turns, and within each its labels do, the latest first.
void keep_the_telling(std::vector<Candidate>& found) {
  const auto take_turns = [&](const auto& kind_of) {
    std::map<decltype(kind_of(found[0])), std::size_t> turns;
    for (Candidate& each : found) each.turn = turns[kind_of(each)]++;
    std::ranges::stable_sort(found, {}, &Candidate::turn);
  };
  std::ranges::stable_sort(found, std::greater(),
                           [](const Candidate& each) { return std::pair(each.time, each.seq); });
  take_turns([](const Candidate& each) { return std::pair(each.device, each.label); });
  take_turns([](const Candidate& each) { return each.device; });
  found.resize(std::min(found.size(), AlarmBoard::kMaxAlarms));
}

}  // namespace

class AlarmRecall::Follower {
 public:
  Follower(std::filesystem::path folder, std::shared_ptr<Shared> shared)
      : folder_(std::move(folder)), shared_(std::move(shared)) {}

  void run(bool follows) {
    constexpr std::chrono::seconds kLookEvery{5};
    std::unique_lock lock(shared_->mutex);
    for (std::string told; !shared_->stopping;
         shared_->changed.wait_for(lock, kLookEvery, [&] { return shared_->stopping; })) {
      if (shared_->found.size() >= AlarmBoard::kMaxAlarms) continue;
      const RosterPtr roster = shared_->roster;
      lock.unlock();
      try {
        // Opened each time, so that it pins neither a disk nor retired files.
        if (inquiry::Archive::exists(folder_)) look(inquiry::Archive(folder_, roster));
      } catch (const std::exception& error) {
        if (std::exchange(told, error.what()) != error.what())
          spdlog::warn("alarms that are only in the archive may be missing from the page: {}", told);
      }
      if (!follows) return;
      lock.lock();
    }
  }

 private:
  void look(const inquiry::Archive& archive) {
    constexpr std::uint64_t kStep = 4096;
    const archive::SnapshotPtr files = archive.snapshot();
    const bool goes_on = seen_ && files->knows(*seen_);
    const std::uint64_t from = goes_on ? seen_->count : 0;
    const archive::Cursor cursor = files->cursor();
    std::vector<Candidate> found;
    std::optional<MeshTime> newest;
    for (std::uint64_t end = files->count(); end > from && files->count() - end < kMostItems;) {
      const std::uint64_t first = end - std::min(end - from, kStep);
      const std::optional<MeshTime> latest = read(archive, {first, std::exchange(end, first)}, found);
      keep_the_telling(found);
      if (!newest) newest = latest;
      // What is collected comes in the order of its logs, and not of its times.
      if (!goes_on && newest && latest && wrapped_difference(newest->ns, latest->ns) > AlarmBoard::kKeptFor)
        break;
    }
    const std::lock_guard lock(shared_->mutex);
    for (Candidate& each : found) shared_->found.push_back({std::move(each.proof), !seen_});
    seen_ = cursor;
  }

  /// Returns the time of the latest stamp among those items.
  std::optional<MeshTime> read(const inquiry::Archive& archive, RangeSet::Range items,
                               std::vector<Candidate>& found) {
    const auto ignore = [](const auto&...) {};
    std::optional<MeshTime> latest;
    const auto look_at = [&](const Entry& entry) {
      if (!entry.stamps.empty()) latest = std::max(latest, entry.stamps[0].answer.time);
      const auto alarm = std::ranges::find_if(entry.stamps, &Stamp::urgent);
      if (alarm == entry.stamps.end()) return;
      found.push_back({entry.log.device, alarm->label, alarm->answer.time, entry.seq,
                       alarm_proof(entry, archive.roster()->scheme())});
    };
    for (const auto& [log, places] : archive.snapshot()->touched_by(items)) {
      if (const std::lock_guard lock(shared_->mutex); shared_->stopping) break;
      if (log.stream == Stream::stamps)
        archive.volume(log.device).walk(log, places, {look_at, ignore, ignore});
    }
    return latest;
  }

  std::filesystem::path folder_;
  std::shared_ptr<Shared> shared_;
  std::optional<archive::Cursor> seen_;
};

AlarmRecall::AlarmRecall(std::filesystem::path archive, RosterPtr roster, bool follows) {
  shared_->roster = std::move(roster);
  if (archive.empty()) return;
  std::packaged_task<void()> task(
      [follower = Follower(std::move(archive), shared_), follows]() mutable { follower.run(follows); });
  ended_ = task.get_future();
  std::thread(std::move(task)).detach();
}

AlarmRecall::~AlarmRecall() {
  {
    const std::lock_guard lock(shared_->mutex);
    shared_->stopping = true;
  }
  shared_->changed.notify_all();
  if (ended_.valid()) ended_.wait_for(std::chrono::seconds(2));
}

std::vector<AlarmRecall::Found> AlarmRecall::take(RosterPtr roster) {
  constexpr std::ptrdiff_t kAtOnce = 8;
  const std::lock_guard lock(shared_->mutex);
  shared_->roster = std::move(roster);
  std::vector<Found>& all = shared_->found;
  const auto end = all.begin() + std::min(std::ssize(all), kAtOnce);
  std::vector<Found> some(std::move_iterator(all.begin()), std::move_iterator{end});
  all.erase(all.begin(), end);
  return some;
}

}  // namespace meshtime
