// The logbook: all that one host's conductor saw, in an append-only file that survives a power cut.
#pragma once

#include <array>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>
#include <variant>

#include "common/base/answer.h"
#include "lab/device/board.h"
#include "lab/device/script.h"
#include "lab/run/hosts.h"

namespace meshtime::lab::processes {

inline constexpr const char* kLogbookFile = "logbook";
/// In host time. A host that stands still, or is not heard, for less than this is only late.
inline constexpr Nanos kHostSilence = 2 * kSecond;

namespace entry {

/// The first entry after each start of the conductor.
struct Opened {
  Source source;
  std::uint64_t run = 0;
  double speed = 1;
  HostIndex host = 0;
  HostIndex hosts = 1;
  DeviceSet devices;
  Nanos at = 0;
  static void fields(auto& io, auto& v) { io(v.source, v.run, v.speed, v.host, v.hosts, v.devices, v.at); }
};

/// Written every second. `counts` are since `Opened`, and summed over the host's devices.
struct Tally {
  Nanos at = 0;
  Nanos wall = 0;  ///< CLOCK_REALTIME.
  std::array<std::uint64_t, kCounts> counts{};
  static void fields(auto& io, auto& v) { io(v.at, v.wall, v.counts); }
};

/// A cue that only the first host can make, in the order that it made them.
struct Shared {
  Cue cue;
  static void fields(auto& io, auto& v) { io(v.cue); }
};

/// What a device said about an instant, as the client protocol carries it.
struct Seen {
  Nanos at = 0;
  DeviceNumber device = 0;
  Bytes reply;

