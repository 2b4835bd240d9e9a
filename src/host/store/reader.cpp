#include "host/store/reader.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "common/base/text.h"
#include "host/store/newest_row.h"
#include "host/store/old_formats.h"
#include "host/store/raw_file.h"
#include "host/store/recovery.h"
#include "host/store/salvage.h"

namespace meshtime {

namespace fs = std::filesystem;

StoreReader::StoreReader(fs::path file, Check check) : file_(std::move(file)) {
  try {
    try {
      open(check);
    } catch (const DatabaseError& error) {
      salvage_after(error);
    }
  } catch (const std::runtime_error& error) {
    remove_copy();
    throw BadInput(error.what());
  }
}

StoreReader::~StoreReader() { remove_copy(); }

void StoreReader::remove_copy() {
  database_.reset();
  std::error_code ignored;
  if (!copy_.empty()) fs::remove_all(copy_.parent_path(), ignored);
}

void StoreReader::open(Check check) {
  const bool whole = is_whole_by_itself(file_);
  if (whole && !fs::exists(file_)) return;
  if (whole) database_ = std::make_unique<Database>(file_, Database::Access::read);
  if (!whole || database_->version() == kLoggedVersion) {
    copy_files();
    database_ = open_store(copy_, [this](const std::string& damage) { note(damage); });
  }
  if (check == Check::quick) return;
  database_->check_structure();
  if (std::string loss = missing_newest_row(file_, database_.get()); !loss.empty() && damage_.empty())
    damage_.push_back(std::move(loss));
}

std::vector<Row> StoreReader::read(const KeyRange& range, std::vector<Bytes>& damaged) {
  if (!database_ && !salvaged_) return {};
  try {
    if (database_) return database_->read(range, damaged);
  } catch (const DatabaseError& error) {
    salvage_after(error);
  }
  if (!database_) throw BadInput(fmt::format("{} is damaged, and could not be salvaged", file_.string()));
  return database_->read(range, damaged);
}

void StoreReader::copy_files() {
  if (!copy_.empty()) return;
  std::string folder = fs::temp_directory_path() / "meshtime-store-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) throw_errno("cannot make " + folder);
  copy_ = folder / file_.filename();
  for (const fs::path& each : files_of_store(file_)) {
    if (fs::exists(each)) copy_raw(each, folder / each.filename());
  }
}

void StoreReader::salvage_after(const DatabaseError& error) {
  if (!error.damage || std::exchange(salvaged_, true)) throw error;
  database_.reset();
  copy_files();
  replace_store(copy_, false,
                [&](Database& to) { note(fmt::format("{}; {}", error.what(), salvage(copy_, to))); });
  database_ = open_store(copy_, [this](const std::string& damage) { note(damage); });
}

/// The words name the evidence, not the copy.
void StoreReader::note(std::string damage) {
  if (damage.starts_with(copy_.string())) damage.replace(0, copy_.string().size(), file_.string());
  damage_.push_back(std::move(damage));
}

}  // namespace meshtime
