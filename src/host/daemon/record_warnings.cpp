#include "host/daemon/record_warnings.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "device/roster/signed_roster.h"

namespace meshtime {

std::vector<std::string> record_warnings(const LogReport& report, const Roster& roster) {
  std::vector<std::string> warnings;
  warnings.reserve(report.full_neighbours.size());
  for (const DeviceId neighbour : report.full_neighbours) {
    warnings.push_back(
        fmt::format("{} has no room for this device's copies: run `meshtime collect --free` on both",
                    describe_device(roster, neighbour)));
  }
  if (report.declining) {
    warnings.emplace_back(
        "neighbours' copies are being turned away, as the disk or the share lent to them is full: run "
        "`meshtime collect --free` here and on those neighbours, which would otherwise send them again");
  }
  if (report.damaged > 0)
    warnings.emplace_back(
        "records on this disk are damaged or missing, and no neighbour has yet supplied them");
  return warnings;
}

void RecordWatch::note(const LogReport& report, const Roster& roster, Counter now) {
  const std::vector<std::string> before = std::exchange(warnings_, record_warnings(report, roster));
  for (const std::string& warning : warnings_) {
    if (std::count(before.begin(), before.end(), warning) == 0) spdlog::warn("{}", warning);
  }
  if (now < quiet_until_) return;
  const auto tell = [&](std::uint64_t LogReport::*counter, const char* what) {
    if (report.*counter <= logged_.*counter) return;
    spdlog::warn("{}: {}", what, report.*counter - logged_.*counter);
    quiet_until_ = now + 60 * kSecond;
  };
  tell(&LogReport::issued_short, "stamps issued with fewer than three copies");
  tell(&LogReport::in_doubt, "stamps left in doubt, as they did not reach enough disks in time");
  tell(&LogReport::repaired, "damaged entries repaired from neighbours");
  logged_ = report;
}

}  // namespace meshtime
