// A gateway's archive, which anybody may restore, move or damage while it is open.
#pragma once

#include <map>

#include "device/log/cable.h"
#include "inquiry/archive.h"

namespace meshtime {

/// It remembers what it has read of a device's logs only while nobody else has touched that volume. A call
/// that throws std::runtime_error means that the archive as a whole takes no writes. Not thread-safe.
class KeptArchive {
 public:
  /// Makes the archive if there is none. `name` labels what this gateway adds.
  KeptArchive(const std::filesystem::path& path, const RosterPtr& roster, std::string name);

  /// Adds batches of one issuer's, and says what the archive then has of each one's log. A volume that is
  /// damaged is first set aside, and all that can be read of it is taken. Empty if the volume is busy.
  std::vector<LogHolding> take(const std::vector<ArchiveBatch>& batches, const RosterPtr& roster);
  /// Throws if the folder is no longer the archive that was opened.
  void require_same() const;
  /// Looks for volumes that somebody else has changed.
  void inspect();
  /// Whether anything may have been lost since the last call.
  bool take_change() { return std::exchange(changed_, false); }

 private:
  /// Differs once a file has been written to or replaced.
  struct FileMark {
    std::uint64_t file_system = 0;
    std::uint64_t inode = 0;
    std::int64_t size = 0;
    Nanos changed = 0;

    static FileMark of(const std::filesystem::path& file);
    friend bool operator==(const FileMark&, const FileMark&) = default;
  };
  struct Volume {
    FileMark mark;
    std::map<LogId, ArchiveTally> logs;
  };

  /// Counts the volume's logs again.
  bool has_only_grown(DeviceId device, Volume& volume) const;
  /// Forgets what it knew of the volume, if something of that has gone.
  Volume& current(DeviceId device);
  /// False if the volume is damaged.
  bool read_for(const std::vector<ArchiveBatch>& batches, Volume& volume);
  void add(const std::vector<ArchiveBatch>& batches, Volume& volume);
  void set_aside(DeviceId device);

  std::string name_;
  inquiry::Archive archive_;
  FileMark identity_;
  std::map<DeviceId, Volume> volumes_;
  bool changed_ = false;
};

}  // namespace meshtime
