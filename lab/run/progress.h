// What a conductor tells the person who is waiting for it.
#pragma once

#include <string>
#include <vector>

#include "lab/run/clients.h"

namespace meshtime::lab::processes {

/// One line on the latest round. Entries whose `at` is negative are left out.
std::string describe_round(const std::vector<Clients::Latest>& latest);

/// Writes to standard error. A line of progress replaces the last on a terminal, and is rare elsewhere.
class Progress {
 public:
  explicit Progress(bool quiet);

  [[nodiscard]] bool due() const { return !quiet_ && host_now() >= next_; }
  void show(const std::string& line);
  /// A line that stays.
  void say(const std::string& line) const;

 private:
  bool quiet_;
  bool terminal_;
  HostTime next_;
};

}  // namespace meshtime::lab::processes
