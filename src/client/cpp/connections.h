// Connections to one daemon, lent to one thread at a time, so that a slow stamp holds up no other call.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <mutex>
#include <vector>

#include "host/ipc/connection.h"

namespace meshtime::client {

/// Safe to share between threads. A forked child makes connections of its own.
class Connections {
 public:
  explicit Connections(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// An idle connection that is still open, or a new one. Throws as `ipc::Connection` does.
  ipc::Connection take();
  /// Only for a connection that is owed no reply.
  void give_back(ipc::Connection connection);

 private:
  static constexpr std::size_t kMaxIdle = 4;

  std::optional<ipc::Connection> take_idle();

  const std::filesystem::path folder_;
  std::mutex mutex_;
  std::vector<ipc::Connection> idle_;
  pid_t owner_ = 0;
};

}  // namespace meshtime::client
