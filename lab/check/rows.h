// What a run of a mine produces, as plain data. Every `*_ns` instant is absolute true time (TAI).
// Devices are numbered as in the layout, not as in the roster.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/base/answer.h"

namespace meshtime::check {

using Device = std::uint32_t;

/// What one device said about one true instant.
struct Observation {
  Nanos true_ns = 0;
  Device device = 0;
  std::uint32_t component = 0;
  bool faulty = false;  ///< From the start of a fault until 60 s after its end.
  Answer answer;
};

/// A row of answers.csv.
struct AnswerRow {
  std::uint32_t round = 0;
  Observation seen;
};

/// A row of stamps.csv.
struct StampRow {
  Observation seen;
  std::optional<Nanos> issued_ns;
  bool burst = false;
  std::string id;  ///< Empty if the stamp was never issued.
  std::uint32_t copies = 0;
  bool recovered = false;
  std::optional<Nanos> archived_ns;   ///< When its record reached the archive through a gateway.
  std::optional<Nanos> witnessed_ns;  ///< When the archive also had two neighbours' receipts that date it.
  std::optional<Nanos> clear_ns;  ///< When it was first archived, or on disks that no one fall could bury.
  bool urgent = false;
  /// Only if it was not clear `kClearAfter` its issue: from when its device first had a way out for that
  /// long.
  std::optional<Nanos> way_out_ns;
  std::optional<std::uint32_t> disks;  ///< How many had really saved it when it was issued, if that is known.
  bool unread = false;                 ///< It was not found, but a disk that may hold it was not read.

  [[nodiscard]] bool lost() const { return issued_ns && !recovered && !unread; }
};

/// A stamp is to be beyond a fall of so many adjacent devices, this long after it is issued.
inline constexpr int kFallDevices = 20;
inline constexpr Nanos kClearAfter = 60 * kSecond;

/// An issued stamp that was not recovered, with the fixed devices that were in range of its issuer for
/// `kKnownFor` before it was issued.
struct Loss {
  std::string id;
  std::vector<Device> in_range;
  std::vector<Device> holders;  ///< The others that ever saved it.
  std::vector<Device> erasers;  ///< Those, its issuer included, that erased it of their own accord.
};

/// What a device said while its disk had a stamp of its own that was not yet clear of a fall.
struct Exposure {
  Nanos true_ns = 0;
  Device device = 0;
  Nanos oldest_ns = 0;  ///< How long ago the oldest was issued,
  Nanos said_ns = 0;    ///< and the age that the device gave.
};

/// What `get` said of a stamp, beside the best that was true while it was being answered.
struct Claim {
  Nanos true_ns = 0;
  Device device = 0;
  std::string id;
  std::uint32_t copies = 0;
  bool clear = false;
  std::uint32_t disks = 0;
  bool was_clear = false;
};

/// A device said that a stamp was long exposed, though all in the mine had been safe for a minute.
struct Worry {
  Nanos true_ns = 0;
  Device device = 0;
  Nanos said_ns = 0;
};

/// How long a neighbour must have been there for a device to be expected to know of it.
inline constexpr Nanos kKnownFor = 10 * kSecond;

/// A device stated a wider interval than it had forecast.
struct BrokenForecast {
  Nanos made_ns = 0;
  Nanos true_ns = 0;
  Device device = 0;
  bool of_group = false;
  Nanos forecast_ns = 0;
  std::optional<Nanos> half_width_ns;  ///< Absent if it gave no interval.
};

/// A row of flags.csv. An accusation is one row when it is raised; `accuser == accused` is a device that
/// noticed its own fault.
struct FlagRow {
  Nanos true_ns = 0;
  Device accuser = 0;
  Device accused = 0;
  std::string reason;
};

/// A row of cleared.csv: an accusation was withdrawn, or its accuser stopped.
struct ClearedRow {
  Nanos true_ns = 0;
  Device accuser = 0;
  Device accused = 0;
};

/// A row of faults.csv.
struct FaultRow {
  Device device = 0;
  Nanos from_ns = 0;
  std::optional<Nanos> to_ns;  ///< Absent if the fault never ends.
  std::string kind;            ///< The event's `how`, else its `do`.
};

/// One occurrence of a scenario's event, with the devices that it chose.
struct Event {
  std::string action;  ///< The scenario's `do`.
  Nanos from_ns = 0;
  std::optional<Nanos> to_ns;   ///< Absent without `for_s`: a `kill` then destroys its devices.
  std::vector<Device> devices;  ///< Empty for a `cut`.
  std::string detail;           ///< `how` for a lie, `disk` for a kill, the places of a cut.
  /// The event's numeric keys under their scenario names: `offset_us`, `ramp_ppm`, `step_us`, `rate_ppm`,
  /// `ppb_s`, `background_load`, `most_relied_on` and so on.
  std::map<std::string, double> values;
};

/// A device's place, for pictures and for figures by depth.
struct Site {
  std::string tunnel;  ///< Empty for a vehicle.
  double metres = 0;   ///< Along that tunnel.
  bool vehicle = false;
  bool anchor = false;
  bool gateway = false;
  std::uint32_t depth = 0;  ///< Radio hops from the portal.
  /// The half-width that perfect oscillators on an idle radio would allow here, if known.
  std::optional<Nanos> limit_ns;
  /// Mean parts of this device's half-width in nanoseconds, by the name of the term, if known.
  std::map<std::string, double> terms;
  std::vector<Device> neighbours;  ///< Of a fixed device: the fixed ones in range while nothing is cut.
};

/// Where a vehicle was, for pictures.
struct Sighting {
  Nanos true_ns = 0;
  Device device = 0;
  std::size_t tunnel = 0;  ///< Its row in the layout.
  int metres = 0;
};

/// A row of the layout, with places as the layout writes them: `portal` or `tunnel@metres`.
struct Tunnel {
  std::string name;
  std::string from;
  std::string to;  ///< Empty for a dead end.
  double length_m = 0;
};

/// The voters of one era.
struct Seating {
  std::uint32_t era = 0;
  std::vector<Device> voters;
  std::size_t quorum = 0;
};

/// What is known before a run starts.
struct Setup {
  std::string scenario;  ///< The file's name without its folder or extension.
  std::string mode;      ///< `sim` or `run`.
  std::uint64_t seed = 0;
  Nanos start_ns = 0;  ///< True time at 0 s.
  Nanos duration_ns = 0;
  Nanos settle_ns = 0;  ///< A duration from the start.
  std::int64_t tolerated_faults = 1;
  Nanos tick_ns = 63;       ///< Rounded up.
  double frames_per_s = 2;  ///< Each device's budget of time frames.
  std::size_t max_frame_bytes = 1024;
  std::int64_t bit_rate = 1'000'000;
  std::int64_t channels = 1;
  double loss = 0;
  bool within_capacity = false;  ///< The scenario says so of its load, which then excuses nothing.
  bool batteries = false;
  std::string calendar = "battery";  ///< Or `saved`, or `none`.
  Nanos calendar_error_ns = 0;       ///< The most that a sound one is out at 0 s, its tick included.
  Nanos roster_date_ns = 0;
  Nanos start_within_ns = 0;
  std::vector<Tunnel> tunnels;
  std::vector<Site> sites;  ///< One for each device of the whole mine, by number.
};

/// What was sent from `settle_s` on, summed over devices.
struct RadioTotals {
  double device_seconds = 0;  ///< Devices times seconds that these totals cover.
  std::uint64_t time_frames = 0;
  std::uint64_t time_bytes = 0;
  std::uint64_t all_frames = 0;
  std::uint64_t all_bytes = 0;
};

/// What one device process cost.
struct ProcessCost {
  Device device = 0;
  double cpu_s = 0;
  double true_s = 0;  ///< The true time over which `cpu_s` was used.
  std::uint64_t private_bytes = 0;
};

/// A row of power.csv: what one battery device drew, on average, while it ran from `settle_s` on.
struct PowerRow {
  Device device = 0;
  double listening_ma = 0;
  double sending_ma = 0;
  double cryptography_ma = 0;
  double calls_ma = 0;
  double flash_ma = 0;
  double base_ma = 0;
  double busy_share = 0;  ///< Of its processor's time.
  double battery_mah = 0;

