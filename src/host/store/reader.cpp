#include "host/store/reader.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "host/store/commit_log.h"
#include "host/store/damage.h"
#include "host/store/salvage.h"

namespace meshtime {

StoreReader::StoreReader(std::filesystem::path file, Check check) : file_(std::move(file)) {
  try {
    try {
      open(check);
    } catch (const DatabaseError& error) {
      salvage_after(error);
    }
    LoggedCommits logged = logged_commits(file_, database_.get());
    changes_ = std::move(logged.changes);
    damage_.insert(damage_.end(), logged.damage.begin(), logged.damage.end());
  } catch (const std::runtime_error& error) {
    std::error_code ignored;
    if (!scratch_.empty()) std::filesystem::remove_all(scratch_, ignored);
    throw BadInput(error.what());
  }
}

StoreReader::~StoreReader() {
  database_.reset();
  std::error_code ignored;
  if (!scratch_.empty()) std::filesystem::remove_all(scratch_, ignored);
}

void StoreReader::open(Check check) {
  check_files(file_);
  if (!std::filesystem::exists(file_)) return;
  database_ = std::make_unique<Database>(file_, Database::Access::read);
  if (check == Check::whole) database_->check_structure();
}

std::vector<Row> StoreReader::read(const KeyRange& range, std::vector<Bytes>& damaged) {
  try {
    return changes_.read(database_.get(), range, damaged);
  } catch (const DatabaseError& error) {
    salvage_after(error);
  }
  return changes_.read(database_.get(), range, damaged);
}

void StoreReader::salvage_after(const DatabaseError& error) {
  if (!error.damage || !scratch_.empty()) throw error;
  std::string folder = std::filesystem::temp_directory_path() / "meshtime-salvage-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) throw_errno("cannot make " + folder);
  scratch_ = folder;
  damage_.push_back(fmt::format("{}; {}", error.what(), salvage(file_, scratch_ / "rows")));
  database_ = std::make_unique<Database>(scratch_ / "rows", Database::Access::read);
}

}  // namespace meshtime
