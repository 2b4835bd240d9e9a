// The signals that a conductor waits for, as a descriptor.
#pragma once

#include <csignal>

#include "host/os/descriptor.h"

namespace meshtime::lab::processes {

/// Blocks SIGINT, SIGTERM and SIGCHLD in this thread, and in those that it goes on to make, until `release`.
class Signals {
 public:
  Signals();
  ~Signals() { release(); }
  Signals(const Signals&) = delete;
  Signals& operator=(const Signals&) = delete;

  [[nodiscard]] int fd() const { return source_.get(); }
  /// Takes those that have come.
  void take();
  [[nodiscard]] bool stop_wanted() const { return stop_wanted_; }
  void release();

 private:
  sigset_t blocked_{};
  Descriptor source_;
  bool stop_wanted_ = false;
};

}  // namespace meshtime::lab::processes
