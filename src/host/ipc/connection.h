// A client's connection to the daemon of one device.
#pragma once

#include <filesystem>
#include <optional>
#include <stdexcept>

#include "host/ipc/channel.h"
#include "host/ipc/protocol.h"

namespace meshtime::ipc {

/// The daemon is not running, has gone, or did not reply in time.
struct Unreachable : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Requests may be pipelined; replies come in any order. Not thread-safe.
class Connection {
 public:
  /// Never blocks, and takes a path of any length. Throws BadInput if there is no such folder or this user
  /// may not use it, and Unreachable if no daemon listens there.
  explicit Connection(const std::filesystem::path& folder);

  /// Queues a request, writes what it can without blocking, and returns the tag of its replies.
  std::uint64_t send(RequestBody body, std::uint8_t version = kClientVersion);
  /// The next reply, waiting up to `timeout`; with 0 it never blocks. Also writes queued requests.
  /// When polling `fd`, call it until it gives nothing. Throws Unreachable.
  std::optional<Reply> receive(Nanos timeout);
  /// Sends a request and returns its first reply, dropping replies to earlier ones. Throws Unreachable.
  /// A report is asked for in the newest version. If an older daemon hangs up on that, it connects again.
  ReplyBody call(RequestBody body, Nanos timeout);

  /// For poll or epoll: wait for input, and for output too while `wants_write`.
  [[nodiscard]] int fd() const { return channel_.fd(); }
  [[nodiscard]] bool wants_write() const { return channel_.unsent() > 0; }

 private:
  std::filesystem::path folder_;
  Channel channel_;
  std::uint8_t newest_ = kVersion;
  std::uint64_t last_tag_ = 0;
};

}  // namespace meshtime::ipc
