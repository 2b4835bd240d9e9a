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
#include "lab/world/custody.h"
#include "lab/world/radio.h"

namespace meshtime::lab::processes {

/// The descriptors that a device process inherits.
inline constexpr int kBoardFd = 3;
inline constexpr int kNewsFd = 4;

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
  bool fixed = false;
  bool local = false;
};

/// A frame on the air, as one receiver meets it.
struct Signal {
  Transmission transmission;
  Link link;
  Nanos serial =
      0;  ///< Rises with each frame of one sender. It is `start`, but for an answer that came late.
};

/// The latest signals that reach one device. Many write and one reads. Nobody waits, so a process may be
/// frozen or killed at any point; a signal can then be missed.
class Antenna {
 public:
  void post(const Signal& signal);
  /// The next signal from `cursor` on, which it advances.
  std::optional<Signal> read(std::uint64_t& cursor) const;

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

struct Slot {
  std::array<std::atomic<std::uint64_t>, kCounts> counts;
  std::array<std::atomic<std::uint64_t>, kWorkParts.size()> work;  ///< Over the same time.
  std::array<std::atomic<std::uint64_t>, AirCounts::kSize> air;    ///< The same.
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

  /// Names the run, and fixes the host instant at which true time is 0 s.
  void set_clock(std::uint64_t run, HostTime origin);
  /// Lets the devices start. The clock must be set.
  void open();
  void wait_until_open() const;

  [[nodiscard]] Nanos now() const { return true_span(host_now() - header_->origin); }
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
    HostTime origin;
    std::atomic<std::uint64_t> script_bytes = 0;
  };

  void map(DeviceNumber devices);

  Descriptor memory_;
  std::size_t size_ = 0;
  Header* header_ = nullptr;
  std::span<Slot> slots_;
  std::span<Route> routes_;
  std::uint8_t* script_ = nullptr;
};

}  // namespace meshtime::lab::processes
