#include "host/linux/notify.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <cstdlib>

#include "host/os/descriptor.h"

namespace meshtime {

Notifier::Notifier() {
  if (const char* address = std::getenv("NOTIFY_SOCKET")) address_ = address;
  if (const char* limit_us = std::getenv("WATCHDOG_USEC")) {
    ping_period_ = std::clamp(std::strtoll(limit_us, nullptr, 10), 0LL, 3'600'000'000LL) * kMicrosecond / 3;
  }
}

void Notifier::say_ready() {
  tell("READY=1");
  if (ping_period_ > 0) on_wake();
}

void Notifier::on_wake() {
  tell("WATCHDOG=1");
  next_ping_ = host_now() + ping_period_;
}

void Notifier::tell(std::string_view state) const {
  sockaddr_un to{.sun_family = AF_UNIX};
  if (address_.empty() || address_.size() >= sizeof to.sun_path) return;
  address_.copy(to.sun_path, address_.size());
  if (address_[0] == '@') to.sun_path[0] = '\0';
  const Descriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(sender.get(), state.data(), state.size(), MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&to),
         static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + address_.size()));
}

}  // namespace meshtime
