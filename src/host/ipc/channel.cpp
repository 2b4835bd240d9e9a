#include "host/ipc/channel.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "common/base/codec.h"
#include "common/base/error.h"
#include "host/ipc/protocol.h"

namespace meshtime::ipc {
namespace {

constexpr std::size_t kReadBytes = 32U << 10U;
constexpr std::size_t kKeptBytes = 8U << 10U;

/// Drops a buffer's used front once that is most of it, and gives back the memory of a burst.
void compact(Bytes& buffer, std::size_t& used) {
  if (used * 2 < buffer.size()) return;
  buffer.erase(buffer.begin(), buffer.begin() + static_cast<std::ptrdiff_t>(std::exchange(used, 0)));
  if (buffer.empty() && buffer.capacity() > kKeptBytes) buffer = Bytes();
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

void Channel::queue(ByteView message) {
  Writer length;
  length.word(static_cast<std::uint32_t>(message.size()));
  out_.insert(out_.end(), length.view().begin(), length.view().end());
  out_.insert(out_.end(), message.begin(), message.end());
}

bool Channel::flush() {
  if (unsent() == 0) return true;
  const ssize_t count = send(fd(), &out_[sent_], unsent(), MSG_NOSIGNAL | MSG_DONTWAIT);
  if (count < 0) return would_block();
  sent_ += static_cast<std::size_t>(count);
  compact(out_, sent_);
  return true;
}

bool Channel::fill() {
  std::array<std::uint8_t, kReadBytes> chunk;
  const ssize_t count = recv(fd(), chunk.data(), chunk.size(), MSG_DONTWAIT);
  if (count <= 0) return count < 0 && would_block();
  in_.insert(in_.end(), chunk.begin(), chunk.begin() + count);
  return true;
}

std::optional<ByteView> Channel::next() {
  compact(in_, taken_);
  Reader reader(ByteView(in_).subspan(taken_));
  const auto length = reader.word<std::uint32_t>();
  if (length > kMaxMessageBytes) {
    throw BadInput("a message of " + std::to_string(length) + " bytes is past the limit of " +
                   std::to_string(kMaxMessageBytes));
  }
  const ByteView message = reader.raw(length);
  if (!reader.ok()) return std::nullopt;
  taken_ += sizeof length + length;
  return message;
}

}  // namespace meshtime::ipc
