#include "host/daemon/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <mutex>
#include <span>
#include <utility>

#include "host/os/mailbox.h"

namespace meshtime {
namespace {

/// Signals are the whole process's, so every witness shares this.
struct StopSignals {
  std::atomic<unsigned> count = 0;
  int bell = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);  ///< Rung at each, and never read.
  std::mutex mutex;
  int witnesses = 0;
};

StopSignals& stop_signals() {
  static StopSignals signals;
  return signals;
}

void note_signal(int /*signal*/) {
  const int before = errno;
  ++stop_signals().count;
  eventfd_write(stop_signals().bell, 1);
  errno = before;
}

void add_witnesses(int more) {
  StopSignals& signals = stop_signals();
  const std::lock_guard lock(signals.mutex);
  signals.witnesses += more;
  struct sigaction action {};
  action.sa_handler = signals.witnesses > 0 ? note_signal : SIG_DFL;
  for (const int signal : {SIGINT, SIGTERM}) sigaction(signal, &action, nullptr);
}

}  // namespace

SignalWitness::SignalWitness() : taken_(stop_signals().count) { add_witnesses(1); }

SignalWitness::~SignalWitness() { add_witnesses(-1); }

bool SignalWitness::take() {
  if (taken_ == stop_signals().count) return false;
  ++taken_;
  return true;
}

class EventLoop::Impl {
 public:
  Impl(Callback timer_callback, Callback signal_callback)
      : on_timer(std::move(timer_callback)), on_signal(std::move(signal_callback)) {
    if (!poller || !timer) throw_errno("cannot make an event loop");
    control(EPOLL_CTL_ADD, timer.get(), EPOLLIN | EPOLLET, &timer);
    control(EPOLL_CTL_ADD, stop_signals().bell, EPOLLIN | EPOLLET, nullptr);
    control(EPOLL_CTL_ADD, posted.fd(), EPOLLIN, &posted);
  }

  void control(int operation, int fd, std::uint32_t events, void* source) const {
    epoll_event wanted{.events = events, .data = {.ptr = source}};
    if (epoll_ctl(poller.get(), operation, fd, &wanted) != 0) throw_errno("cannot watch a descriptor");
  }

  /// Sleeps in one system call, and one more if the deadline has moved.
  void poll() {
    const Nanos left = deadline == HostTime::never() ? 0 : deadline - host_now();
    const bool due = deadline != HostTime::never() && left <= 0;
    if (!due && std::exchange(armed, deadline) != deadline) {
      const itimerspec span{.it_value = {.tv_sec = left / kSecond, .tv_nsec = left % kSecond}};
      timerfd_settime(timer.get(), 0, &span, nullptr);
    }
    const int count = epoll_wait(poller.get(), found.data(), kFoundAtOnce, due ? 0 : -1);
    ready = std::span(found).first(static_cast<std::size_t>(std::max(count, 0)));
    timers_turn = true;
  }

  static constexpr int kFoundAtOnce = 32;

  Descriptor poller{epoll_create1(EPOLL_CLOEXEC)};
  Descriptor timer{timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)};
  HostTime deadline = HostTime::never();
  HostTime armed = HostTime::never();
  bool timers_turn = false;      ///< It has one after the descriptors of each poll.
  std::span<epoll_event> ready;  ///< What is left of `found`.
  SignalWitness signals;
  Callback on_timer;
  Callback on_signal;
  std::array<epoll_event, kFoundAtOnce> found{};
  Mailbox posted;
};

class DescriptorWatch::Impl : public std::enable_shared_from_this<Impl> {
 public:
  Impl(EventLoop::Impl& loop, int fd, EventLoop::Callback callback)
      : loop_(loop), fd_(fd), readable_(std::move(callback)) {}

  void want(std::uint32_t event, bool wanted) {
    const std::uint32_t events = wanted ? events_ | event : events_ & ~event;
    if (events == events_) return;
    // A hang-up would be reported even with no event wanted.
    if (events == 0) return forget();
    loop_.control(events_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, fd_, events, this);
    events_ = events;
  }

  void forget() {
    if (std::exchange(events_, 0) != 0) epoll_ctl(loop_.poller.get(), EPOLL_CTL_DEL, fd_, nullptr);
    for (epoll_event& event : loop_.ready) {
      if (event.data.ptr == this) event.data.ptr = nullptr;
    }
  }

  void await_room(EventLoop::Callback writable) {
    if ((events_ & EPOLLOUT) == 0) writable_ = std::move(writable);
    want(EPOLLOUT, true);
  }

  void handle(std::uint32_t found) {
    const std::shared_ptr<Impl> alive = shared_from_this();
    if ((found & (EPOLLERR | EPOLLHUP)) != 0) found |= EPOLLIN | EPOLLOUT;
    if ((found & events_ & EPOLLIN) != 0) readable_();
    if ((found & events_ & EPOLLOUT) == 0) return;
    want(EPOLLOUT, false);
    std::exchange(writable_, {})();
  }

 private:
  EventLoop::Impl& loop_;
  int fd_;
  std::uint32_t events_ = 0;
  EventLoop::Callback readable_;
  EventLoop::Callback writable_;
};

EventLoop::EventLoop(Callback on_timer, Callback on_signal)
    : impl_(std::make_unique<Impl>(std::move(on_timer), std::move(on_signal))) {}

EventLoop::~EventLoop() = default;

void EventLoop::run_one() {
  for (Impl& loop = *impl_;; loop.poll()) {
    if (loop.signals.take()) return loop.on_signal();
    while (!loop.ready.empty()) {
      const epoll_event event = loop.ready.front();
      loop.ready = loop.ready.subspan(1);
      if (event.data.ptr == &loop.posted) return loop.posted.run();
      if (event.data.ptr == &loop.timer) {
        loop.armed = HostTime::never();
      } else if (event.data.ptr != nullptr) {
        return static_cast<DescriptorWatch::Impl*>(event.data.ptr)->handle(event.events);
      }
    }
    if (std::exchange(loop.timers_turn, false) && loop.deadline <= host_now()) {
      loop.deadline = HostTime::never();
      return loop.on_timer();
    }
  }
}

void EventLoop::set_timer(HostTime deadline) { impl_->deadline = deadline; }

void EventLoop::post(Callback callback) { impl_->posted.post(std::move(callback)); }

DescriptorWatch::DescriptorWatch(EventLoop& loop, int fd, EventLoop::Callback readable)
    : impl_(std::make_shared<Impl>(*loop.impl_, fd, std::move(readable))) {
  set_reading(true);
}

DescriptorWatch::~DescriptorWatch() { impl_->forget(); }

void DescriptorWatch::set_reading(bool reading) { impl_->want(EPOLLIN, reading); }

void DescriptorWatch::await_room(EventLoop::Callback writable) { impl_->await_room(std::move(writable)); }

}  // namespace meshtime
