// Work that other threads hand to the one that runs an event loop.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "host/os/descriptor.h"

namespace meshtime {

class Mailbox {
 public:
  /// Throws std::system_error.
  Mailbox();

  /// From any thread. Work that is never run is destroyed with the mailbox.
  void post(std::function<void()> work);
  /// Readable while there is work for `run`.
  [[nodiscard]] int fd() const { return bell_.get(); }
  void run();

 private:
  Descriptor bell_;
  std::mutex mutex_;
  std::vector<std::function<void()>> waiting_;
};

}  // namespace meshtime
