// What the `meshtime roster` commands share that must know which voters are alive.
#pragma once

#include "host/os/host_clock.h"
#include "roster_commands.h"

namespace meshtime::cli {

/// The authority's folder, with the running device if there is one.
class Seating {
 public:
  enum class Purpose : std::uint8_t { other, revoke, merge };

  /// Throws if an update would fork the roster, unless it is a merge.
  explicit Seating(const Arguments& arguments, Purpose purpose = Purpose::other);
  /// For a command that has the folder open, and has checked that itself.
  Seating(const Arguments& arguments, Mine open);

  [[nodiscard]] bool is_told() const { return arguments_.has("--alive"); }
  [[nodiscard]] bool can_count() const { return device_ || is_told(); }
  /// The devices that could vote with a key that is live in `roster`: by the operator's word, or by a fresh
  /// census of the running device's group.
  std::vector<DeviceId> alive(const Roster& roster);
  void take_census(RunningDevice::Among among);
  /// Throws if the device knows of another branch, whose devices answer a census but take no update.
  void require_one_history();
  /// Now, by this computer's clock or --date, within the device's bounds. Throws if that is plainly wrong.
  TrueTime checked_now();
  /// Gives the roster to the running device. False if there is none.
  bool install();
  /// The same, but it stops before any era that the device would refuse.
  void install_up_to_era_ahead();
  /// It begins with the merge of a `branch`, if one is given. Does not save the result. An earlier era that
  /// is dated ahead, and may not have been installed, is set aside, so that no device begins it on the way.
  RosterPtr with_new_era(const Roster& roster, const Roster* branch = nullptr);
  void tell(const std::string& progress) const;
  /// Throws BadInput if none runs.
  RunningDevice& device();

  Mine mine;

 private:
  TrueTime era_date(const Roster& roster);
  void require_no_leap(TrueTime date);
  void require_no_quorum_outside(const Roster& roster);
  /// The version that begins the first era which no device should pass through, on its way to one of `date`.
  std::optional<std::uint32_t> era_to_set_aside(const Roster& roster, TrueTime date);
  [[nodiscard]] RosterPtr with_era_set_aside(const Roster& roster, std::uint32_t version, TrueTime date,
                                             std::span<const DeviceId> voters) const;

  const Arguments& arguments_;
  std::unique_ptr<RunningDevice> device_;
  HostTime began_ = host_now();
  CensusReport census_;
  std::optional<HostTime> counted_;
  RunningDevice::Among among_ = RunningDevice::Among::its_group;
  std::optional<GroupId> group_;                               ///< The device's, at the census.
  std::uint32_t era_signed_ = roster_format::kMaxVersion + 1;  ///< The version of one that it has dated.
};

std::string describe_era(const Roster& roster);

/// Refuses a change to `devices` that takes away a quorum that the mine has, with the `remedy`. Warns of one
/// that it lacks or may lack.
void guard_quorum(Seating& seating, const Roster& next, std::span<const DeviceId> devices,
                  std::string_view remedy);

/// Before a voter's seat may pass to another unit. The old one may run on beyond a cut, so this throws if the
/// seat could then count towards a quorum on each side.
void guard_seat(const Arguments& arguments, const Mine& mine, DeviceId device, bool is_new_unit);

}  // namespace meshtime::cli
