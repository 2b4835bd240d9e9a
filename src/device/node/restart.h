// What outlives a device's restart for a new era, which is like a power cut but for these.
#pragma once

#include <set>

#include "device/node/device.h"
#include "device/roster/membership.h"

namespace meshtime {

/// Knows what the device was started with, and what it still owes its driver.
class Restarts {
 public:
  Restarts(Identity identity, Counter now, CalendarTime calendar, CopyLimits limits)
      : identity_(std::move(identity)), started_(now), calendar_(calendar), limits_(limits) {}

  [[nodiscard]] const Identity& identity() const { return identity_; }
  void on_calendar(CalendarTime calendar, Counter now) { calendar_ = calendar - (now - started_); }
  [[nodiscard]] CalendarTime calendar(Counter now) const { return calendar_ + (now - started_); }
  [[nodiscard]] const CopyLimits& limits() const { return limits_; }

  /// What to work under from now on, if anything. Credentials of a later era are kept for `restart`, which is
  /// then `due`. This era's last roster serves until then, so that a key revoked with the new era is shut
  /// out.
  std::optional<Credentials> take(const Credentials& credentials);
  [[nodiscard]] bool due() const { return next_.has_value(); }
  /// Takes the next identity, and closes the last one's business in `output`.
  void restart(DeviceOutput& output);

  void asked(std::uint64_t ticket) { open_tickets_.insert(ticket); }
  void asked_for(std::uint64_t ticket, const std::string& id) { gets_.emplace_back(ticket, id); }
  void answered(std::uint64_t ticket);
  /// The records that clients still wait for, which the next start can give as well.
  std::vector<std::pair<std::uint64_t, std::string>> take_gets() { return std::exchange(gets_, {}); }
  [[nodiscard]] std::size_t open_requests() const { return open_tickets_.size() + gets_.size(); }
  /// True for the result of a request that was made before the last restart. Results come in order.
  bool is_stale(const DiskResult& result);

 private:
  Identity identity_;
  Counter started_;
  CalendarTime calendar_;
  CopyLimits limits_;
  std::optional<Credentials> next_;
  std::set<std::uint64_t> open_tickets_;  ///< No more than the log lets wait.
  std::vector<std::pair<std::uint64_t, std::string>> gets_;
  int fences_ = 0;  ///< Requests on their way that mark a restart in the disk's queue.
};

}  // namespace meshtime
