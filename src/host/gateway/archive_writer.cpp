#include "host/gateway/archive_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <set>

#include "common/base/text.h"
#include "device/log/gateway/second_archive.h"
#include "inquiry/intake/readings.h"

namespace meshtime {
namespace {

constexpr auto kLookEvery = std::chrono::seconds(3);
/// An archive that is busy for longer than this counts as failing.
constexpr auto kLongestBusy = std::chrono::seconds(10);
constexpr auto kKeepUpEvery = std::chrono::seconds(1);
/// Somebody may be putting a backup in its place.
constexpr auto kBeginAgainAfter = std::chrono::seconds(30);
/// After so long without a step the control room is told, and after the longest, devices go elsewhere.
constexpr Nanos kSlowStep = 12 * kSecond;
constexpr Nanos kLongestStep = 30 * kSecond;
constexpr Nanos kNoteEvery = 10 * kSecond;
constexpr auto kStopPatience = std::chrono::seconds(5);

Seq places_read_for(const ArchiveBatch& batch) {
  return RangeSet(batch.recheck).count() + std::min(RangeSet(batch.fetch).count(), kBlockPlaces);
}

/// New records wait for no more reading than one turn's.
void take_turn(std::vector<ArchiveBatch>& waiting, std::vector<ArchiveBatch>& turn) {
  constexpr Seq kPlacesInATurn = 2048;
  Seq places = 0;
  for (const ArchiveBatch& batch : turn) places += places_read_for(batch);
  for (ArchiveBatch& batch : std::exchange(waiting, {})) {
    const Seq more = places_read_for(batch);
    (more == 0 || places < kPlacesInATurn ? turn : waiting).push_back(std::move(batch));
    places += more;
  }
}

/// Another path in its settings means another archive.
std::string scope_of(const std::filesystem::path& archive) {
  return to_hex(sha256(bytes_of(archive.string()))).substr(0, 16);
}

}  // namespace

ArchiveWriter::ArchiveWriter(std::filesystem::path archive, std::filesystem::path note, Port& port,
                             Platform& platform, Archived archived, std::optional<inquiry::Retention> keep)
    : path_(std::move(archive)),
      note_(std::move(note)),
      keepers_({note_}),
      port_(port),
      platform_(platform),
      archived_(std::move(archived)),
      keep_(std::move(keep)),
      roster_(port.device().roster()),
      thread_([this, self = port.report().device] { work(self); }) {
  port.watch(mailbox_.fd(), [this] { mailbox_.run(); });
}

ArchiveWriter::~ArchiveWriter() {
  static_cast<void>(stop());
  thread_.join();
  upkeep_.join();
}

bool ArchiveWriter::stop() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
  ending_.notify_all();
  return ending_.wait_for(lock, kStopPatience, [this] { return running_ == 0; });
}

void ArchiveWriter::require_running() {
  const std::lock_guard lock(mutex_);
  if (stopping_) throw std::runtime_error("the gateway is stopping");
}

void ArchiveWriter::keep_up() {
  std::string told;
  std::unique_lock lock(mutex_);
  while (!ending_.wait_for(lock, kKeepUpEvery, [this] { return stopping_; })) {
    const std::shared_ptr<KeptArchive> archive = to_keep_up_;
    lock.unlock();
    const KeptArchive::Step step = [this] { require_running(); };
    const auto released = [this] { return inquiry::standing_word(path_, inquiry::Word::released); };
    std::string problem;
    // Either may be the cure for what stops the other.
    for (const bool retires : {true, false}) {
      try {
        if (retires && keep_) inquiry::retire_released(path_, keep_->age, released, step);
        if (!retires && archive) archive->keep_up(step, keep_);
      } catch (const std::runtime_error& error) {
        problem = error.what();
      }
    }
    if (std::exchange(told, problem).empty() && !problem.empty())
      spdlog::warn("the archive's upkeep is put off: {}", told);
    lock.lock();
  }
  --running_;
  ending_.notify_all();
}

void ArchiveWriter::look_for_stall() {
  // A pause of the whole daemon says nothing of the disk.
  if (host_now() - std::exchange(looked_, host_now()) > kSlowStep * 2 / 3 && disk_ == Disk::answers)
    progress_ = host_now();
  if (const auto time = port_.device().answer(platform_.now()).time) time_ = *time;
  const Nanos silence = host_now() - progress_.load();
  const Disk disk = silence > kLongestStep ? Disk::stalled : silence > kSlowStep ? Disk::slow : Disk::answers;
  const Disk last = std::exchange(disk_, disk);
  if (last == disk) return;
  show_state();
  if (last == Disk::answers) spdlog::error("{}", trouble_);
  if (disk == Disk::answers) spdlog::info("the disk of {} answers again", path_.string());
}

void ArchiveWriter::show_state() {
  trouble_ = disk_ == Disk::answers
                 ? told_
                 : fmt::format("records wait in the mine, as the disk of {} has stalled", path_.string());
  // In this order, as the second may send the only advert that is passed on.
  port_.device().set_archive_faulty(!trouble_.empty());
  port_.device().set_cable(up_ && disk_ != Disk::stalled, platform_.now());
}

void ArchiveWriter::add(ArchiveBatch batch) {
  std::unique_lock lock(mutex_);
  if (waiting_.size() >= (places_read_for(batch) > 0 ? kMaxWaiting / 2 : kMaxWaiting))
    return answer({std::move(batch)}, {});
  roster_ = port_.device().roster();
  waiting_.push_back(std::move(batch));
  lock.unlock();
  changed_.notify_one();
}

