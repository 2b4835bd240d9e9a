// The memory that one host's conductor shares with its device processes: true time, addresses, the script,
// and what each radio can sense.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <span>

#include "host/os/descriptor.h"
#include "host/os/host_clock.h"
#include "lab/device/ear.h"
#include "lab/device/quay.h"
#include "lab/world/custody.h"
#include "lab/world/radio.h"

namespace meshtime::lab::processes {

/// In a device's folder.
inline constexpr const char* kLogFile = "log";

/// The descriptors that a device process inherits.
inline constexpr int kBoardFd = 3;
inline constexpr int kNewsFd = 4;
/// Only the nursery has this one. It takes a device's folder, and gives back a process id or a negated
/// `errno`.
inline constexpr int kNurseryFd = 5;

/// What a device process tells its conductor, in one atomic write to a pipe.
struct News {
  enum class Kind : std::uint8_t {
    loaded,
    listening,
    flag_raised,
    flag_cleared,
    restarted,
    custody,
    exposed
  };

  Kind kind = Kind::loaded;
  std::uint8_t verdict = 0;
  DeviceNumber device = 0;
  DeviceId accused = 0;
  std::int32_t pid = 0;
  Nanos at = 0;  ///< For `listening`, when the counter started.
  BootId boot = 0;
  Custody custody;
  Nanos exposed_for = 0;
};

/// Where a device's datagrams go.
struct Route {
  std::uint32_t address = 0;  ///< IPv4, in network order.
  /// 0 while nothing listens. A device with no `fixed` port takes a free one at each start.
  std::atomic<std::uint16_t> port = 0;
  std::atomic<std::uint16_t> quiet_port = 0;  ///< See `Postbox`.
  DeviceId id = 0;                            ///< By which frames name it.
  std::uint16_t host = 0;
  bool fixed = false;
  bool local = false;
};

/// A frame on the air, as one receiver meets it.
struct Signal {
  Transmission transmission;
  Link link;
  /// Rises with each frame of one sender. It is `start`, but for an answer that came late.
  Nanos serial = 0;
  bool posted = false;   ///< Its bytes are sent to this receiver, as that may be listening.
  bool pressing = true;  ///< See `Concern`.
  bool awaited = false;  ///< Its sender is on another host, and waits for word that it has been dealt with.
};

/// The latest signals that reach one device. Many write and one reads. Nobody waits, so a process may be
/// frozen or killed at any point; a signal can then be missed.
class Antenna {
 public:
  void post(const Signal& signal);
  /// The next signal from `cursor` on, which it advances.
  std::optional<Signal> read(std::uint64_t& cursor) const;
  [[nodiscard]] bool has_overwritten(std::uint64_t cursor) const { return posted_ - cursor > cells_.size(); }

 private:
  static constexpr std::size_t kWords = sizeof(Signal) / sizeof(std::uint64_t);
  using Words = std::array<std::uint64_t, kWords>;
  struct Cell {
    std::atomic<std::uint64_t> number;  ///< 0 while it is being written.
    std::array<std::atomic<std::uint64_t>, kWords> words;
  };

  std::atomic<std::uint64_t> posted_;
  std::array<Cell, 64> cells_;
};

/// What a radio counts from `settle_s` to the end.
enum class Count : std::uint8_t {
  time_frames,
  time_bytes,
  all_frames,
  all_bytes,
  reached,    ///< Frames that reached it and were not lost by chance.
  collided,   ///< Those of them that overlapped another.
  misjudged,  ///< Frames handed over before a frame that overlapped them was known.
  late_ns,    ///< The sum of the times from modelled arrival to handing over.
};
inline constexpr std::size_t kCounts = 8;

/// For a count that only one thread writes.
inline void count_up(std::atomic<std::uint64_t>& count, std::uint64_t more) {
  if (more > 0) count.store(count.load(std::memory_order_relaxed) + more, std::memory_order_relaxed);
}

/// How far one process has come: see `Lockstep`.
struct Promise {
  static constexpr Nanos kAbsent = 0;

  std::atomic<Nanos> quiet_until;  ///< `kAbsent` while its process is dead or frozen.
  std::atomic<Nanos> made;
  std::atomic<Nanos> held_until;
  std::atomic<Nanos> waived_until;
  std::atomic<std::int32_t> process;
  std::atomic<bool> asleep;
};

/// The devices that one device's frames can reach, or the first so many of them.
struct Neighbours {
  std::atomic<std::uint32_t> count;
  std::array<std::atomic<DeviceNumber>, 143> places;

