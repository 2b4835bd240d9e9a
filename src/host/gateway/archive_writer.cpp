#include "host/gateway/archive_writer.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <chrono>

#include "common/base/text.h"
#include "host/os/files.h"

namespace meshtime {
namespace {

constexpr auto kLookEvery = std::chrono::seconds(3);
/// Somebody may be putting a backup in its place.
constexpr auto kBeginAgainAfter = std::chrono::seconds(30);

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

}  // namespace

ArchiveWriter::ArchiveWriter(std::filesystem::path archive, std::filesystem::path mount_note, Port& port,
                             Platform& platform, Archived archived)
    : path_(std::move(archive)),
      mount_note_(std::move(mount_note)),
      port_(port),
      platform_(platform),
      archived_(std::move(archived)),
      roster_(port.device().roster()),
      thread_([this, name = "device " + std::to_string(port.report().device)] { work(name); }) {
  port.watch(mailbox_.fd(), [this] { mailbox_.run(); });
}

ArchiveWriter::~ArchiveWriter() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void ArchiveWriter::add(ArchiveBatch batch) {
  std::unique_lock lock(mutex_);
  if (waiting_.size() >= kMaxWaiting) return answer({std::move(batch)}, {});
  roster_ = port_.device().roster();
  waiting_.push_back(std::move(batch));
  lock.unlock();
  changed_.notify_one();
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

void ArchiveWriter::open(const RosterPtr& roster, const std::string& name) {
  const std::string mount = path_.string() + "\n" + mount_point_of(path_).string() + "\n";
  const std::string noted =
      std::filesystem::exists(mount_note_) ? std::string(as_text(map_file(mount_note_, 65'536).bytes)) : "";
  if (!inquiry::Archive::exists(path_)) {
    // A new archive there would be hidden once the disk is back.
    if (noted != mount && noted.starts_with(path_.string() + "\n"))
      throw std::runtime_error(
          fmt::format("the disk of {} is not mounted. To begin a new archive without it, delete {}",
                      path_.string(), mount_note_.string()));
    if (opened_ && std::chrono::steady_clock::now() - last_seen_ < kBeginAgainAfter)
      throw std::runtime_error(path_.string() + " has gone, and will soon be begun again");
  }
  archive_.emplace(path_, roster, name);
  if (!mount_note_.empty() && noted != mount) publish_file(mount_note_, bytes_of(mount), Publish::replace);
  if (std::exchange(opened_, true))
    mailbox_.post([this] { port_.device().on_archive_changed(platform_.now()); });
}

void ArchiveWriter::write(std::vector<ArchiveBatch>& batches, const RosterPtr& roster) {
  KeptArchive& archive = archive_.value();
  if (const auto now = std::chrono::steady_clock::now(); now - last_seen_ >= kLookEvery) {
    archive.require_same();
    archive.inspect();
    last_seen_ = now;
  }
  while (!batches.empty()) {
    const DeviceId issuer = batches[0].log.device;
    const auto others = std::stable_partition(
        batches.begin(), batches.end(), [&](const ArchiveBatch& each) { return each.log.device == issuer; });
    std::vector<ArchiveBatch> of_issuer(batches.begin(), others);
    std::vector<LogHolding> holdings = archive.take(of_issuer, roster);
    batches.erase(batches.begin(), others);
    answer(std::move(of_issuer), std::move(holdings));
  }
  if (archive.take_change()) mailbox_.post([this] { port_.device().on_archive_changed(platform_.now()); });
}

void ArchiveWriter::work(const std::string& name) {
  std::vector<ArchiveBatch> batches;
  std::optional<std::string> trouble;  // Absent at first, and empty while all is well.
  for (std::unique_lock lock(mutex_); !stopping_;) {
    // A batch that failed is tried again by itself, to learn when the archive is back.
    if (batches.empty()) batches.swap(waiting_);
    const RosterPtr roster = roster_;
    lock.unlock();
    std::string problem;
    try {
      if (!archive_) open(roster, name);
      write(batches, roster);
    } catch (const std::runtime_error& error) {
      archive_.reset();
      problem = error.what();
    }
    if (std::exchange(trouble, problem) != problem) {
      problem.empty() ? spdlog::info("records go to the archive {}", path_.string())
                      : spdlog::error("records wait in the mine, as the archive takes none: {}", problem);
      mailbox_.post([this, up = problem.empty()] { port_.device().set_cable(up, platform_.now()); });
    }
    lock.lock();
    changed_.wait_for(lock, kLookEvery, [&] { return stopping_ || (problem.empty() && !waiting_.empty()); });
  }
}

}  // namespace meshtime
