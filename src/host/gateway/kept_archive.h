// A gateway's archive, which anybody may restore, move or damage while it is open.
#pragma once

#include <map>
#include <optional>

#include "archive/holdings.h"
#include "host/gateway/rations.h"
#include "inquiry/intake/kept_heads.h"
#include "inquiry/intake/retention.h"

namespace meshtime {

/// A call that throws std::runtime_error means that the archive takes no writes: for the moment, if that is
/// `archive::Busy`. Not thread-safe, but one other thread may call `keep_up`.
class KeptArchive {
 public:
  /// Called often during long work, from any thread. It may throw, to stop that.
  using Step = std::function<void()>;

  /// Makes the archive if there is none, and migrates an earlier release's. Throws if it is another gateway's
  /// than `owner`'s, if that is given.
  KeptArchive(
      const std::filesystem::path& path, const RosterPtr& roster, std::optional<DeviceId> owner,
      const inquiry::Provenance& source, Step step = [] {});

  /// Adds the batches in one commit, and answers each. Damage that it meets is mended first.
  std::vector<LogHolding> take(const std::vector<ArchiveBatch>& batches, const RosterPtr& roster);
  /// Closes and merges files, and now and then reads one through from the disk. Mirrors may release older
  /// ones than `keep`.
  void keep_up(const Step& step, const std::optional<inquiry::Retention>& keep = std::nullopt);

  /// Throws if the folder is no longer the archive that was opened.
  void require_same() const;
  /// Whether anything may have been lost, or has come to work again, since the last call.
  bool take_change() { return std::exchange(changed_, false); }
  /// The devices to whose logs somebody else has added since the last call.
  std::set<DeviceId> take_touched() { return std::exchange(touched_, {}); }
  /// Why some device's records cannot be archived. Empty if all can.
  [[nodiscard]] std::string trouble() const;
  [[nodiscard]] const inquiry::Archive& archive() const { return archive_; }
  [[nodiscard]] std::size_t logs_remembered() const { return holdings_.logs_remembered(); }

 private:
  void scrub(const Step& step);
  void claim(DeviceId self, const Roster& roster);
  /// Whether another archive has lately read back those of these places that are retired.
  [[nodiscard]] bool is_confirmed(const LogId& log, RangeSet retired,
                                  const std::set<std::string>& confirmed) const;
  /// Saves the roster, if it is later than the one in the archive's folder.
  void follow(const RosterPtr& roster);
  /// False if the device has its fill of the disk.
  bool has_room(DeviceId device, std::uint64_t free_bytes);
  std::vector<LogHolding> add(const archive::Items& items, const std::vector<ArchiveBatch>& batches);
  LogHolding read_for_another(const ArchiveBatch& batch);

  inquiry::Archive archive_;
  Step step_;
  archive::FileMark identity_;
  archive::FileMark roster_mark_;  ///< When that file was last looked at.
  archive::Holdings holdings_;
  inquiry::HeadKeeper heads_;
  AlarmAllowance alarms_;
  std::set<DeviceId> touched_;
  std::map<DeviceId, std::string> over_quota_;
  std::string claim_;  ///< Empty if the archive is shared.
  bool changed_ = false;

  // Those of `keep_up`.
  HostTime next_scrub_;
  std::uint64_t scrubbed_ = 0;  ///< The count up to which this pass has got.
};

}  // namespace meshtime
