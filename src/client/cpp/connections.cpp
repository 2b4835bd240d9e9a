#include "client/cpp/connections.h"

#include <unistd.h>

namespace meshtime::client {
namespace {

bool still_open(ipc::Connection& connection) {
  try {
    return !connection.receive(0);
  } catch (const ipc::Unreachable&) {
    return false;
  }
}

}  // namespace

std::optional<ipc::Connection> Connections::take_idle() {
  const std::lock_guard lock(mutex_);
  if (const pid_t self = getpid(); std::exchange(owner_, self) != self) idle_.clear();
  if (idle_.empty()) return std::nullopt;
  ipc::Connection connection = std::move(idle_.back());
  idle_.pop_back();
  return connection;
}

ipc::Connection Connections::take() {
  while (auto idle = take_idle()) {
    if (still_open(*idle)) return std::move(*idle);
  }
  return ipc::Connection(folder_);
}

void Connections::give_back(ipc::Connection connection) {
  const std::lock_guard lock(mutex_);
  if (idle_.size() < kMaxIdle) idle_.push_back(std::move(connection));
}

}  // namespace meshtime::client
