#include "lab/device/lockstep.h"

#include <sys/signalfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

namespace meshtime::lab::processes {
namespace {

/// In host time.
constexpr Nanos kPatience = 50 * kMillisecond;
constexpr Nanos kTurn = 500 * kMicrosecond;
constexpr Nanos kPatienceInStep = 500 * kMillisecond;

constexpr Nanos kLeeway = 50 * kMillisecond;
constexpr Nanos kDelay = 5 * kMillisecond;
/// Ignored unless it is asked for, so it harms no other process that has been given the same number.
constexpr int kRing = SIGURG;

Nanos notice_of(const Scenario& scenario) {
  constexpr Nanos kSlack = 50 * kMicrosecond;
  const Nanos wake = scenario.power ? static_cast<Nanos>(scenario.power->wake_us * kMicrosecond) : 0;
  const RadioSettings& radio = scenario.radio;
  return std::max(wake, radio.switch_ns) + radio.detect_ns + radio.switch_ns + kSlack;
}

}  // namespace

Lockstep::Lockstep(const Board& board, const Scenario& scenario)
    : board_(&board),
      in_force_(scenario.radio.mac_timestamps),
      switch_(scenario.radio.switch_ns),
      fixed_delay_(scenario.radio.fixed_delay()),
      notice_(notice_of(scenario)),
      patience_(board.true_span(in_force_ ? kPatienceInStep : kPatience)) {}

Nanos Lockstep::delay() const { return in_force_ ? kDelay : 0; }

Nanos Lockstep::slack() const { return board_->pace().slack; }

bool Lockstep::keeps_up(DeviceNumber device, Nanos now) const {
  const Promise& promise = board_->promise(device);
  const Nanos quiet_until = promise.quiet_until;
  const HostPace& pace = board_->pace();
  const Nanos since = std::max({quiet_until, promise.made.load(), pace.resumed.load()});
  return quiet_until != Promise::kAbsent && std::min(now, pace.ticked.load()) - since <= patience_;
}

Nanos Lockstep::behind(std::span<const DeviceNumber> devices, Nanos now) const {
  if (!in_force_) return 0;
  const HostPace& pace = board_->pace();
  now = std::min(now, pace.ticked.load());
  Nanos reached = now;
  for (const DeviceNumber device : devices) reached = limit_by(device, reached, now);
  return now - std::clamp(pace.skipped_to.load(), reached, now);
}

Nanos Lockstep::limit_by(DeviceNumber device, Nanos at, Nanos now) const {
  const Nanos quiet_until = board_->promise(device).quiet_until;
  return quiet_until < at && quiet_until != Promise::kAbsent && keeps_up(device, now) ? quiet_until : at;
}

void Lockstep::set_neighbours(DeviceNumber device, std::span<const Link> links) const {
  if (!in_force_) return;
  Neighbours& neighbours = board_->neighbours(device);
  std::uint32_t count = 0;
  for (const Link& link : links) {
    const Route& route = board_->route(link.to);
    if (count < neighbours.places.size() &&
        (route.local || (!link.far && route.host != board_->route(device).host)))
      neighbours.places[count++].store(link.to, std::memory_order_relaxed);
  }
  neighbours.count.store(count, std::memory_order_release);
}

Nanos Lockstep::reachable(DeviceNumber device, Nanos at, Nanos now) const {
  if (!in_force_) return at;
  for (const DeviceNumber neighbour : board_->neighbours(device).all()) {
    if (const Nanos limit = limit_by(neighbour, at, now); limit < at)
      at = std::clamp(board_->promise(neighbour).waived_until.load(), limit, at);
  }
  return at;
}

void Lockstep::promise(DeviceNumber device, Nanos quiet_until, Nanos now) const {
  Promise& promise = board_->promise(device);
  promise.asleep.store(false, std::memory_order_relaxed);
  promise.waived_until.store(0, std::memory_order_relaxed);
  promise.made.store(now, std::memory_order_relaxed);
  promise.quiet_until.store(std::max(quiet_until, Promise::kAbsent + 1), std::memory_order_release);
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

void Lockstep::waive(DeviceNumber device, Nanos until) const { board_->promise(device).waived_until = until; }

bool Lockstep::may_hear(DeviceNumber device, Nanos quiet_until, const Transmission& sent) const {
  // A device with a step to take first may change its plan, or tune for a frame of its own.
  return !in_force_ || quiet_until <= sent.start + notice_ ||
         board_->slot(device).ear.may_hear(sent.channel, sent.start);
}

Nanos Lockstep::leeway(const Signal& signal) const { return signal.pressing || !in_force_ ? 0 : kLeeway; }

void Lockstep::reach(const Signal& signal, Nanos now) const {
  Slot& slot = board_->slot(signal.link.to);
  slot.antenna.post(signal);
  if (!signal.posted) return;
  slot.ear.expect(signal.transmission.channel);
  rouse(signal.link.to, signal.transmission.end + fixed_delay_ + leeway(signal) + switch_, now);
}

void Lockstep::rouse(DeviceNumber device, Nanos quiet_until, Nanos now) const {
  // Either that device senses the frame after it has made its promise, or this sees the promise.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  Promise& promise = board_->promise(device);
  Nanos promised = promise.quiet_until;
  quiet_until = std::max(quiet_until, Promise::kAbsent + 1);
  if (promise.waived_until > quiet_until) waive(device, quiet_until);
  if (promised <= quiet_until) return;
  // A device that was idle is not to blame for a frame that is sent late.
  if (promised > now) promise.made.store(now, std::memory_order_relaxed);
  promise.held_until.store(0, std::memory_order_relaxed);
  while (promised > quiet_until && !promise.quiet_until.compare_exchange_weak(promised, quiet_until)) {
  }
}

bool Lockstep::take_if_ready(DeviceNumber device, Nanos now) const {
  Promise& promise = board_->promise(device);
  const Nanos quiet_until = promise.quiet_until;
  const Nanos step = quiet_until - switch_;
  return step + kDelay <= now && promise.asleep && quiet_until != Promise::kAbsent &&
         promise.held_until <= now && reachable(device, step, now) == step && promise.asleep.exchange(false);
}

bool Lockstep::sleep(DeviceNumber device, Nanos held_until, Nanos now) const {
  Promise& promise = board_->promise(device);
  promise.held_until.store(held_until, std::memory_order_relaxed);
  promise.asleep = true;
  return !take_if_ready(device, now);
}

void Lockstep::woke(DeviceNumber device) const {
  board_->promise(device).asleep.store(false, std::memory_order_relaxed);
}

void Lockstep::wake_if_ready(DeviceNumber device, Nanos now) const {
  if (!take_if_ready(device, now)) return;
  if (const pid_t process = board_->promise(device).process; process > 0) kill(process, kRing);
}

void Lockstep::wake_neighbours(DeviceNumber device, Nanos now) const {
  for (const DeviceNumber neighbour : board_->neighbours(device).all()) wake_if_ready(neighbour, now);
}

void ask_for_short_turns() {
  // The first version of the kernel's `sched_attr`, which the C library does not declare.
  struct {
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::uint64_t runtime, deadline, period;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.runtime = kTurn;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

Bell::Bell(const Board& board, DeviceNumber device) {
  sigset_t ring;
  sigemptyset(&ring);
  sigaddset(&ring, kRing);
  pthread_sigmask(SIG_BLOCK, &ring, nullptr);
  source_ = Descriptor(signalfd(-1, &ring, SFD_NONBLOCK | SFD_CLOEXEC));
  if (!source_) throw_errno("cannot wait for signals");
  board.promise(device).process = getpid();
}

void Bell::silence() const {
  signalfd_siginfo rung{};
  static_cast<void>(!read(fd(), &rung, sizeof rung));
}

}  // namespace meshtime::lab::processes
