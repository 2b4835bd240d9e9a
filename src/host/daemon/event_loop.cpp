#include "host/daemon/event_loop.h"

#include <asio/io_context.hpp>
#include <asio/posix/descriptor.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>
#include <csignal>

namespace meshtime {

struct SignalWitness::Impl {
  asio::io_context context{1};
  asio::signal_set signals{context, SIGINT, SIGTERM};
  bool seen = false;
};

SignalWitness::SignalWitness() : impl_(std::make_unique<Impl>()) {
  impl_->signals.async_wait(
      [impl = impl_.get()](const asio::error_code& error, int /*signal*/) { impl->seen = !error; });
}

SignalWitness::~SignalWitness() = default;

bool SignalWitness::saw_one() {
  impl_->context.poll();
  return impl_->seen;
}

class EventLoop::Impl {
 public:
  asio::io_context context{1};
  asio::steady_timer timer{context};
  asio::signal_set signals{context, SIGINT, SIGTERM};
  HostTime deadline = HostTime::never();
  Callback on_timer;
  Callback on_signal;

  void await_signal() {
    signals.async_wait([this](const asio::error_code& error, int /*signal*/) {
      if (error) return;
      await_signal();
      on_signal();
    });
  }
};

EventLoop::EventLoop(Callback on_timer, Callback on_signal) : impl_(std::make_unique<Impl>()) {
  impl_->on_timer = std::move(on_timer);
  impl_->on_signal = std::move(on_signal);
  impl_->await_signal();
}

EventLoop::~EventLoop() = default;

void EventLoop::run_one() { impl_->context.run_one(); }

void EventLoop::set_timer(HostTime deadline) {
  if (std::exchange(impl_->deadline, deadline) == deadline) return;
  impl_->timer.expires_at(std::chrono::steady_clock::time_point(std::chrono::nanoseconds(deadline.ns)));
  impl_->timer.async_wait([impl = impl_.get(), deadline](const asio::error_code& error) {
    if (error || impl->deadline != deadline) return;
    impl->deadline = HostTime::never();
    impl->on_timer();
  });
}

void EventLoop::post(Callback callback) { asio::post(impl_->context, std::move(callback)); }

class DescriptorWatch::Impl : public std::enable_shared_from_this<Impl> {
 public:
  Impl(asio::io_context& context, int fd, EventLoop::Callback callback)
      : descriptor(context, fd), readable(std::move(callback)) {}

  void await_input() {
    descriptor.async_wait(asio::posix::descriptor::wait_read,
                          [self = shared_from_this()](const asio::error_code& /*error*/) {
                            if (self->reading) self->readable();
                            if (self->reading) self->await_input();
                          });
  }

  asio::posix::stream_descriptor descriptor;
  EventLoop::Callback readable;
  bool reading = true;
  bool awaiting_room = false;
};

DescriptorWatch::DescriptorWatch(EventLoop& loop, int fd, EventLoop::Callback readable)
    : impl_(std::make_shared<Impl>(loop.impl_->context, fd, std::move(readable))) {
  impl_->await_input();
}

DescriptorWatch::~DescriptorWatch() {
  impl_->reading = false;
  impl_->awaiting_room = false;
  impl_->descriptor.release();
}

void DescriptorWatch::stop_reading() { impl_->reading = false; }

void DescriptorWatch::await_room(EventLoop::Callback writable) {
  if (std::exchange(impl_->awaiting_room, true)) return;
  impl_->descriptor.async_wait(asio::posix::descriptor::wait_write,
                               [self = impl_, call = std::move(writable)](const asio::error_code& /*error*/) {
                                 if (std::exchange(self->awaiting_room, false)) call();
                               });
}

}  // namespace meshtime
