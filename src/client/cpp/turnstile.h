// Lets only so many threads through at once.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>

#include "host/os/host_clock.h"

namespace meshtime::client {

class Turnstile {
 public:
  struct Leave {
    void operator()(Turnstile* turnstile) const {
      const std::lock_guard lock(turnstile->mutex_);
      ++turnstile->places_;
      turnstile->freed_.notify_one();
    }
  };
  using Place = std::unique_ptr<Turnstile, Leave>;

  explicit Turnstile(std::size_t places) : places_(places) {}

  /// Null if none came free in time.
  Place enter(Nanos timeout) {
    std::unique_lock lock(mutex_);
    if (!freed_.wait_for(lock, std::chrono::nanoseconds(timeout), [this] { return places_ > 0; })) return {};
    --places_;
    return Place(this);
  }

 private:
  std::mutex mutex_;
  std::condition_variable freed_;
  std::size_t places_;
};

}  // namespace meshtime::client
