// What the daemon's loop needs from the world: an oscillator, a calendar, a radio and perhaps a feed.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <stdexcept>

#include "device/node/device.h"
#include "host/ipc/protocol.h"
#include "host/os/host_clock.h"
#include "host/provision/known_rosters.h"

namespace meshtime {

/// The counter has missed time, or nothing can tell any more, so the device must start again as a new boot.
struct CounterBroken : std::runtime_error {
  CounterBroken(const char* why, Counter last) : std::runtime_error(why), last_reading(last) {}
  Counter last_reading;  ///< No earlier than any that the device was given.
};

/// As much of a loop as a radio needs. A daemon that is still joining has no more.
class RadioPort {
 public:
  virtual ~RadioPort() = default;

  /// `arrived` is the receive timestamp. It may err late, never early, and is not after `Platform::now`.
  virtual void on_frame(ByteView frame, Counter arrived, std::uint8_t channel) = 0;
  /// The transmit timestamp of a frame that had a `stamp_token`. It may err early, never late.
  virtual void on_sent(std::uint32_t stamp_token, Counter sent, std::size_t frame_bytes) = 0;
  /// Calls `ready` whenever `fd` has input or a queued error. The platform keeps `fd` open until `unwatch`,
  /// or until `serve` returns. Input that is left unread causes another call.
  virtual void watch(int fd, std::function<void()> ready) = 0;
  virtual void unwatch(int fd) = 0;
};

/// The running loop, as its platform sees it. For use on the loop's thread only, from any call that the loop
/// makes to the platform, `send` included.
class Port : public RadioPort {
 public:
  /// A timed frame with a `stamp_token` did not leave.
  virtual void on_dropped(std::uint32_t stamp_token) = 0;
  virtual void on_feed(const FeedPulse& pulse) = 0;
  /// Gives the device its timer, if that is due by `Platform::now`. Not from within `send`.
  virtual void run_timer() = 0;
  /// Gives the platform the device's frames and plan at once, as an answer needs. Not from within `send`.
  virtual void transmit() = 0;

  [[nodiscard]] virtual const Roster& roster() const = 0;
  /// That one, and any that came by cable.
  [[nodiscard]] virtual const KnownRosters& known_rosters() const = 0;
  /// See `RosterNews::has_caught_up`.
  [[nodiscard]] virtual bool has_caught_up() const = 0;
  /// The answer that a client would be given for this reading.
  [[nodiscard]] virtual Answer answer(Counter at) const = 0;
  /// For a platform that has a cable, or serves what the device knows.
  virtual Device& device() = 0;
  /// The report that a client would be given.
  virtual ipc::Report report() = 0;
  /// Makes `serve` return, after a clean shutdown.
  virtual void stop() = 0;
};

struct CalendarReading {
  CalendarTime time;
  std::optional<Nanos> lag;
};

/// Called on the loop's thread only.
class Platform {
 public:
  virtual ~Platform() = default;

  /// Reads the oscillator.
  virtual Counter now() = 0;
  /// Called once, before `calendar`. Says which clocks the counter and the calendar follow.
  virtual HostClocks start_clocks(const MineRules& /*rules*/) { return {}; }
  virtual CalendarTime calendar() = 0;
  /// A reading that is no older than a client's request. Emulated hardware has none until it has made up for
  /// the host's delay, and wakes the loop then.
  virtual std::optional<Counter> reading_since(HostTime /*asked*/) { return now(); }
  /// For `Device::on_calendar`, at the last reading of `now`.
  virtual CalendarReading calendar_at(Counter /*reading*/) { return {calendar()}; }
  /// About when the counter will read `at`. The loop checks on waking, so early costs only another sleep.
  /// Never, for a platform that calls `Port::run_timer` itself.
  virtual HostTime host_time(Counter at) = 0;
  /// Present if any process can read the counter from the host's clock. Only then is there a shared page.
  virtual std::optional<HostCounter> host_counter() { return std::nullopt; }
  /// A calendar chip less that clock, if the host has one. It leaps if the host is paused.
  virtual std::optional<Nanos> chip_lead() { return std::nullopt; }

  /// Called once, when the device exists and its socket listens. `port` lives until `serve` returns.
  virtual void start(Port& port) = 0;
  /// Broadcasts a frame without blocking. It may be dropped.
  virtual void send(const OutgoingFrame& frame) = 0;

  /// When `on_wake` is next due. The loop asks again after everything that it does.
  [[nodiscard]] virtual HostTime next_wake() const { return HostTime::never(); }
  virtual void on_wake() {}
  /// Called just before that question.
  virtual void before_sleep() {}

  /// A radio that can sleep: the device then says when it must `listen`, as in `DeviceOutput`.
  [[nodiscard]] virtual bool on_battery() const { return false; }
  virtual void listen(std::vector<Listening>&& /*plan*/) {}
  /// For a platform that meters the device's work: its cryptography, and each timer or request given to it.
  [[nodiscard]] virtual const Scheme& scheme() const { return ed25519(); }
  virtual void on_call() {}
  /// Where that work takes time: `Identity::work_done_at`, and a chance to hold back what must wait for it.
  virtual std::function<Counter()> work_done_at() { return nullptr; }
  virtual void pace(DeviceOutput& /*output*/, bool /*stopping*/) {}
  /// The device has restarted for a new era.
  virtual void on_restart(BootId /*boot*/) {}
  /// It has been told to stop, and may be killed before it has.
  virtual void on_stop_signal() {}
  /// A gateway's: see `DeviceOutput`.
  virtual void archive(ArchiveBatch&& /*batch*/) {}
  /// Where a gateway keeps its archive. Empty if that is not known.
  [[nodiscard]] virtual std::filesystem::path archive_folder() const { return {}; }
  /// Other gateways write there too, so what comes after the start need not have come to this one.
  [[nodiscard]] virtual bool shares_archive() const { return false; }
  virtual void send_cable(const CableMessage& /*message*/) {}

  /// Adds what it knows to a report: warnings, and counts.
  virtual void add_to(ipc::Report& /*report*/) const {}
  /// Told of each flag that the device raises or clears.
  virtual void on_accusation(const Accusation& /*accusation*/) {}
  /// Asked as each write is queued. While true, writes fail as on a full disk, and reads still work.
  virtual bool disk_full() { return false; }
  /// These may alter a request before it is queued, and a result before the device sees it.
  virtual void on_disk_request(DiskRequest& /*request*/) {}
  virtual void on_disk_result(DiskResult& /*result*/) {}
};

}  // namespace meshtime
