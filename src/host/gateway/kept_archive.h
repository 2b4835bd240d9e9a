// A gateway's archive, which anybody may restore, move or damage while it is open.
#pragma once

#include <map>
#include <set>

#include "device/log/archive_tally.h"
#include "host/gateway/mending.h"
#include "host/os/host_clock.h"

namespace meshtime {

/// It remembers what it has read of a device's logs only while nobody else has touched that volume. A volume
/// that fails holds up no other. A call that throws std::runtime_error means that the archive as a whole
/// takes no writes. Not thread-safe.
class KeptArchive {
 public:
  /// Makes the archive if there is none. Throws if it is another gateway's than `owner`'s, if that is given.
  KeptArchive(const std::filesystem::path& path, const RosterPtr& roster, std::optional<DeviceId> owner,
              const inquiry::Provenance& source);

  /// Adds batches of one issuer's, and says what the archive then has of each one's log. A volume that is
  /// damaged is mended first. Empty if the volume fails, and nothing if it is busy and worth waiting for.
  std::optional<std::vector<LogHolding>> take(const std::vector<ArchiveBatch>& batches,
                                              const RosterPtr& roster);
  /// Answers a batch that `is_for_another`. Nothing if the volume fails or is busy.
  std::optional<LogHolding> read_for_another(const ArchiveBatch& batch);
  /// Saves the roster, if it is later than the one in the archive's folder.
  void follow(const RosterPtr& roster);
  /// Throws if the folder is no longer the archive that was opened.
  void require_same() const;
  /// Looks for volumes that somebody else has changed, tries again those that failed, and reads a few more
  /// through from the disk.
  void inspect();
  /// Whether anything may have been lost, or has come to work again, since the last call.
  bool take_change() { return std::exchange(changed_, false); }
  /// The devices whose volumes somebody else has written to since the last call.
  std::set<DeviceId> take_touched() { return std::exchange(touched_, {}); }
  /// Why some device's records cannot be archived. Empty if all can.
  [[nodiscard]] std::string trouble() const;
  [[nodiscard]] std::size_t logs_remembered() const;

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
    std::map<LogId, ArchiveTally> logs;  ///< Only those of which it has an entry, as anybody may name a log.
  };
  struct Failure {
    HostTime since;
    bool busy = false;
    bool over_quota = false;
    std::string cause;
    std::vector<ArchiveBatch> sample;  ///< A batch that failed, by which to tell when the volume works.

    [[nodiscard]] bool worth_waiting() const;
  };

  void claim(DeviceId self);
  /// Does work on one volume, and notes how it went. False if it failed.
  bool attempt(DeviceId device, const std::function<void()>& work);
  /// Whether the volume has been written to since the last call.
  bool is_touched(DeviceId device);
  void require_room() const;
  /// Throws if the device's volume has its fill of the disk.
  void require_quota(DeviceId device) const;
  /// The device's next log, or else a place before all of the next device's, or else `log` itself.
  [[nodiscard]] LogId log_after(const LogId& log) const;
  /// Counts the volume's logs again, and forgets them if anything has gone. False if it is damaged.
  bool recount(DeviceId device, StoreReader::Check check);
  Volume& current(DeviceId device);
  /// False if the volume is damaged.
  bool read_for(const std::vector<ArchiveBatch>& batches, Volume& volume);
  void add(const std::vector<ArchiveBatch>& batches, Volume& volume);
  std::vector<LogHolding> take_or_mend(const std::vector<ArchiveBatch>& batches);
  std::vector<LogHolding> holdings_for(const std::vector<ArchiveBatch>& batches);
  /// Reads the whole volume afresh, and mends it if it is damaged.
  void scrub(DeviceId device);
  void scrub_some();
  /// Gives a volume of an earlier release the second copies of its shared blobs.
  void add_twins(DeviceId device);
  /// Takes what is owed from the volume's earlier selves.
  void take_back_for(DeviceId device);

  std::string name_;
  inquiry::Archive archive_;
  FileMark identity_;
  FileMark roster_mark_;  ///< When that file was last looked at.
  std::map<DeviceId, Volume> volumes_;
  std::map<DeviceId, FileMark> marks_;  ///< Of every volume, even one of which nothing is remembered.
  std::set<DeviceId> touched_;
  std::map<DeviceId, Failure> failures_;
  std::multimap<DeviceId, SetAside> to_take_back_;
  std::vector<DeviceId> to_scrub_;
  std::set<DeviceId> twinned_;
  HostTime next_scrub_;
  std::string claim_;  ///< Empty if the archive is shared.
  bool changed_ = false;
};

}  // namespace meshtime
