#include "host/store/store.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>

#include "common/base/error.h"
#include "host/os/folder.h"
#include "host/store/damage.h"
#include "host/store/open_store.h"

namespace meshtime {

class Store::Impl {
 public:
  Impl(std::filesystem::path folder, DamageReport report)
      : folder_(std::move(folder)), report_(std::move(report)) {}
  ~Impl() {
    attempt([&] {
      if (open_) open_->close();
    });
  }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;

  std::vector<DiskResult> apply(std::span<const DiskRequest> requests) {
    std::vector<DiskResult> results;
    if (requests.size() > 1 && attempt([&] { transact(requests, results); }).empty()) return results;
    // One at a time, so that a write that does not fit fails no other request.
    for (const DiskRequest& request : requests) {
      std::string error = attempt([&] { transact({&request, 1}, results); });
      if (!error.empty()) results.push_back({.token = request.token, .error = std::move(error)});
    }
    return results;
  }

  void tidy() {
    attempt([&] {
      if (open_) open_->tidy();
    });
  }

 private:
  /// Returns why the work failed, if it did. After damage it mends the store and tries once more.
  std::string attempt(const std::function<void()>& work) {
    try {
      try {
        work();
      } catch (const DatabaseError& error) {
        if (!error.damage) throw;
        open_.reset();
        report_(fmt::format("{}; {}", error.what(), rebuild_store(folder_)));
        work();
      }
      return {};
    } catch (const DiskFull& refusal) {
      return refusal.what();
    } catch (const std::runtime_error& error) {
      // After a failed write or sync nothing in memory can be trusted, so start again from the files.
      open_.reset();
      return error.what();
    }
  }

  /// Appends a result for every request, or for none.
  void transact(std::span<const DiskRequest> requests, std::vector<DiskResult>& results) {
    if (!open_) open(std::any_of(requests.begin(), requests.end(), writes));
    std::vector<DiskResult> done;
    std::vector<Bytes> damaged;
    if (open_) open_->prepare(requests);
    for (const DiskRequest& request : requests) {
      if (open_) open_->stage(request);
      DiskResult& result = done.emplace_back(DiskResult{.token = request.token});
      for (const KeyRange& range : request.reads)
        result.rows.push_back(open_ ? open_->read(range, damaged) : std::vector<Row>());
    }
    if (open_) open_->commit();
    for (const Bytes& key : damaged)
      report_(fmt::format("the stored row {} fails its checksum", to_hex(key)));
    std::move(done.begin(), done.end(), std::back_inserter(results));
  }

  void open(bool writing) {
    const std::filesystem::path file = folder_ / kStoreFile;
    finish_rebuild(folder_);
    check_files(file);
    // Reading a store that was never written needs no space, so a device can start on a full disk.
    if (!writing && (!std::filesystem::exists(file) || std::filesystem::is_empty(file))) return;
    open_.emplace(file, [&](const std::string& damage) { keep_damaged_log(damage); });
  }

  /// A store that cannot be mended yet is opened again and again, but its damage is told once.
  void keep_damaged_log(const std::string& damage) {
    if (damage == std::exchange(last_damage_, damage)) return;
    const std::filesystem::path log = commit_log_of(folder_ / kStoreFile);
    if (!std::filesystem::exists(log)) return report_(damage);
    try {
      const std::filesystem::path kept = make_damage_folder(folder_) / log.filename();
      std::filesystem::copy_file(log, kept);
      report_(fmt::format("{}; a copy is {}", damage, kept.string()));
    } catch (const std::system_error& error) {
      report_(fmt::format("{}; no copy could be kept: {}", damage, error.what()));
    }
  }

  std::filesystem::path folder_;
  DamageReport report_;
  std::optional<OpenStore> open_;
  std::string last_damage_;
};

Store::Store(std::filesystem::path folder, DamageReport report)
    : impl_(std::make_unique<Impl>(std::move(folder), std::move(report))) {}
Store::~Store() = default;
std::vector<DiskResult> Store::apply(std::span<const DiskRequest> requests) { return impl_->apply(requests); }
void Store::tidy() { impl_->tidy(); }

StoreView::StoreView(const std::filesystem::path& folder)
    : lock_(lock_folder(folder, Hold::shared)), reader_(folder / kStoreFile) {
  if (!std::filesystem::exists(folder / kStoreFile) && damage().empty())
    throw BadInput(fmt::format("there is no {}", (folder / kStoreFile).string()));
}

std::vector<Row> StoreView::read(const KeyRange& range, std::vector<Bytes>* damaged) const {
  std::vector<Bytes> unwanted;
  return reader_.read(range, damaged != nullptr ? *damaged : unwanted);
}

}  // namespace meshtime
