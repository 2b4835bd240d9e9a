#include "lab/run/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

namespace meshtime::lab::processes {
namespace {

constexpr const char* kClearLine = "\r\033[K";

void put(const std::string& text) { (void)std::fputs(text.c_str(), stderr); }

}  // namespace

std::string describe_round(const std::vector<Clients::Latest>& latest) {
  std::size_t asked = 0;
  std::vector<Nanos> half_widths;
  for (const auto& [at, answer] : latest) {
    if (at < 0) continue;
    ++asked;
    if (answer.status == Status::synchronized && answer.interval)
      half_widths.push_back(answer.interval->half_width());
  }
  std::string line = fmt::format("{} of {} synchronized", half_widths.size(), asked);
  if (half_widths.empty()) return line;
  std::sort(half_widths.begin(), half_widths.end());
  return fmt::format("{}, p99 {} us", line, half_widths[half_widths.size() * 99 / 100] / kMicrosecond);
}

Progress::Progress(bool quiet)
    : quiet_(quiet), terminal_(isatty(STDERR_FILENO) != 0), next_(host_now() + kSecond) {}

void Progress::show(const std::string& line) {
  next_ = host_now() + (terminal_ ? kSecond : 10 * kSecond);
  put(terminal_ ? kClearLine + line : line + "\n");
}

void Progress::say(const std::string& line) const {
  if (!quiet_) put((terminal_ ? kClearLine : "") + line + "\n");
}

}  // namespace meshtime::lab::processes
