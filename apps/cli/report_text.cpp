#include "report_text.h"

#include <fmt/core.h>

#include <cstdlib>

#include "output.h"

namespace meshtime::cli {

/// Less than this is everyday steering: a tenth of the 200 us that the service is for.
constexpr Nanos kNoticeableSlew = 20 * kMicrosecond;

bool is_slewing(const KeeperReport& report) { return std::abs(report.slew_left) > kNoticeableSlew; }

std::string describe_slew(const KeeperReport& report) {
  if (!is_slewing(report)) return "none";
  return fmt::format("RUNNING, {} still to {}: time no delays on this clock",
                     format_span(std::abs(report.slew_left)), report.slew_left > 0 ? "gain" : "lose");
}

}  // namespace meshtime::cli
