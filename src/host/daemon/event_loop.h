// Waiting for descriptors, one timer and signals.
#pragma once

#include <functional>
#include <memory>

#include "host/os/host_clock.h"

namespace meshtime {

/// Remembers SIGINT and SIGTERM for as long as it lives, whether or not a loop gets to handle them.
class SignalWitness {
 public:
  SignalWitness();
  ~SignalWitness();
  SignalWitness(const SignalWitness&) = delete;
  SignalWitness& operator=(const SignalWitness&) = delete;

  /// True once for each signal.
  [[nodiscard]] bool take();

 private:
  unsigned taken_;
};

/// Only `post` may be called from another thread.
class EventLoop {
 public:
  using Callback = std::function<void()>;

  /// Takes over SIGINT and SIGTERM, which call `on_signal`.
  EventLoop(Callback on_timer, Callback on_signal);
  ~EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;

  /// Sleeps until something happens, and handles that one thing.
  void run_one();
  /// Replaces the timer's deadline. It fires once.
  void set_timer(HostTime deadline);
  void post(Callback callback);

 private:
  friend class DescriptorWatch;
  class Impl;
  std::unique_ptr<Impl> impl_;
};

/// Waits on a descriptor that it does not own. No callback runs once it is destroyed, which one of its own
/// callbacks may do. It must go before its descriptor and its loop.
class DescriptorWatch {
 public:
  /// Calls `readable` for as long as there is input or an error to read.
  DescriptorWatch(EventLoop& loop, int fd, EventLoop::Callback readable);
  ~DescriptorWatch();
  DescriptorWatch(const DescriptorWatch&) = delete;
  DescriptorWatch& operator=(const DescriptorWatch&) = delete;

  void set_reading(bool reading);
  /// Calls `writable` once, unless an earlier call is still waiting.
  void await_room(EventLoop::Callback writable);

 private:
  friend class EventLoop;
  class Impl;
  std::shared_ptr<Impl> impl_;
};

}  // namespace meshtime
