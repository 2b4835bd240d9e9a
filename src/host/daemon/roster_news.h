// Gathers the rosters that a daemon hears of, and saves those that its device does not go by.
#pragma once

#include <atomic>

#include "host/daemon/disk_thread.h"
#include "host/daemon/roster_courier.h"
#include "host/os/host_clock.h"
#include "host/provision/known_rosters.h"

namespace meshtime {

class Device;

class RosterNews {
 public:
  /// A full disk may have lost an update at the last stop. Neighbours and gateways have this long to tell it.
  static constexpr Nanos kTimeToHear = 15 * kSecond;
  /// Any start may have missed one. They answer its first announcements, so it waits for this long a lull.
  static constexpr Nanos kLull = 4 * kSecond;

  RosterNews(const std::filesystem::path& folder, const Device& device, DiskThread& disk);

  /// Call after anything that may have brought a roster. Cheap if nothing has.
  void gather(const RosterCourier* courier);
  /// Saves at once what would have waited.
  void finish();
  [[nodiscard]] const KnownRosters& known() const { return known_; }
  /// False for a moment after a start, while it may know less than it did before.
  [[nodiscard]] bool has_caught_up() const;

 private:
  void save();

  std::filesystem::path file_;
  const Device& device_;
  DiskThread& disk_;
  KnownRosters known_;
  bool had_room_;
  HostTime lull_ends_ = host_now() + kLull;
  HostTime heard_by_ = host_now() + kTimeToHear;
  /// The edition that the disk has.
  std::shared_ptr<std::atomic<std::uint64_t>> saved_ = std::make_shared<std::atomic<std::uint64_t>>();
  std::uint64_t tried_ = 0;
  HostTime retry_at_;
};

}  // namespace meshtime
