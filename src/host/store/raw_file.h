// The bytes of a store's files, without SQLite, and space set aside for them.
#pragma once

#include <filesystem>

#include "common/base/bytes.h"
#include "host/os/descriptor.h"

namespace meshtime {

/// A file opened for reading. One that does not exist is empty.
class RawFile {
 public:
  /// Throws std::system_error.
  explicit RawFile(const std::filesystem::path& path);

  [[nodiscard]] std::uint64_t size() const { return size_; }
  /// Gives fewer bytes at the end of the file, and where the medium cannot be read.
  [[nodiscard]] Bytes read(std::uint64_t offset, std::size_t count) const;

 private:
  Descriptor file_;
  std::uint64_t size_ = 0;
};

/// Makes a private file, if there is none, and fills it out to `bytes` with zeros. Throws std::system_error.
void allocate_file(const std::filesystem::path& path, std::uint64_t bytes);
/// Sets space aside for the file to grow by `bytes`, and leaves its length. False if the disk lacks it.
bool allocate_ahead(const Descriptor& file, std::uint64_t bytes);

}  // namespace meshtime
