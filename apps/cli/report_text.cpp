#include "report_text.h"

#include <fmt/core.h>

#include <cstdlib>

#include "device/bounds/windows.h"
#include "output.h"

namespace meshtime::cli {

/// Less than this is everyday steering: a tenth of the 200 us that the service is for.
constexpr Nanos kNoticeableSlew = 20 * kMicrosecond;
/// The same, over a blast of 8 s.
constexpr double kNoticeableSlewPpm = 2.5;

bool is_slewing(const KeeperReport& report) {
  return std::abs(report.slew_left) > kNoticeableSlew || std::abs(report.line_slew_ppm) > kNoticeableSlewPpm;
}

std::string describe_slew(const KeeperReport& report) {
  if (!is_slewing(report)) return "none";
  std::string text = "RUNNING, ";
  if (std::abs(report.line_slew_ppm) > kNoticeableSlewPpm)
    text += fmt::format("the whole mine at {:+.1f} ppm towards true time, ", report.line_slew_ppm);
  if (std::abs(report.slew_left) > kNoticeableSlew) {
    text += fmt::format("this clock with {} still to {}, ", format_span(std::abs(report.slew_left)),
                        report.slew_left > 0 ? "gain" : "lose");
  }
  return text + "so time no delays on this clock";
}

std::string advice_on(const KeeperReport& report) {
  const Answer& answer = report.answer;
  if (!advice(answer.reason).empty()) return std::string(advice(answer.reason));
  const Nanos behind =
      answer.time && answer.true_interval && !answer.anchored
          ? std::clamp(answer.time->ns, answer.true_interval->earliest.ns, answer.true_interval->latest.ns) -
                answer.time->ns
          : 0;
  if (std::abs(behind) > 10 * kSecond) {
    return fmt::format(
        "mesh time is {} {} true time, which is too far to slew away soon. {}", format_span(std::abs(behind)),
        behind > 0 ? "behind" : "ahead of",
        behind > 0 ? "To step it, run `meshtime roster new-era`" : "Only a new roster can set it back");
  }
  if (report.too_thin) return kThinAdvice;
  if (report.votes_to_spare == 0 && report.support > 3)
    return "the loss of one more voter would stop mine-wide time: run `meshtime roster reseat`";
  if (std::abs(behind) <= kNoticeableSlew) return "";
  return fmt::format(
      "mesh time is {} {} true time, so it is not yet UTC. While a feed is up that is slewed away, which "
      "takes {} s or more; "
      "meanwhile use the bounds on true time",
      format_span(std::abs(behind)), behind > 0 ? "behind" : "ahead of",
      divide_up(std::abs(behind), kTimelinePpb));
}

}  // namespace meshtime::cli
