// What an operator must be told about a device's records, in its status and in the daemon's log.
#pragma once

#include <string>
#include <vector>

#include "device/log/log_report.h"
#include "device/roster/roster.h"

namespace meshtime {

/// What is wrong now. The words stay the same while the trouble does.
std::vector<std::string> record_warnings(const LogReport& report, const Roster& roster);

/// Logs each warning as it arises, and each kind of event at most once a minute.
class RecordWatch {
 public:
  void note(const LogReport& report, const Roster& roster, Counter now);

 private:
  std::vector<std::string> warnings_;
  LogReport logged_;
  Counter quiet_until_;
};

}  // namespace meshtime
