// A file or folder that is built beside its final place, so that it appears whole or not at all.
#pragma once

#include <filesystem>

#include "common/base/bytes.h"
#include "host/os/descriptor.h"
#include "host/os/entropy.h"
#include "host/store/database.h"

namespace meshtime {

/// Removes whatever is still at its path when it ends. If its program is killed, the next draft for that
/// place does, unless another is at work in the folder.
class Draft {
 public:
  explicit Draft(const std::filesystem::path& place);
  ~Draft();
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
  Descriptor folder_;  ///< Every living draft has a shared lock on it.
};

}  // namespace meshtime
