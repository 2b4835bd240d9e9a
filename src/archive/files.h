// What the archive needs of a file system. All of it works on exFAT and on network shares.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <stdexcept>

#include "host/os/descriptor.h"
#include "host/store/database.h"

namespace meshtime::archive {

/// Differs once a file has been written to or replaced. All zeros if there is none, or it is out of reach.
struct FileMark {
  std::uint64_t file_system = 0;
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  std::int64_t changed_ns = 0;

  static FileMark of(const std::filesystem::path& file);
  friend bool operator==(const FileMark&, const FileMark&) = default;
};

/// Another program is adding to the archive, and takes long over it. Nothing is wrong with the archive.
struct Busy : std::runtime_error {
  using std::runtime_error::runtime_error;
};

inline constexpr std::chrono::milliseconds kBetweenTriesToLock(2);

/// Locks a file, which it makes if need be, against other processes and threads. Empty if it stays locked.
Descriptor lock_within(const std::filesystem::path& file, std::chrono::milliseconds patience,
                       std::chrono::milliseconds between_tries = kBetweenTriesToLock);

/// Empty if there is no such file. Throws std::system_error if it cannot be read, which shows nothing of what
/// is in it.
std::string text_in(const std::filesystem::path& file);

/// Makes a new one, in one commit.
void write_database(const std::filesystem::path& file, const std::function<void(Database&)>& fill);
/// `path` is for the error.
void write_at(const Descriptor& file, const std::filesystem::path& path, ByteView bytes,
              std::uint64_t offset);
void sync_file(const std::filesystem::path& file);
/// The same for a file or folder that another program wrote, and may have removed since.
void sync_if_there(const std::filesystem::path& path);
/// The copy appears whole or not at all.
void copy_durably(const std::filesystem::path& from, const std::filesystem::path& to);
/// So that the next read comes from the disk.
void drop_from_cache(const std::filesystem::path& file);

}  // namespace meshtime::archive
