// Who the devices are: keys and a shuffled roster order, all from the seed.
#pragma once

#include <vector>

#include "device/roster/roster.h"
#include "device/timekeeper/timekeeper.h"
#include "lab/world/scenario.h"

namespace meshtime::lab {

/// When the roster was sealed: the day before the run.
inline constexpr TrueTime kSealed = kStart - 86'400 * kSecond;

/// A device's name in the roster, and so in its records.
std::string name_of(DeviceNumber device);

/// Costs eight bytes a device; keys are made when asked for. The scenario must outlive it.
class Cast {
 public:
  explicit Cast(const Scenario& scenario);

  [[nodiscard]] DeviceId id_of(DeviceNumber device) const { return ids_.at(device); }
  [[nodiscard]] DeviceNumber number_of(DeviceId id) const { return numbers_.at(id); }
  /// Its key after that many rotations.
  [[nodiscard]] KeyPair key_of(DeviceNumber device, const Scheme& scheme, std::size_t rotations = 0) const;
  /// The last key that this roster gives it.
  [[nodiscard]] KeyPair newest_key(DeviceNumber device, const Roster& roster) const;
  [[nodiscard]] KeyPair authority(const Scheme& scheme) const;
  [[nodiscard]] KeyPair collector(const Scheme& scheme) const;
  /// What the roster holds, in its order.
  [[nodiscard]] std::vector<RosterEntry> entries(const Scheme& scheme) const;
  [[nodiscard]] MineRules rules() const;
  /// The roster that devices start on: sealed, and then surveyed with every link between fixed devices.
  [[nodiscard]] RosterPtr roster(const Scheme& scheme) const;
  [[nodiscard]] std::vector<DeviceNumber> voters(const Roster& roster) const;
  /// The roster after the authority has begun an era at `at`, with voters from the devices `reached`. Null if
  /// none of them can vote.
  [[nodiscard]] RosterPtr new_era(const Roster& roster, std::span<const DeviceNumber> reached,
                                  Nanos at) const;
  /// The roster after a `rotate` or `revoke` has begun, or a `rotate` has ended, at `at`. It passes over
  /// those to whom that cannot be done, and takes them out of `chosen`. Null if none is left.
  [[nodiscard]] RosterPtr change_keys(const Roster& roster, const Happening& event,
                                      std::vector<DeviceNumber>& chosen, Nanos at) const;
  /// What a device is told when it starts at that instant.
  [[nodiscard]] Identity identity(DeviceNumber device, Nanos started, const RosterPtr& roster) const;

 private:
  const Scenario* scenario_;
  std::vector<DeviceId> ids_;
  std::vector<DeviceNumber> numbers_;
};

/// Every update since the roster was sealed and surveyed, laid end to end.
Bytes updates_of(const Roster& roster);

/// The last version in which the device was not revoked. What it stamped before it heard the news is refused
/// by later ones, and is not lost for that.
RosterPtr last_trusting(RosterPtr roster, DeviceId device);

/// When a device is first switched on.
Nanos switch_on_time(const Scenario& scenario, DeviceNumber device);
/// The nonce of the start at that instant.
BootId boot_id(const Scenario& scenario, DeviceNumber device, Nanos started);

}  // namespace meshtime::lab
