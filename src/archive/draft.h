// A file or folder that is built beside its final place, so that it appears whole or not at all.
#pragma once

#include <filesystem>

#include "common/base/bytes.h"
#include "host/os/entropy.h"
#include "host/store/database.h"

namespace meshtime {

/// Removes whatever is still at its path when it ends.
class Draft {
 public:
  explicit Draft(const std::filesystem::path& place) : path_(place.string() + "." + to_hex(random_word())) {}
  ~Draft() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
    for (const auto& file : {log_of(path_), journal_of(path_)}) std::filesystem::remove(file, ignored);
  }
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace meshtime