  [[nodiscard]] std::span<const std::atomic<DeviceNumber>> all() const { return {places.data(), count}; }
};

/// What has befallen all the processes of the host.
struct HostPace {
  std::atomic<Nanos> ticked = kForever;  ///< When the host was last seen to run, if anybody looks.
  std::atomic<Nanos> resumed = 0;        ///< After it last stood still, which is no process's fault.
  std::atomic<Nanos> slack = 0;          ///< See `Lockstep::slack`.
  std::atomic<Nanos> skipped_to = 0;     ///< No device is given an earlier instant.
};

struct RoughPlace {
  std::uint32_t tunnel = 0;
  float metres = 0;
};

/// The span in which each vehicle was at its `RoughPlace`. Negative until all have one.
struct Sightings {
  std::atomic<Nanos> oldest = -1;
  std::atomic<Nanos> newest = -1;
};

struct alignas(64) Slot {
  std::array<std::atomic<std::uint64_t>, kCounts> counts;
  std::array<std::atomic<std::uint64_t>, kWorkParts.size()> work;  ///< Over the same time.
  std::array<std::atomic<std::uint64_t>, AirCounts::kSize> air;    ///< The same.
  Ear ear;
  Antenna antenna;
};

/// Safe to share between threads and processes. Only the conductor opens it and appends to the script.
class Board {
 public:
  /// Makes a board, which vanishes with its last process.
  Board(DeviceNumber devices, double speed, std::uint32_t bind_address);
  /// Maps an inherited board. Throws BadInput if `fd` is none.
  explicit Board(int fd);
  ~Board();
  Board(const Board&) = delete;
  Board& operator=(const Board&) = delete;

  [[nodiscard]] int fd() const { return memory_.get(); }
  [[nodiscard]] std::int32_t conductor() const { return header_->conductor; }
  [[nodiscard]] std::uint32_t bind_address() const { return header_->bind_address; }
  [[nodiscard]] std::uint64_t run() const { return header_->run; }
  [[nodiscard]] Route& route(DeviceNumber device) const { return routes_[device]; }
  [[nodiscard]] Slot& slot(DeviceNumber device) const { return slots_[device]; }
  [[nodiscard]] Quay& quay(DeviceNumber device) const { return quays_[device]; }
  [[nodiscard]] Promise& promise(DeviceNumber device) const { return promises_[device]; }
  [[nodiscard]] std::atomic<RoughPlace>& place(DeviceNumber vehicle) const { return places_[vehicle]; }
  [[nodiscard]] Neighbours& neighbours(DeviceNumber device) const { return neighbours_[device]; }
  [[nodiscard]] Sightings& sightings() const { return header_->sightings; }
  [[nodiscard]] HostPace& pace() const { return header_->pace; }

  /// Names the run, and fixes the host instant at which true time is 0 s. Once the board is open, that
  /// may only become earlier.
  void set_clock(std::uint64_t run, HostTime origin);
  /// Lets the devices start. The clock must be set.
  void open();
  void wait_until_open() const;

  [[nodiscard]] Nanos now() const { return true_time(host_now()); }
  [[nodiscard]] Nanos true_time(HostTime at) const { return true_span(at - header_->origin.load()); }
  /// The true time that passes in a span of host time.
  [[nodiscard]] Nanos true_span(Nanos host_span) const {
    return static_cast<Nanos>(static_cast<double>(host_span) * header_->speed);
  }
  /// A host instant by which `now` has reached `at`.
  [[nodiscard]] HostTime host_time(Nanos at) const;

  /// Adds a record to the script. Throws BadInput if it is full.
  void append(ByteView record);
  /// The records so far, each with a varint length before it.
  [[nodiscard]] ByteView script() const {
    return {script_, header_->script_bytes.load(std::memory_order_acquire)};
  }

 private:
  struct Header {
    std::uint64_t magic = 0;
    DeviceNumber devices = 0;
    std::int32_t conductor = 0;
    std::uint32_t bind_address = 0;
    std::atomic<std::uint32_t> opened = 0;
    double speed = 1;
    std::uint64_t run = 0;
    std::atomic<HostTime> origin;
    std::atomic<std::uint64_t> script_bytes = 0;
    HostPace pace;
    Sightings sightings;
  };

  void map(DeviceNumber devices);

  Descriptor memory_;
  std::size_t size_ = 0;
  Header* header_ = nullptr;
  std::span<Slot> slots_;
  std::span<Quay> quays_;
  std::span<Promise> promises_;
  std::span<std::atomic<RoughPlace>> places_;
  std::span<Route> routes_;
  std::span<Neighbours> neighbours_;
  std::uint8_t* script_ = nullptr;
};

}  // namespace meshtime::lab::processes
