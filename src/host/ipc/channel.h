// Length-prefixed messages over a non-blocking stream socket, for both ends.
#pragma once

#include <optional>

#include "common/base/bytes.h"
#include "host/os/descriptor.h"

namespace meshtime::ipc {

/// No call blocks. Not thread-safe.
class Channel {
 public:
  explicit Channel(Descriptor socket) : socket_(std::move(socket)) {}

  void queue(ByteView message);
  /// Writes what the socket will take. False if the peer has gone.
  bool flush();
  /// Reads once. False if the peer has finished sending.
  bool fill();
  /// The next whole message, valid until the next call. Throws BadInput on a length past the limit.
  std::optional<ByteView> next();

  [[nodiscard]] std::size_t unsent() const { return out_.size() - sent_; }
  [[nodiscard]] std::size_t unread() const { return in_.size() - taken_; }
  /// The memory that it costs. Input grows by doubling, and the allocator keeps the smaller buffers.
  [[nodiscard]] std::size_t held() const { return 2 * in_.capacity() + out_.capacity(); }
  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  Descriptor socket_;
  Bytes in_;
  std::size_t taken_ = 0;
  Bytes out_;
  std::size_t sent_ = 0;
};

}  // namespace meshtime::ipc
