#include "host/os/mailbox.h"

#include <sys/eventfd.h>

namespace meshtime {

Mailbox::Mailbox() : bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!bell_) throw_errno("cannot make an event descriptor");
}

void Mailbox::post(std::function<void()> work) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back(std::move(work));
  eventfd_write(bell_.get(), 1);
}

void Mailbox::run() {
  std::vector<std::function<void()>> taken;
  {
    const std::lock_guard lock(mutex_);
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
    taken.swap(waiting_);
  }
  for (const auto& work : taken) work();
}

}  // namespace meshtime