  [[nodiscard]] double current_ma() const {
    return listening_ma + sending_ma + cryptography_ma + calls_ma + flash_ma + base_ma;
  }
};

/// A mesh clock took a new rate. Both figures are errors in parts per billion.
struct RateChange {
  Nanos true_ns = 0;
  Device device = 0;
  double against_counter_ppb = 0;
  double against_true_ppb = 0;
};

/// Changes of rate are too many to keep. These are each device's most extreme ones.
struct RateExtremes {
  std::uint64_t count = 0;
  std::map<Device, RateChange> furthest;

  void add(const RateChange& change);
};

/// Everything about one run.
struct Outcome {
  Setup setup;
  std::deque<AnswerRow> answers;
  std::deque<StampRow> stamps;
  /// What a client would have read in a round from a shared page that was last written in an earlier one.
  std::deque<AnswerRow> outlooks;
  std::vector<Loss> losses;
  std::vector<Exposure> exposures;
  std::vector<Claim> claims;  ///< These two come only from an audit.
  std::vector<Worry> worries;
  std::vector<BrokenForecast> broken_forecasts;
  std::vector<Seating> seatings;
  std::vector<Sighting> vehicles;  ///< By time.
  std::vector<FlagRow> flags;
  std::vector<ClearedRow> cleared;
  std::vector<FaultRow> faults;
  std::vector<Event> events;
  RadioTotals radio;
  RateExtremes rates;
  std::vector<ProcessCost> processes;
  std::vector<PowerRow> power;
  std::string untimed;  ///< Why late and unreported stamps cannot be charged to the devices, if they cannot.
  std::vector<std::string> notes;       ///< What a reader must know, such as "signatures were replaced".
  std::map<std::string, double> extra;  ///< Further figures for report.json, such as `wall_s`.
};

}  // namespace meshtime::check