void ArchiveWriter::follow_roster() {
  const std::lock_guard lock(mutex_);
  roster_ = port_.device().roster();
}

void ArchiveWriter::answer(std::vector<ArchiveBatch> batches, std::vector<LogHolding> holdings) {
  mailbox_.post([this, done = std::move(batches), holdings = std::move(holdings)] {
    for (std::size_t i = 0; i < done.size(); ++i) {
      if (!holdings.empty() && archived_) archived_(done[i]);
      port_.device().on_archived(done[i].token, holdings.empty() ? std::nullopt : std::optional(holdings[i]),
                                 platform_.now());
    }
  });
}

void ArchiveWriter::require_own() const {
  const archive::Keeper found = inquiry::Archive::keeper_at(path_);
  if (!found.fault.empty())
    throw std::runtime_error(fmt::format("{} is not used, as {}", path_.string(), found.fault));
  std::string doubt = keepers_.doubt_of_own(found, scope_of(path_));
  if (archive::lacks_disk_of_0_6(path_, note_)) doubt = "its disk is not mounted";
  if (doubt.empty()) return;
  throw std::runtime_error(fmt::format("{} is not used, as {}. To go on with what is there, delete {}",
                                       path_.string(), doubt, note_.string()));
}

void ArchiveWriter::open(const RosterPtr& roster, DeviceId self, const inquiry::Provenance& source) {
  const bool exists = inquiry::Archive::exists(path_);
  if (!note_.empty()) require_own();
  if (!exists && opened_ && std::chrono::steady_clock::now() - last_seen_ < kBeginAgainAfter)
    throw std::runtime_error(path_.string() + " has gone, and will soon be begun again");
  const auto owner = note_.empty() ? std::nullopt : std::optional(self);
  archive_ = std::make_shared<KeptArchive>(path_, roster, owner, source, [this] {
    progress_ = host_now();
    require_running();
  });
  opened_ = true;
  note_at_ = {};
}

void ArchiveWriter::note_own() try {
  if (note_.empty() || host_now() < note_at_) return;
  note_at_ = host_now() + kNoteEvery;
  archive::give_late_identity(path_, path_ / inquiry::kSegmentsFolder);
  const archive::Keeper found = inquiry::Archive::keeper_at(path_);
  archive_->require_same();
  if (found.fault.empty()) keepers_.remember(found, scope_of(path_));
  if (keepers_.is_saved() && found.fault.empty()) note_at_ = HostTime::never();
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): it is tried again.
}

void ArchiveWriter::write(std::vector<ArchiveBatch>& batches, const RosterPtr& roster) {
  KeptArchive& archive = *archive_;
  try {
    std::vector<LogHolding> holdings = archive.take(batches, roster);
    if (!batches.empty()) answer(std::exchange(batches, {}), std::move(holdings));
    last_seen_ = std::chrono::steady_clock::now();
  } catch (const archive::Busy&) {
    if (std::chrono::steady_clock::now() - last_seen_ > kLongestBusy) throw;
  }
  for (const DeviceId issuer : archive.take_touched()) {
    mailbox_.post([this, issuer] {
      port_.device().on_archived(SecondArchive::kUnasked, LogHolding{{issuer}}, platform_.now());
    });
  }
  const bool changed = archive.take_change();
  if (std::exchange(failed_, false) || changed)
    mailbox_.post([this] { port_.device().on_archive_changed(platform_.now()); });
}

void ArchiveWriter::tell(bool up, const std::string& problem) {
  problem.empty() ? spdlog::info("records go to the archive {}", path_.string())
                  : spdlog::error("{}", problem);
  mailbox_.post([this, up, problem] {
    up_ = up;
    told_ = problem;
    show_state();
  });
}

void ArchiveWriter::work(DeviceId self) {
  const inquiry::Provenance source = inquiry::line_of_gateway(self);
  std::vector<ArchiveBatch> batches;
  std::optional<std::string> told;
  MeshTime noted;
  std::unique_lock lock(mutex_);
  const RosterPtr first_roster = roster_;
  while (!stopping_) {
    progress_ = host_now();
    // While the archive fails, the batches in hand are tried again by themselves, to learn when it is back.
    if (batches.empty() || (!failed_ && batches.size() < kMaxWaiting)) take_turn(waiting_, batches);
    const RosterPtr roster = roster_;
    lock.unlock();
    std::string problem;
    try {
      if (!archive_) open(roster, self, source);
      note_own();
      write(batches, roster);
      if (const MeshTime time = time_;
          std::exchange(noted, time) != time && !inquiry::was_replaced_since(*first_roster, *roster, self))
        inquiry::note_reached(archive_->archive(), self, time);
      problem = archive_->trouble();
    } catch (const std::runtime_error& error) {
      archive_.reset();
      failed_ = true;
      problem = fmt::format("records wait in the mine, as the archive takes none: {}", error.what());
    }
    if (std::exchange(told, problem) != problem) tell(!failed_, problem);
    lock.lock();
    to_keep_up_ = archive_;
    changed_.wait_for(lock, kLookEvery,
                      [&] { return stopping_ || (!failed_ && !(batches.empty() && waiting_.empty())); });
  }
  --running_;
  ending_.notify_all();
}

}  // namespace meshtime
