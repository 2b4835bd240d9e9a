// The few bytes in which each device tells the surface how it is, and what a gateway makes of them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/answer.h"
#include "common/base/codec.h"
#include "device/roster/roster.h"

namespace meshtime {

/// How often each device reports.
inline constexpr Nanos kHealthPeriod = 40 * kSecond;
/// A device is overdue once it has missed two reports.
inline constexpr Nanos kSilentAfter = 2 * kHealthPeriod + 15 * kSecond;
/// Two units that share their neighbours take turns at random to get a report through.
inline constexpr Nanos kClonedFor = 6 * kHealthPeriod;
/// A stamp should be beyond any one fall this soon. Until it is, it is exposed.
inline constexpr Nanos kClearWithin = 60 * kSecond;
inline constexpr std::size_t kDevicesInAFall = 20;
inline constexpr Nanos kReportUnit = kSecond;
inline constexpr std::size_t kMaxAccusedInHealth = 4;
inline constexpr std::size_t kMaxLostInHealth = 4;
inline constexpr std::size_t kMaxTwinsInHealth = 4;

struct Battery {
  enum class Supply : std::uint8_t { unknown, mains, battery, low };  ///< `low` is the gauge's own word.

  Supply supply = Supply::unknown;
  std::optional<std::uint8_t> percent;      ///< Only on a battery.
  std::optional<std::uint64_t> hours_left;  ///< Only with that. It is rounded down on its way.

  friend bool operator==(const Battery&, const Battery&) = default;
};

/// What a refuge is built for.
inline constexpr Nanos kLongestCut = kSecond * 96 * 3600;
inline constexpr Nanos kDrainIsNewsAfter = 1800 * kSecond;

/// Sizes are rounded up by at most an eighth on their way.
struct Health {
  Status status = Status::unsynchronized;
  Reason reason = Reason::starting;
  bool anchored = false;
  bool too_thin = false;
  bool disk_failing = false;
  bool short_of_copies = false;
  bool overdue_copies = false;   ///< Its own stamps have long had too few copies.
  bool hears_fork = false;       ///< A neighbour holds another history of the roster.
  bool no_spare_voter = false;   ///< Its group hears a quorum, and no more.
  bool archive_failing = false;  ///< Only on a gateway.
  bool cloned = false;           ///< Two units report under its key. A gateway finds that out.
  bool overloaded = false;       ///< It would refuse a stamp as one too many, or has just done so.
  std::optional<Nanos> half_width;
  std::optional<Nanos> group_half_width;
  GroupId group = 0;               ///< Meaningful only with `group_half_width`.
  std::uint64_t backlog = 0;       ///< Entries of stamps that no archive holds.
  Nanos backlog_age = 0;           ///< The oldest of those has waited at least this long.
  std::uint64_t unrefillable = 0;  ///< Entries that are neither on its disk nor in any archive.
  std::uint64_t disk_bytes = 0;    ///< Of records and copies.
  std::uint32_t software = 0;      ///< See `software_number`.
  std::uint32_t roster_version = 0;
  std::uint32_t roster_head = 0;  ///< See `head_tag`.
  std::vector<DeviceId> accuses;  ///< Neighbours that it has flagged.
  std::vector<DeviceId> twins;    ///< Neighbours under whose keys it hears two units.
  std::vector<DeviceId> lost;     ///< Neighbours that it used to hear well, and no longer hears.
  std::array<std::optional<DeviceId>, 2> beside;  ///< Two of the neighbours that it hears well, in turn.
  std::uint8_t boot = 0;                          ///< Its low bits.
  /// When it was made, in `kReportUnit`: the low bits of mesh time if it is synchronized, and otherwise the
  /// span since it heard the round's advert.
  std::uint8_t made = 0;
  Nanos exposed_for = 0;  ///< The age of its oldest exposed stamp, rounded up to seconds; 0 if it has none.
  std::optional<DeviceId> via;  ///< Its first relay towards the gateway.
  Battery battery;
  std::optional<Nanos>
      room_lasts;  ///< See `LogReport`. Only if that is under `kLongestCut`, and rounded down.
  std::optional<Nanos> drains_in;  ///< The same, once the backlog has been long for `kDrainIsNewsAfter`.

  friend bool operator==(const Health&, const Health&) = default;
};

constexpr std::uint32_t software_number(std::uint32_t major, std::uint32_t minor, std::uint32_t patch) {
  return (major * 64 + minor) * 32 + patch;
}

/// The era in which its sender is. Absent if it holds a version that is not in this roster's history.
std::optional<EraId> era_of(const Health& health, const Roster& roster);

void write_battery(Writer& out, const Battery& battery);
Battery read_battery(Reader& in);
void write_health(Writer& out, const Health& health);
Health read_health(Reader& in);

struct HeardDevice {
  DeviceId device = 0;
  DeviceId gateway = 0;  ///< That took the report.
  Nanos age = 0;         ///< Since the report arrived.
  Health health;
  std::vector<DeviceId> neighbours;  ///< Those that its latest reports have named.
  Nanos delay = 0;                   ///< The most that the report can have taken to arrive.
  Nanos running_for = INT64_MAX;     ///< Since the first report of its present start arrived.

  [[nodiscard]] Nanos news_age() const { return age + delay; }
};

/// What a gateway knows of the mine.
struct MineReport {
  Nanos listening_for = 0;
  bool archiving = false;
  std::vector<DeviceId> gateways_in_touch;  ///< Others, over the cable.
  std::vector<HeardDevice> devices;
  std::uint64_t archived = 0;  ///< Entries of stamps that it has archived since it started.
};

/// A device's own way to the surface.
struct UplinkReport {
  static constexpr std::size_t kMaxGone = 16;
  /// Entries `first` to `end` - 1 of the stamps of one start.
  struct Span {
    std::uint64_t boot = 0;
    std::uint64_t first = 0;
    std::uint64_t end = 0;
  };

  std::optional<DeviceId> gateway;
  std::uint32_t hops = 0;
  // Of its own entries of stamps:
  std::uint64_t backlog = 0;       ///< Those that no archive has now,
  std::uint64_t archived = 0;      ///< and those that one has.
  std::uint64_t unrefillable = 0;  ///< Those that it has erased or lost, and that no archive has,
  std::vector<Span> gone;          ///< and the first of those.
};

}  // namespace meshtime
