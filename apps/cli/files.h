// The files that commands take and make: events to digest, and records to write. Errors are BadInput.
#pragma once

#include <filesystem>

#include "common/crypto/crypto.h"

namespace meshtime::cli {

/// SHA-256 of a file of any size, or of standard input for `-`.
Digest digest_file(const std::string& file);

/// A place for a record, checked before any work is done that could not be undone.
class Destination {
 public:
  /// Refuses anything but a regular file, new or old, in a folder that this user may write.
  explicit Destination(const std::filesystem::path& file);

  /// Whole or not at all, and durably.
  void write(ByteView bytes) const;
  /// With links resolved.
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace meshtime::cli
