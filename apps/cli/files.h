// The files that commands take and make: events to digest, and records to write. Errors are BadInput.
#pragma once

#include <filesystem>

#include "command.h"
#include "common/crypto/crypto.h"

namespace meshtime::cli {

/// SHA-256 of a file of any size, or of standard input for `-`.
Digest digest_file(const std::string& file);
/// The bytes themselves, for a stamp to carry. Refuses more than it can.
Bytes data_in_file(const std::string& file);

/// What a command writes. Only a record may replace a record, and only an excerpt an excerpt.
enum class Content : std::uint8_t { record, excerpt, other };

/// A place for a command's output, checked before any work is done that could not be undone.
class Destination {
 public:
  /// Refuses anything but a regular file, new or old, in a folder that this user may write. Also refuses to
  /// replace evidence or a key, or any part of an archive or of a device's folder.
  explicit Destination(const std::filesystem::path& file, Content content = Content::record);
  /// The file that a parameter names. Refuses it too if any other parameter names the same one.
  Destination(const Arguments& arguments, const std::string& parameter, Content content);

  /// Whole or not at all, and durably.
  void write(ByteView bytes) const;
  /// With links resolved.
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  void protect_evidence(Content content) const;

  std::filesystem::path path_;
};

}  // namespace meshtime::cli
