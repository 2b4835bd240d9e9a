// A device's folder: locking it, syncing it, and the Unix sockets in it.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "host/os/descriptor.h"

namespace meshtime {

enum class Hold { shared, exclusive };

/// Locks a folder until the result is closed or the process ends. Throws BadInput if it cannot.
Descriptor lock_folder(const std::filesystem::path& folder, Hold hold);

/// Makes the folder's entries durable. Throws std::system_error.
void sync_folder(const std::filesystem::path& folder);

struct DiskRoom {
  std::uint64_t bytes = 0;  ///< That any user may take. Linux does not tell how much more root may.
  bool read_only = false;
};
/// Absent if the folder's file system does not say.
std::optional<DiskRoom> room_in(const std::filesystem::path& folder);

/// A non-blocking Unix socket of `type`, bound in place of any socket at `path`, and at no time open to more
/// than `mode` allows. The path's folder may be of any length. Throws std::system_error.
Descriptor bind_local(const std::filesystem::path& path, int type, mode_t mode);

/// A non-blocking Unix socket of `type`, connected to `path`. Throws std::system_error.
Descriptor connect_local(const std::filesystem::path& path, int type);

/// Tells a folder from another at its path, such as the mount point that it hides. Empty if there is none.
std::string identity_of(const std::filesystem::path& folder);

/// Where a folder's daemon listens if its disk has no room for a socket, or is read-only. Anyone can make
/// files there, so a client must check with `spare_is_trusted`.
std::filesystem::path spare_socket(const std::filesystem::path& folder);
/// True if the spare socket exists and was made by the folder's owner, or by root.
bool spare_is_trusted(const std::filesystem::path& folder);

}  // namespace meshtime
