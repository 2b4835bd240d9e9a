#include "host/gateway/archive_writer.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <chrono>
#include <set>

#include "common/base/text.h"
#include "device/log/gateway/second_archive.h"
#include "host/os/files.h"
#include "inquiry/readings.h"

namespace meshtime {
namespace {

constexpr auto kLookEvery = std::chrono::seconds(3);
constexpr auto kAwaitBusy = std::chrono::milliseconds(200);
/// Somebody may be putting a backup in its place.
constexpr auto kBeginAgainAfter = std::chrono::seconds(30);
constexpr Nanos kLongestStep = 30 * kSecond;
constexpr auto kStopPatience = std::chrono::seconds(5);

/// 0 if there is no such path.
std::uint64_t file_system_of(const std::filesystem::path& path) {
  struct stat found {};
  return stat(path.c_str(), &found) == 0 ? found.st_dev : 0;
}

/// Of the path, or else of the nearest folder above it.
std::filesystem::path mount_point_of(const std::filesystem::path& given) {
  std::filesystem::path path = std::filesystem::weakly_canonical(std::filesystem::absolute(given));
  while (path.has_relative_path() &&
         (file_system_of(path) == 0 || file_system_of(path) == file_system_of(path.parent_path())))
    path = path.parent_path();
  return path;
}

/// Whether `inner` is `outer`, or lies under it.
bool is_within(const std::filesystem::path& inner, const std::filesystem::path& outer) {
  return std::mismatch(outer.begin(), outer.end(), inner.begin(), inner.end()).first == outer.end();
}

}  // namespace

ArchiveWriter::ArchiveWriter(std::filesystem::path archive, std::filesystem::path mount_note, Port& port,
                             Platform& platform, Archived archived)
    : path_(std::move(archive)),
      mount_note_(std::move(mount_note)),
      port_(port),
      platform_(platform),
      archived_(std::move(archived)),
      roster_(port.device().roster()),
      thread_([this, self = port.report().device] { work(self); }) {
  port.watch(mailbox_.fd(), [this] { mailbox_.run(); });
}

ArchiveWriter::~ArchiveWriter() {
  static_cast<void>(stop());
  thread_.join();
}

bool ArchiveWriter::stop() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
  return changed_.wait_for(lock, kStopPatience, [this] { return stopped_; });
}

void ArchiveWriter::look_for_stall() {
  if (const auto time = port_.device().answer(platform_.now()).time) time_ = *time;
  const bool stalled = host_now() - progress_.load() > kLongestStep;
  if (std::exchange(stalled_, stalled) == stalled) return;
  show_state();
  stalled ? spdlog::error("{}", trouble_) : spdlog::info("the disk of {} answers again", path_.string());
}

void ArchiveWriter::show_state() {
  trouble_ = stalled_ ? fmt::format("records wait in the mine, as the disk of {} has stalled", path_.string())
                      : told_;
  port_.device().set_cable(up_ && !stalled_, platform_.now());
  port_.device().set_archive_faulty(!trouble_.empty());
}

void ArchiveWriter::add(ArchiveBatch batch) {
  std::unique_lock lock(mutex_);
  if (waiting_.size() >= kMaxWaiting) return answer({std::move(batch)}, {});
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

void ArchiveWriter::open(const RosterPtr& roster, DeviceId self, const inquiry::Provenance& source) {
  const std::filesystem::path point = mount_point_of(path_);
  const std::string mount = path_.string() + "\n" + point.string() + "\n";
  const std::string noted =
      std::filesystem::exists(mount_note_) ? std::string(as_text(map_file(mount_note_, 65'536).bytes)) : "";
  const bool exists = inquiry::Archive::exists(path_);
  if (noted != mount && noted.starts_with(path_.string() + "\n")) {
    // Whatever is added under the disk's mount point would be hidden once the disk is back.
    const std::filesystem::path was = inquiry::split_text(noted, '\n').at(1);
    if (!exists || (was != point && is_within(was, point))) {
      throw std::runtime_error(
          fmt::format("the disk of {} is not mounted. To begin a new archive without it, delete {}",
                      path_.string(), mount_note_.string()));
    }
  }
  if (!exists && opened_ && std::chrono::steady_clock::now() - last_seen_ < kBeginAgainAfter)
    throw std::runtime_error(path_.string() + " has gone, and will soon be begun again");
  archive_.emplace(path_, roster, mount_note_.empty() ? std::nullopt : std::optional(self), source);
  if (!mount_note_.empty() && noted != mount) publish_file(mount_note_, bytes_of(mount), Publish::replace);
  opened_ = true;
  inquiry::Archive archive(path_, roster);
  archive.set_patience(kAwaitBusy);
  for (const DeviceId device : archive.devices()) finish_commit(archive, device);
}

void ArchiveWriter::write(std::vector<ArchiveBatch>& batches, const RosterPtr& roster) {
  KeptArchive& archive = archive_.value();
  if (const auto now = std::chrono::steady_clock::now(); failed_ || now - last_seen_ >= kLookEvery) {
    archive.require_same();
    last_seen_ = now;
    archive.follow(roster);
    archive.inspect();
  }
  for (const ArchiveBatch& batch : batches) {
    if (!batch.is_for_another()) continue;
    const std::optional<LogHolding> read = archive.read_for_another(batch);
    answer({batch}, read ? std::vector{*read} : std::vector<LogHolding>());
  }
  std::erase_if(batches, std::mem_fn(&ArchiveBatch::is_for_another));
  std::set<DeviceId> issuers;
  for (const ArchiveBatch& batch : batches) issuers.insert(batch.log.device);
  for (const DeviceId issuer : issuers) {
    const auto is_its = [&](const ArchiveBatch& each) { return each.log.device == issuer; };
    std::vector<ArchiveBatch> its;
    std::ranges::copy_if(batches, std::back_inserter(its), is_its);
    auto holdings = archive.take(its, roster);
    progress_ = host_now();
    if (!holdings) continue;
    std::erase_if(batches, is_its);
    answer(std::move(its), std::move(*holdings));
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
  const inquiry::Provenance source = inquiry::taken_now("gateway", "device " + std::to_string(self));
  std::vector<ArchiveBatch> batches;
  std::optional<std::string> told;
  MeshTime noted;
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    progress_ = host_now();
    // While the archive fails, the batches in hand are tried again by themselves, to learn when it is back.
    if (batches.empty() || (!failed_ && batches.size() < kMaxWaiting))
      std::ranges::move(std::exchange(waiting_, {}), std::back_inserter(batches));
    const RosterPtr roster = roster_;
    lock.unlock();
    std::string problem;
    try {
      if (!archive_) open(roster, self, source);
      write(batches, roster);
      if (const MeshTime time = time_; std::exchange(noted, time) != time)
        inquiry::note_reached(path_, self, time);
      problem = archive_.value().trouble();
    } catch (const std::runtime_error& error) {
      archive_.reset();
      failed_ = true;
      problem = fmt::format("records wait in the mine, as the archive takes none: {}", error.what());
    }
    if (std::exchange(told, problem) != problem) tell(!failed_, problem);
    lock.lock();
    const bool awaiting = !failed_ && !batches.empty();
    changed_.wait_for(lock, awaiting ? kAwaitBusy : kLookEvery,
                      [&] { return stopping_ || (!failed_ && !awaiting && !waiting_.empty()); });
  }
  stopped_ = true;
  changed_.notify_all();
}

}  // namespace meshtime
