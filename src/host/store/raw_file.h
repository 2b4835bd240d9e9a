// The bytes of a store's files, without SQLite.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "common/base/bytes.h"
#include "host/os/descriptor.h"

namespace meshtime {

enum class ReadOutcome : std::uint8_t { done, bad_sector, disk_fails };

/// Tries a read several times. A bad sector fails every time, while some other byte of the file never does.
ReadOutcome read_patiently(const std::function<bool()>& read, std::uint64_t file_bytes,
                           const std::function<bool(std::uint64_t offset)>& read_byte);

/// A file opened for reading. One that does not exist is empty.
class RawFile {
 public:
  /// Throws std::system_error.
  explicit RawFile(const std::filesystem::path& path);

  [[nodiscard]] std::uint64_t size() const { return size_; }
  /// Reads until the same bytes come twice. Zeros stand for what is past the end, or in a bad sector. Throws
  /// std::system_error if it is the whole disk that fails.
  [[nodiscard]] Bytes read(std::uint64_t offset, std::size_t count) const;
  /// In what has been read so far.
  [[nodiscard]] bool has_bad_sector() const { return has_bad_sector_; }

 private:
  [[nodiscard]] std::optional<Bytes> read_twice(std::uint64_t offset, std::size_t count) const;
  [[nodiscard]] Bytes read_sector(std::uint64_t offset, std::size_t count) const;

  std::filesystem::path path_;
  Descriptor file_;
  std::uint64_t size_ = 0;
  mutable bool has_bad_sector_ = false;
};

/// With zeros for any bad sector. The copy is not synced.
void copy_raw(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace meshtime