  static Seen of(Nanos at, DeviceNumber device, const Answer& answer);
  [[nodiscard]] Answer answer() const;
  static void fields(auto& io, auto& v) { io(v.at, v.device, v.reply); }
};

struct Asked {
  std::uint32_t round = 0;
  Seen seen;
  static void fields(auto& io, auto& v) { io(v.round, v.seen); }
};

struct Stamp {
  Seen seen;
  bool burst = false;
  std::optional<Nanos> issued;
  std::string id;
  std::uint32_t copies = 0;
  std::uint64_t record = 0;  ///< The `fingerprint` of the bytes and the answer that the client got.
  bool urgent = false;
  static void fields(auto& io, auto& v) { io(v.seen, v.burst, v.issued, v.id, v.copies, v.record, v.urgent); }
};

struct Flag {
  Nanos at = 0;
  DeviceNumber accuser = 0;
  DeviceNumber accused = 0;
  std::string reason;  ///< Empty when the flag is cleared.
  static void fields(auto& io, auto& v) { io(v.at, v.accuser, v.accused, v.reason); }
};

/// A process ended that no event had ended.
struct Lost {
  Nanos at = 0;
  DeviceNumber device = 0;
  bool crashed = false;  ///< Otherwise somebody stopped it.
  std::string how;
  static void fields(auto& io, auto& v) { io(v.at, v.device, v.crashed, v.how); }
};

/// A lost device was started again.
struct Back {
  Nanos at = 0;
  DeviceNumber device = 0;
  static void fields(auto& io, auto& v) { io(v.at, v.device); }
};

struct Cost {
  DeviceNumber device = 0;
  Nanos cpu = 0;
  Nanos span = 0;  ///< The true time over which `cpu` was used.
  std::uint64_t private_bytes = 0;
  static void fields(auto& io, auto& v) { io(v.device, v.cpu, v.span, v.private_bytes); }
};

/// The fingerprints of some of the records that verified on this host's disks after the run.
struct Recovered {
  std::vector<std::uint64_t> records;
  static void fields(auto& io, auto& v) { io(v.records); }
};

struct Note {
  std::string text;
  static void fields(auto& io, auto& v) { io(v.text); }
};

/// What a battery device spent since `Opened`.
struct Spent {
  DeviceNumber device = 0;
  Work work;
  static void fields(auto& io, auto& v) {
    io(v.device);
    for (const auto part : kWorkParts) io(v.work.*part);
  }
};

/// A disk or the archive took an entry, or a disk erased one.
struct Kept : Custody {
  static void fields(auto& io, auto& v) {
    io(v.kind, v.log.device, v.log.boot, v.seq, v.witness, v.device, v.at);
  }
};

/// A device gave the age of its oldest stamp that may not be beyond a fall.
struct Exposed {
  Nanos at = 0;
  DeviceNumber device = 0;
  Nanos age = 0;
  static void fields(auto& io, auto& v) { io(v.at, v.device, v.age); }
};

/// What became of frames since `Opened`, summed over the host's devices.
struct Aired {
  AirCounts counts;
  static void fields(auto& io, auto& v) { io(v.counts.all); }
};

/// The whole host stood still.
struct Paused {
  Nanos from = 0;
  Nanos to = 0;
  static void fields(auto& io, auto& v) { io(v.from, v.to); }
};

/// Another host was last heard then, or was heard again.
struct Touch {
  HostIndex other = 0;
  Nanos at = 0;
  bool regained = false;
  static void fields(auto& io, auto& v) { io(v.other, v.at, v.regained); }
};

/// The host was too busy to call the others, or to take all that they sent. So a silence then shows nothing.
struct Lapsed {
  Nanos from = 0;
  Nanos to = 0;
  static void fields(auto& io, auto& v) { io(v.from, v.to); }
};

/// The host's devices were a second or more behind true time, so clients waited for them.
struct Behind {
  Nanos from = 0;
  Nanos to = 0;
  static void fields(auto& io, auto& v) { io(v.from, v.to); }
};

/// The host's disk took seconds of true time to sync.
struct SlowDisk {
  Nanos took = 0;
  static void fields(auto& io, auto& v) { io(v.took); }
};

/// The conductor stopped in good order.
struct Closed {
  bool disks_read = false;
  static void fields(auto& io, auto& v) { io(v.disks_read); }
};

}  // namespace entry

/// An entry's kind in the file is its place in this list, so new ones go at the end.
using Entry = std::variant<entry::Opened, entry::Tally, Cue, entry::Shared, entry::Asked, entry::Stamp,
                           entry::Flag, entry::Lost, entry::Back, entry::Cost, entry::Recovered, entry::Note,
                           entry::Closed, entry::Spent, entry::Kept, entry::Aired, entry::Exposed,
                           entry::Paused, entry::Touch, entry::Lapsed, entry::Behind, entry::SlowDisk>;

/// The first eight bytes of the SHA-256.
std::uint64_t fingerprint(ByteView bytes);
/// Of a record together with the answer that it is said to hold. A record does not hold the `reason`.
std::uint64_t fingerprint(ByteView record, Answer answer);

/// Returns how many bytes are sound, which is all but a torn tail. Throws BadInput on other damage.
std::size_t read_logbook(const std::filesystem::path& file, const std::function<void(const Entry&)>& visit);

/// Writes and syncs on a thread of its own, so that `add` never waits for the disk.
class Logbook {
 public:
  /// Appends after the first `sound_bytes` of the file. Throws BadInput.
  Logbook(std::filesystem::path file, std::size_t sound_bytes);
  ~Logbook();
  Logbook(const Logbook&) = delete;
  Logbook& operator=(const Logbook&) = delete;

  void add(const Entry& entry);
  /// Waits until every entry is on the disk. Throws BadInput if some cannot be written.
  void close();
  /// The longest that a sync has taken since the last call, in host time.
  Nanos take_longest_sync();

 private:
  void write_blocks();
  void stop();

  std::filesystem::path file_;
  Descriptor output_;
  std::size_t size_;
  std::mutex mutex_;
  std::condition_variable stopping_changed_;
  bool stopping_ = false;
  Writer waiting_;
  std::string error_;
  Nanos longest_sync_ = 0;
  std::thread writer_;
};

}  // namespace meshtime::lab::processes
