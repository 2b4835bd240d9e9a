// The one judgement of a mine's health, from which the command, the page and the metrics all speak.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "device/health/health.h"
#include "device/roster/roster.h"

namespace meshtime::monitor {

inline constexpr Nanos kDefaultWithin = 200 * kMicrosecond;
/// A record that has waited this long for an archive is failing to reach one.
inline constexpr Nanos kLongWait = 60 * kSecond;

/// An alarm is shown first, and alerted on, for this long after it arrives.
inline constexpr Nanos kAlarmIsNews = 600 * kSecond;

/// After this, a device has missed a report.
inline constexpr Nanos kReportDue = kHealthPeriod + 15 * kSecond;

/// Why a device needs attention, the gravest first.
enum class Problem : std::uint8_t {
  silent,
  cloned,
  forked_roster,
  flagged,
  records_lost,
  unsynchronized,
  disk_failing,
  exposed,
  holdover,
  wide,
  short_of_copies,
  overdue_copies,
  backlog,
  too_thin,
  old_roster,
  newer_roster,
  low_battery,
};

/// For metrics and JSON.
inline constexpr std::array<std::string_view, 17> kProblemNames{
    "silent",       "cloned",   "forked_roster", "flagged",      "records_lost",    "unsynchronized",
    "disk_failing", "exposed",  "holdover",      "wide",         "short_of_copies", "overdue_copies",
    "backlog",      "too_thin", "old_roster",    "newer_roster", "low_battery"};

struct DeviceView {
  DeviceId device = 0;
  std::string name;  ///< The roster's, or else the device's number.
  std::string place;
  std::vector<std::string> zones;
  bool parked = false;    ///< Nothing is expected of it.
  std::string_view role;  ///< `gateway`, `vehicle` or `fixed`.
  std::optional<Coordinates> position;
  std::optional<HeardDevice> heard;
  std::string on_the_word_of;        ///< The other gateway that took that report, if another did.
  std::vector<DeviceId> neighbours;  ///< Fixed devices that should hear it, the likeliest first.
  bool silent = false;
  std::string_view fate;  ///< If so: `dead`, `cut off`, or `dead or cut off`.
  std::vector<std::string> flagged_by;
  /// Its one accuser is no neighbour of its, or is itself flagged by more devices than may lie.
  bool accuser_at_fault = false;
  std::vector<Problem> problems;
  std::string advice;  ///< The problems in words, and what to do.

  /// Its own word, if that is fresh.
  [[nodiscard]] const Health* health() const {
    return heard && heard->age <= kSilentAfter ? &heard->health : nullptr;
  }
  /// Its word on its records, which holds only until it misses a report.
  [[nodiscard]] const Health* current() const {
    return heard && heard->age <= kReportDue ? &heard->health : nullptr;
  }
  /// Its last word, which may be why it fell silent.
  [[nodiscard]] Battery battery() const { return heard ? heard->health.battery : Battery{}; }
  [[nodiscard]] bool has(Problem problem) const;
  /// Its own, or `parked`, `silent`, or `unknown` if there is reason to think that only its reports are
  /// missing.
  [[nodiscard]] std::string_view status() const;
  /// Its fate and its other problems, in the words of the summary.
  [[nodiscard]] std::string troubles() const;
};

/// One thing for an operator to see to, however many devices it is about.
struct Finding {
  std::string_view kind;  ///< A problem's name, or one of those that docs/formats-json.md lists.
  std::string what;
  std::string remedy;
  std::vector<std::string> devices;  ///< By name.
  std::vector<std::string> places;   ///< Theirs, each once.
  bool alarm = true;                 ///< False if it only says what is not known.

  /// The first few names.
  [[nodiscard]] std::string who(std::size_t most = 6) const;
  /// The first few places.
  [[nodiscard]] std::string where(std::size_t most = 3) const;
};

struct MineView {
  std::string gateway;
  bool healthy = false;
  bool archiving = false;
  std::vector<std::string> gateways_out_of_touch;
  /// This gateway, or more devices than may be faulty, know of roster updates that it does not go by.
  bool roster_in_doubt = false;
  int tolerated_faults = 0;
  bool knows_links = false;  ///< It has listened for long enough that devices have named their neighbours.
  std::size_t groups = 0;
  std::uint64_t archived = 0;
  std::uint64_t backlog = 0;  ///< Of the devices that report. That of the others is unknown.
  Nanos oldest_waiting = 0;
  bool has_one_outlet = false;      ///< See `RosterCounts`.
  bool rests_on_lists = false;      ///< No survey shows where far copies lie, and some stamps need those.
  Nanos oldest_exposed = 0;         ///< Of their stamps that one fall could still take.
  std::size_t unheard = 0;          ///< Those others.
  std::optional<Nanos> drains_in;   ///< The latest of the long backlogs that shrink.
  std::optional<Nanos> room_lasts;  ///< The least that a device has reported,
  std::string least_room_on;        ///< and its name.
  std::array<std::size_t, kProblemNames.size()> with_problem{};
  std::string summary;              ///< One sentence.
  std::vector<Finding> findings;    ///< The gravest first.
  std::vector<DeviceView> devices;  ///< Those with the gravest problems first, then by name.

  /// `Healthy`, `Not healthy`, or `Unknown` if nothing is wrong in what can be seen.
  [[nodiscard]] std::string_view verdict() const;
  /// What is archived and what waits, in a sentence.
  [[nodiscard]] std::string records() const;
  [[nodiscard]] bool has(std::string_view kind) const;
};

/// A half-width beyond `within` needs attention. `date` need only be right to a minute or two: it excuses a
/// device that has just been enrolled.
MineView judge_mine(const MineReport& report, const Roster& roster, DeviceId gateway, Nanos within,
                    TrueTime date = {});

/// As in `97 s` or `12 min`.
std::string age_text(Nanos age);
/// Its first four digits.
std::string group_text(GroupId group);
std::string software_text(std::uint32_t number);

}  // namespace meshtime::monitor
