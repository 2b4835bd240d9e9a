#include "host/os/descriptor.h"

#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace meshtime {

Descriptor::~Descriptor() {
  if (fd_ >= 0) close(fd_);
}

void throw_errno(const std::string& action) {
  throw std::system_error(errno, std::generic_category(), action);
}

std::string errno_text() { return std::generic_category().message(errno); }

}  // namespace meshtime
