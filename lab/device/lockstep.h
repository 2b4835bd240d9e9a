// Keeps neighbouring processes of one host in the order of true time, however late the host runs them.
#pragma once

#include <span>

#include "lab/device/board.h"

namespace meshtime::lab::processes {

/// Each process says on the board how long its radio will be quiet, and takes no step that a neighbour could
/// still put a frame before. It sleeps until it can take one: a wake-up costs more than most steps do.
/// Nobody waits for a process that is dead, frozen or stuck. See journal/lab/late-hosts.md.
///
/// All its state is on the board, so any thread or process may have one.
class Lockstep {
 public:
  /// The board must outlive it.
  Lockstep(const Board& board, const Scenario& scenario);

  /// Only radios that keep slots need it. Others take each step when the host lets them.
  [[nodiscard]] bool in_force() const { return in_force_; }
  /// How long after its instant a step is woken for. A frame has then arrived by the time that it is sent.
  [[nodiscard]] Nanos delay() const;
  /// How far a device may be ahead of a neighbour that is on another host, or waits for one. With less than a
  /// round trip, a crowd would wait for each of its round trips in turn.
  [[nodiscard]] Nanos slack() const;
  /// How long a process may neglect a step that is due, before the others go on without it.
  [[nodiscard]] Nanos patience() const { return patience_; }
  /// The longest that a receiver is on before a frame of its own starts, with room for flight and rounding.
  [[nodiscard]] Nanos notice() const { return notice_; }
  [[nodiscard]] bool keeps_up(DeviceNumber device, Nanos now) const;
  /// How far the step of the slowest is overdue, of those that are waited for.
  [[nodiscard]] Nanos behind(std::span<const DeviceNumber> devices, Nanos now) const;

  /// Those on other hosts have their promises from the `Ferry`.
  void set_neighbours(DeviceNumber device, std::span<const Link> links) const;
  /// `at`, or less if that device is waited for and may start a frame sooner.
  [[nodiscard]] Nanos limit_by(DeviceNumber device, Nanos at, Nanos now) const;
  /// The latest instant up to `at` before which no neighbour can still start a frame.
  [[nodiscard]] Nanos reachable(DeviceNumber device, Nanos at, Nanos now) const;
  /// The device starts no further frame before `quiet_until`, unless it is sent one.
  void promise(DeviceNumber device, Nanos quiet_until, Nanos now) const;
  /// Until its next promise, its neighbours on this host may go as far as `until` without it.
  void waive(DeviceNumber device, Nanos until) const;
  /// Whether a device of this host could hear that frame, if it does nothing else before `quiet_until`.
  [[nodiscard]] bool may_hear(DeviceNumber device, Nanos quiet_until, const Transmission& sent) const;
  /// Lets a device of this host sense a frame.
  void reach(const Signal& signal, Nanos now) const;
  /// How long the neighbours go on, while a frame waits to be handed over with the next.
  [[nodiscard]] Nanos leeway(const Signal& signal) const;
  /// Cuts a device's promise short, as it has been sent a frame.
  void rouse(DeviceNumber device, Nanos quiet_until, Nanos now) const;

  /// The device is to be woken once it can take its next step, but not before `held_until`. False if it can
  /// already.
  [[nodiscard]] bool sleep(DeviceNumber device, Nanos held_until, Nanos now) const;
  void woke(DeviceNumber device) const;
  /// Rings its `Bell` if it sleeps, and can take a step.
  void wake_if_ready(DeviceNumber device, Nanos now) const;
  void wake_neighbours(DeviceNumber device, Nanos now) const;

 private:
  [[nodiscard]] bool take_if_ready(DeviceNumber device, Nanos now) const;

  const Board* board_;
  bool in_force_;
  Nanos switch_;
  Nanos fixed_delay_;
  Nanos notice_;
  Nanos patience_;
};

/// Asks the kernel to run this thread in short turns, and so soon after it wakes on a busy host. Its share of
/// the processor stays the same. Kernels before 6.12 ignore it.
void ask_for_short_turns();

/// Becomes readable when this process is woken. Make it before any thread.
class Bell {
 public:
  Bell(const Board& board, DeviceNumber device);

  [[nodiscard]] int fd() const { return source_.get(); }
  void silence() const;

 private:
  Descriptor source_;
};

}  // namespace meshtime::lab::processes
