// What every source of true time passes through on its way to the device.
#pragma once

#include "host/linux/service.h"

namespace meshtime {

/// The latest date that the roster shows to be past, which tells NTP's 136-year eras apart.
TrueTime latest_known_date(const Roster& roster);

/// Why a feed's date cannot be believed; empty if it can. `from_utc` if it has been through the list of leap
/// seconds.
std::string doubt_about(TrueTime time, bool from_utc, const Roster& roster);

class FeedGate {
 public:
  explicit FeedGate(const std::string& source) : trouble_(source) {}

  /// Hands the pulse to the device, or drops it.
  void offer(Port& port, const FeedPulse& pulse, bool from_utc);
  /// Counts and logs a pulse that was of no use. `last` if no more will come.
  void drop(std::string_view why, bool last = false);
  /// Logs that no pulse has come.
  void note_silence(std::string_view what) { trouble_.note(what); }
  void report(ipc::Report& report) const;

 private:
  Trouble trouble_;
  std::uint64_t dropped_ = 0;
  std::optional<Counter> unmatched_since_;  ///< The device has had no bounds on true time after that.
};

}  // namespace meshtime
