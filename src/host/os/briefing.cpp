#include "host/os/briefing.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>

namespace meshtime {
namespace {

/// One byte, with room for a descriptor.
struct Envelope {
  char byte = 0;
  iovec body{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{
      .msg_iov = &body, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

/// Null if it cannot be read.
std::shared_ptr<const Bytes> contents_of(const cmsghdr* header) {
  if (header == nullptr || header->cmsg_type != SCM_RIGHTS) return nullptr;
  int number = -1;
  std::memcpy(&number, CMSG_DATA(header), sizeof number);
  const Descriptor file(number);
  Bytes bytes(static_cast<std::size_t>(std::max<off_t>(lseek(number, 0, SEEK_END), 0)));
  if (pread(number, bytes.data(), bytes.size(), 0) != std::ssize(bytes)) return nullptr;
  return std::make_shared<const Bytes>(std::move(bytes));
}

}  // namespace

bool send_briefing(const Descriptor& line, ByteView bytes) {
  const Descriptor file(memfd_create("briefing", MFD_CLOEXEC));
  const int number = file.get();
  if (!file || write(number, bytes.data(), bytes.size()) != std::ssize(bytes)) return false;
  Envelope envelope;
  const cmsghdr header{
      .cmsg_len = CMSG_LEN(sizeof number), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(envelope.control.data(), &header, sizeof header);
  std::memcpy(&envelope.control[CMSG_LEN(0)], &number, sizeof number);
  return sendmsg(line.get(), &envelope.message, MSG_DONTWAIT | MSG_NOSIGNAL) == 1;
}

bool Briefings::take() {
  const std::lock_guard lock(mutex_);
  for (;;) {
    Envelope envelope;
    const ssize_t size = recvmsg(STDIN_FILENO, &envelope.message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    if (size <= 0) return size < 0 && (errno == EAGAIN || errno == EINTR);
    latest_ = contents_of(CMSG_FIRSTHDR(&envelope.message));
    // The daemon starts the program again, and then tells it again.
    if (!latest_) _exit(1);
  }
}

std::shared_ptr<const Bytes> Briefings::latest() {
  take();
  const std::lock_guard lock(mutex_);
  return latest_;
}

void Briefings::follow() {
  for (pollfd line{.fd = STDIN_FILENO, .events = POLLIN}; take();) poll(&line, 1, -1);
}

}  // namespace meshtime
