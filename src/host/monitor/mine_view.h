// The one judgement of a mine's health, from which the command, the page and the metrics all speak.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "device/roster/roster.h"
#include "device/net/health.h"

namespace meshtime::monitor {

inline constexpr Nanos kDefaultWithin = 200 * kMicrosecond;
/// A device with more entries than this waiting for a gateway is falling behind.
inline constexpr std::uint64_t kLongBacklog = 256;

/// Why a device needs attention, the gravest first.
enum class Problem : std::uint8_t {
  silent,
  flagged,
  unsynchronized,
  disk_failing,
  holdover,
  wide,
  short_of_copies,
  backlog,
  too_thin,
  old_roster,
};

/// For metrics and JSON.
inline constexpr std::array<std::string_view, 10> kProblemNames{
    "silent", "flagged",         "unsynchronized", "disk_failing", "holdover",
    "wide",   "short_of_copies", "backlog",        "too_thin",     "old_roster"};

struct DeviceView {
  DeviceId device = 0;
  std::string name;  ///< The roster's, or else the device's number.
  std::string place;
  std::optional<HeardDevice> heard;
  bool silent = false;  ///< What was heard is out of date.
  std::vector<std::string> flagged_by;
  std::vector<Problem> problems;
  std::string advice;  ///< The problems in words.

  /// Its own word if that is fresh, else `silent`, or `unknown` on a gateway that has only just started.
  [[nodiscard]] std::string_view status() const;
};

struct MineView {
  std::string gateway;
  bool healthy = false;
  bool archiving = false;
  std::size_t other_gateways = 0;
  std::vector<std::string> gateways_out_of_touch;
  std::size_t groups = 0;
  std::uint64_t backlog = 0;
  std::array<std::size_t, kProblemNames.size()> with_problem{};
  std::string summary;              ///< One sentence.
  std::vector<DeviceView> devices;  ///< Those with the gravest problems first, then by name.
};

/// A half-width beyond `within` needs attention.
MineView judge_mine(const MineReport& report, const Roster& roster, DeviceId gateway, Nanos within);

std::string software_text(std::uint32_t number);

}  // namespace meshtime::monitor
