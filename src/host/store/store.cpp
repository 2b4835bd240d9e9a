#include "host/store/store.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>

#include "common/base/error.h"
#include "host/os/folder.h"
#include "host/store/damage.h"
#include "host/store/database.h"

namespace meshtime {
namespace {

constexpr int kLogPages = 512;

}  // namespace

class Store::Impl {
 public:
  Impl(std::filesystem::path folder, DamageReport report)
      : folder_(std::move(folder)), report_(std::move(report)) {}
  ~Impl() {
    try {
      if (database_) database_->empty_log();
    } catch (const DatabaseError&) {
      return;  // The log is durable, and the next start replays it.
    }
  }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  std::vector<DiskResult> apply(std::span<const DiskRequest> requests) {
    std::vector<DiskResult> results;
    if (requests.size() > 1 && attempt(requests, results).empty()) return results;
    // One at a time, so that a write that does not fit fails no other request.
    for (const DiskRequest& request : requests) {
      std::string error = attempt({&request, 1}, results);
      if (!error.empty()) results.push_back({.token = request.token, .error = std::move(error)});
    }
    return results;
  }

  void tidy() {
    if (database_ && database_->log_pages() >= kLogPages) database_->checkpoint();
  }

 private:
  /// Appends a result for every request, or for none and returns why.
  std::string attempt(std::span<const DiskRequest> requests, std::vector<DiskResult>& results) {
    try {
      try {
        transact(requests, results);
      } catch (const DatabaseError& error) {
        if (!error.damage) throw;
        database_.reset();
        report_(fmt::format("{}; {}", error.what(), rebuild_store(folder_)));
        transact(requests, results);
      }
      return {};
    } catch (const std::runtime_error& error) {
      // After a failed write or sync nothing in memory can be trusted, so start again from the files.
      database_.reset();
      return error.what();
    }
  }

  void transact(std::span<const DiskRequest> requests, std::vector<DiskResult>& results) {
    const bool writing = std::any_of(requests.begin(), requests.end(), writes);
    if (!database_) finish_rebuild(folder_);
    // Reading a store that was never written needs no space, so a device can start on a full disk.
    if (!database_ && (writing || exists())) open();
    if (writing) database_->begin();
    std::vector<DiskResult> done;
    std::vector<Bytes> damaged;
    for (const DiskRequest& request : requests) {
      for (const Bytes& key : request.erases) database_->erase(key);
      for (const Row& row : request.puts) database_->put(row);
      DiskResult& result = done.emplace_back(DiskResult{.token = request.token});
      for (const KeyRange& range : request.reads) {
        result.rows.push_back(database_ ? database_->read(range, damaged) : std::vector<Row>());
      }
    }
    if (writing) database_->commit();
    for (const Bytes& key : damaged)
      report_(fmt::format("the stored row {} fails its checksum", to_hex(key)));
    std::move(done.begin(), done.end(), std::back_inserter(results));
  }

  [[nodiscard]] bool exists() const {
    return std::filesystem::exists(file()) && !std::filesystem::is_empty(file());
  }
  [[nodiscard]] std::filesystem::path file() const { return folder_ / kStoreFile; }

  void open() {
    database_.emplace(file(), Database::Access::write);
    sync_folder(folder_);
    // What a killed daemon wrote may not be on the disk yet. The checkpoint syncs it before anything is read.
    const std::int64_t sound_pages = database_->checkpoint();
    const int lost = commits_beyond(log_of(file()), sound_pages);
    if (lost > 1) {
      const std::filesystem::path kept = log_of(make_damage_folder(folder_) / kStoreFile);
      std::filesystem::copy_file(log_of(file()), kept);
      report_(fmt::format("{} is damaged at page {}, which hides {} later commits; a copy is {}",
                          log_of(file()).string(), sound_pages + 1, lost, kept.string()));
    }
    if (sound_pages > 0 || lost > 0) database_->empty_log();
  }

  std::filesystem::path folder_;
  DamageReport report_;
  std::optional<Database> database_;
};

Store::Store(std::filesystem::path folder, DamageReport report)
    : impl_(std::make_unique<Impl>(std::move(folder), std::move(report))) {}
Store::~Store() = default;
std::vector<DiskResult> Store::apply(std::span<const DiskRequest> requests) { return impl_->apply(requests); }
void Store::tidy() { impl_->tidy(); }

class StoreView::Impl {
 public:
  explicit Impl(const std::filesystem::path& folder)
      : lock(lock_folder(folder, Hold::shared)), database(folder / kStoreFile, Database::Access::read) {}

  Descriptor lock;
  Database database;
};

StoreView::StoreView(const std::filesystem::path& folder) {
  try {
    impl_ = std::make_unique<Impl>(folder);
  } catch (const DatabaseError& error) {
    throw BadInput(error.what());
  }
}

StoreView::~StoreView() = default;

std::vector<Row> StoreView::read(const KeyRange& range, std::vector<Bytes>* damaged) const {
  std::vector<Bytes> unwanted;
  try {
    return impl_->database.read(range, damaged != nullptr ? *damaged : unwanted);
  } catch (const DatabaseError& error) {
    throw BadInput(error.what());
  }
}

void StoreView::salvage(const std::function<void(Row)>& visit) const { impl_->database.salvage(visit); }

}  // namespace meshtime
