// A scenario as plain data. Throughout the lab, a bare `Nanos` instant is true time since the scenario began.
#pragma once

#include <algorithm>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/time.h"
#include "device/roster/roster.h"
#include "lab/world/layout.h"

namespace meshtime::lab {

inline constexpr TrueTime kStart{1'800'000'000 * kSecond};  ///< True time at 0 s.
/// The end of what never ends. Durations can be added to it without overflow.
inline constexpr Nanos kForever = std::numeric_limits<Nanos>::max() / 4;

inline constexpr std::size_t kMaxChannels = 256;

enum class Action : std::uint8_t {
  cut,
  anchor_down,
  anchor_lie,
  kill,
  pause,
  disk_full,
  heat,
  shock,
  clock_fault,
  lie,
  traffic,
  link,
  burst,
  gateway_down,
  new_era,
  jam,
  stop,
  rotate,
  revoke,
};
enum class Lie : std::uint8_t {
  offset,
  two_faced,
  tight,
  edge,
  replay,
  usurp,
  mute,
  garbage,
  twin,
  wormhole,
  hush,
  refound,
  drag,
  bend,
  split,
  clone,
  fuzz,
  backdate,
  found,
  squat,
  drain,
  misquote,
  tips,
  names,
  meddle,
};
/// A plan of the liar `found` that is aimed at one rule.
enum class Ruse : std::uint8_t {
  second_a_survivor,
  pick_fast_members,
  warn_of_an_era,
  widen_true_time,
  forge_a_lease,
  found_a_pair,
  outrank_the_rest,
  forge_a_bridge,
  feign_rivals,
  pull_members_apart,
};
enum class DiskFate : std::uint8_t { kept, old, empty };

std::string_view name(Action action);
std::string_view name(Lie lie);
std::vector<std::string_view> lie_names();
std::vector<std::string_view> ruse_names();
std::string_view name(DiskFate fate);

enum class Role : std::uint8_t { voter, member };

struct Choice {
  std::optional<std::vector<DeviceNumber>> devices;
  std::vector<Place> where;  ///< For a cut, the places that collapse.
  double radius_m = 200;
  std::optional<std::string> tunnels;
  std::size_t most_relied_on = 0;
  std::optional<Role> role;
  double share = 1;
  bool one_per_neighbourhood = false;
  std::size_t count = std::numeric_limits<std::size_t>::max();  ///< The most to keep.

  [[nodiscard]] bool needs_answers() const { return most_relied_on > 0 || role == Role::member; }
};

/// What an event does to a device that it chose. Trivially copyable.
struct Happening {
  Action action = Action::cut;
  Nanos from = 0;
  Nanos to = kForever;

  Lie how = Lie::offset;
  std::uint32_t variant = 0;  ///< Which of a lie's ways it takes; 0 leaves that to each liar's seed.
  std::optional<Ruse> scheme;
  double offset_us = 0;
  double ramp_ppm = 0;
  DiskFate disk = DiskFate::kept;
  Nanos disk_age = 60 * kSecond;
  Nanos rtc_step = 0;
  Nanos signer_off = 0;  ///< How far ahead the clock is that dates a roster's update.
  double ppb_s = 0;
  double ppm = 0;
  double step_us = 0;
  double rate_ppm = 0;
  double background_load = 0;
  std::optional<double> loss;
  std::bitset<kMaxChannels> channels;
  double extra_delay_us = 0;
  double duplicate = 0;
  double reorder = 0;
  std::size_t stamps_each = 0;
  Nanos within = 0;
  bool urgent = false;  ///< A `burst` of alarms.
  Nanos apart = 0;
  bool clean = false;  ///< A `kill` that follows one device's `stop`.

  [[nodiscard]] bool active(Nanos at) const { return from <= at && at < to; }
  /// For `lie` and `anchor_lie`: the shift, `elapsed` after it began.
  [[nodiscard]] Nanos shift(Nanos elapsed) const {
    return static_cast<Nanos>(offset_us * 1e3 + ramp_ppm * 1e-6 * static_cast<double>(elapsed));
  }
};

/// An `[[event]]` with `times` = n gives n of these.
struct Event : Happening {
  Choice choice;
};

struct MineSettings {
  double range_m = 125;
  DeviceNumber vehicles = 0;
  double vehicle_speed_m_s = 5;
  std::vector<std::uint32_t> vehicle_roads;  ///< The tunnels that they drive to, in order. Empty for all.
  Nanos start_within = 0;                    ///< Devices are switched on in random order over this long.
};

struct OscillatorSettings {
  double offset_ppm = 50;
  double batch_bias_ppm = 0;
  double wander_ppb_s = 10;
  double vehicle_wander_ppb_s = 50;
  double shock_ppm = 1;
  double tick_ns = 62.5;
  double rtc_error_ms = 500;
  Nanos calendar_tick = kMillisecond;
  CalendarKind calendar = CalendarKind::battery;
};

struct RadioSettings {
  std::int64_t bit_rate = 1'000'000;
  std::size_t max_frame_bytes = 1024;
  std::size_t overhead_bytes = 0;
  double fixed_delay_us = 200;
  /// The radio stamps frames itself, so the wait for the air is in no link's bound; that gain was not
  /// measured by itself. Off, as the default radio stands for one that cannot. Turn it on for 802.15.4. See
  /// journal/lab/emulated-radio.md.
  bool mac_timestamps = false;
  double bias_us = 2;
  double outward_bias_us = 0;
  double jitter_us = 1;
  double bad_link_share = 0.03;
  double bad_link_bias_us = 300;
  double loss = 0.05;
  double loss_burst = 2;
  double background_load = 0.10;
  std::size_t channels = 1;
  Nanos switch_ns = 0;
  Nanos detect_ns = 0;
  double interference_m = 125;  ///< At least `range_m`.
  double leak_ratio = 0;
  double faded_share = 0;
  double faded_loss = 0.9;
  Nanos fade = 600 * kSecond;
  std::vector<DeviceNumber> faded_between;  ///< The links among these are faded on every channel, for good.
  double channel_bias_us = 0;

  [[nodiscard]] Nanos fixed_delay() const { return static_cast<Nanos>(fixed_delay_us * 1e3); }
};

struct AnchorSettings {
  double error_us = 1;
  std::vector<DeviceNumber> fed;  ///< The devices that have a feed, by number.
};

struct PowerSettings {
  double base_ma = 0.1;
  double listen_ma = 4.6;
  double send_ma = 15;
  double wake_us = 150;
  double cpu_ma = 3.2;
  double call_us = 200;
  double sign_ms = 8;
  double verify_ms = 20;
  double hash_us_per_byte = 1;
  double flash_uc_per_byte = 0.05;
  double battery_mah = 19'000;
  /// Signing and checking delay the device, as on a real chip: in one tunnel a stamp's wait, p99, went from
  /// 387 to 843 ms. Off, so that scenarios without the key keep their results. Turn it on to predict waits on
  /// batteries. See journal/lab/emulated-radio.md.
  bool work_takes_time = false;
};

/// The texts from which `parse_scenario` makes the same scenario again, in another process.
struct ScenarioSource {
  std::string toml;
  std::string layout_csv;
  std::vector<std::string> overrides;
};

struct Scenario {
  std::string name;
  ScenarioSource source;
  std::uint64_t seed = 1;
  Nanos duration = 900 * kSecond;
  Nanos settle = 300 * kSecond;
  Nanos sample = 2 * kSecond;
  Layout layout;
  MineSettings mine;
  OscillatorSettings oscillator;
  int tolerated_faults = 1;
  double frames_per_s = 2;
  double surveyed = 1;   ///< The share of the fixed devices that the roster's survey has, from the first on.
  bool reseated = true;  ///< After that survey. Otherwise the voters are those that it was founded with.
  bool within_capacity = false;  ///< The load is said to be, so it excuses nothing.
  bool has_coordinates = false;  ///< For the devices of the first tunnel, which is taken to be straight.
  Nanos disk_sync = 2 * kMillisecond;
  RadioSettings radio;
  std::optional<AnchorSettings> anchor;
  std::optional<PowerSettings> power;
  std::vector<DeviceNumber> gateways;  ///< By number.
  /// The roster ends with a collector, and each gateway's process serves an archive of its own to mirrors.
  bool mirrored = false;
  double stamps_per_s = 0;  ///< Of the whole mine, with the sensors'.
  double zipf = 1;
  /// In the simulator, each device is asked this often for one of its stamps. That takes air, so 0 asks none.
  Nanos audit_every = 0;
  std::vector<std::pair<DeviceNumber, double>> sensors;  ///< Devices with rates of their own.
  std::vector<Event> events;  ///< In order of `from`; those at one instant in the file's order.

  [[nodiscard]] DeviceNumber devices() const { return layout.fixed_devices() + mine.vehicles; }
  [[nodiscard]] bool is_vehicle(DeviceNumber device) const { return device >= layout.fixed_devices(); }
  [[nodiscard]] bool is_gateway(DeviceNumber device) const {
    return std::binary_search(gateways.begin(), gateways.end(), device);
  }
};

/// Each override is `key=value` or `table.key=value`. Throws BadInput, naming the file, line and cause.
Scenario load_scenario(const std::filesystem::path& file, const std::vector<std::string>& overrides = {});

/// The same from memory, with the layout CSV given as text.
Scenario parse_scenario(std::string_view toml, std::string_view layout_csv,
                        const std::vector<std::string>& overrides = {},
                        const std::string& file_name = "scenario");

/// The scenario with the `[[event]]` tables of a further file too, and that file's name. Throws BadInput.
Scenario with_events(Scenario scenario, const std::filesystem::path& file);

/// One further event for a running mine, from the keys of an `[[event]]` table. Throws BadInput.
Event parse_event(std::string_view toml, const Scenario& scenario);

}  // namespace meshtime::lab
