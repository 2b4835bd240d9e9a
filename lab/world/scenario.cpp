#include "lab/world/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <functional>

#include "common/base/error.h"
#include "lab/world/keys.h"

namespace meshtime::lab {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{4} << 20U;
constexpr std::size_t kMaxEvents = 20'000;
constexpr double kMaxRangeInSpacings = 64;

/// Gives the name and the text of the file that the `layout` key means.
using LayoutSource = std::function<std::pair<std::string, std::string>(Keys&)>;

std::optional<std::string> read_text(const std::filesystem::path& file) {
  std::ifstream stream(file, std::ios::binary);
  if (std::error_code ignored; !stream || std::filesystem::is_directory(file, ignored)) return std::nullopt;
  std::string text;
  for (std::array<char, 16384> block{}; stream && text.size() <= kMaxFileBytes;) {
    stream.read(block.data(), block.size());
    text.append(block.data(), static_cast<std::size_t>(stream.gcount()));
  }
  if (text.size() > kMaxFileBytes)
    throw BadInput(fmt::format("{}: the file is larger than 4 MiB", file.string()));
  return text;
}

/// A shell eats quotes, so a value that starts like a word is taken as text.
toml::table parse_override(const std::string& setting) {
  const std::size_t equals = setting.find('=');
  if (equals == std::string::npos) throw BadInput(fmt::format("--set {}: write key=value", setting));
  const std::string value = setting.substr(equals + 1);
  const bool word =
      !value.empty() && value != "true" && value != "false" &&
      (std::isalpha(static_cast<unsigned char>(value[0])) != 0 || value[0] == '/' || value[0] == '.');
  return parse_toml(word ? fmt::format("{}='{}'", setting.substr(0, equals), value) : setting,
                    "--set " + setting);
}

double read_mine(Keys keys, MineSettings& mine) {
  double spacing_m = 30;
  keys.number("spacing_m", spacing_m, 0.1, 1e5);
  keys.number("range_m", mine.range_m, 0, 1e6);
  if (mine.range_m > kMaxRangeInSpacings * spacing_m) {
    keys.fail("range_m", fmt::format("range_m = {} is more than {} times spacing_m = {}", mine.range_m,
                                     kMaxRangeInSpacings, spacing_m));
  }
  keys.whole("vehicles", mine.vehicles, 0, 10'000);
  keys.number("vehicle_speed_m_s", mine.vehicle_speed_m_s, 0, 100);
  if (mine.vehicle_speed_m_s > 0) keys.number("vehicle_speed_m_s", mine.vehicle_speed_m_s, 0.01, 100);
  keys.seconds("start_within_s", mine.start_within, 0, kLongestSeconds);
  keys.find("vehicle_roads");  // It is read once there is a layout.
  keys.refuse_others("in [mine]");
  return spacing_m;
}

void read_oscillator(Keys keys, OscillatorSettings& oscillator) {
  keys.number("offset_ppm", oscillator.offset_ppm, 0, 200);
  keys.number("batch_bias_ppm", oscillator.batch_bias_ppm, -oscillator.offset_ppm, oscillator.offset_ppm);
  keys.number("wander_ppb_s", oscillator.wander_ppb_s, 0, 10'000);
  keys.number("vehicle_wander_ppb_s", oscillator.vehicle_wander_ppb_s, 0, 10'000);
  keys.number("shock_ppm", oscillator.shock_ppm, 0, 200);
  keys.number("tick_ns", oscillator.tick_ns, 0.1, 1e6);
  keys.number("rtc_error_ms", oscillator.rtc_error_ms, 0, 1e10);
  if (double ms = 0; keys.number("calendar_tick_ms", ms, 1e-6, 60'000))
    oscillator.calendar_tick = std::llround(ms * 1e6);
  if (const auto kind = keys.one_of("calendar", {kCalendarKinds.begin(), kCalendarKinds.end()}))
    oscillator.calendar = static_cast<CalendarKind>(*kind);
  keys.refuse_others("in [oscillator]");
}

void read_channels(Keys& keys, RadioSettings& radio) {
  keys.whole("channels", radio.channels, 1, kMaxChannels);
  if (double us = 0; keys.number("switch_us", us, 0, 1e5)) radio.switch_ns = std::llround(us * 1e3);
  if (double us = 0; keys.number("detect_us", us, 0, 1e5)) radio.detect_ns = std::llround(us * 1e3);
  keys.number("leak_ratio", radio.leak_ratio, 0, 1e6);
  keys.number("faded_share", radio.faded_share, 0, 1);
  keys.number("faded_loss", radio.faded_loss, 0, 1);
  keys.seconds("fade_s", radio.fade, 1e-3, kLongestSeconds);
  keys.number("channel_bias_us", radio.channel_bias_us, 0, 1e6);
}

void read_radio(Keys keys, RadioSettings& radio, double range_m, double spacing_m, DeviceNumber devices) {
  if (const auto faded = keys.numbers("faded_between", "device", devices)) radio.faded_between = *faded;
  read_channels(keys, radio);
  radio.interference_m = range_m;
  keys.number("interference_m", radio.interference_m, 0, 4 * kMaxRangeInSpacings * spacing_m);
  if (radio.interference_m < range_m) {
    keys.fail("interference_m",
              fmt::format("interference_m = {} is less than range_m = {}", radio.interference_m, range_m));
  }
  keys.whole("bit_rate", radio.bit_rate, 1'000, 100'000'000'000);
  keys.whole("max_frame_bytes", radio.max_frame_bytes, 80, 60'000);
  keys.whole("overhead_bytes", radio.overhead_bytes, 0, 1'000);
  keys.number("fixed_delay_us", radio.fixed_delay_us, 0, 1e6);
  radio.mac_timestamps = keys.one_of("timestamps", {"queued", "mac"}) == 1;
  keys.number("bias_us", radio.bias_us, 0, 1e6);
  keys.number("outward_bias_us", radio.outward_bias_us, 0, 1e6);
  keys.number("jitter_us", radio.jitter_us, 0, 1e6);
  keys.number("bad_link_share", radio.bad_link_share, 0, 1);
  keys.number("bad_link_bias_us", radio.bad_link_bias_us, 0, 1e6);
  keys.number("loss", radio.loss, 0, 1);
  keys.number("loss_burst", radio.loss_burst, 1, 1e6);
  keys.number("background_load", radio.background_load, 0, 0.999);
  keys.refuse_others("in [radio]");
}

/// The `count` fixed devices nearest to a place, by number.
std::vector<DeviceNumber> nearest_devices(const Layout& layout, Place place, std::size_t count) {
  std::vector<Nearby> all = layout.devices_in(layout.reach(place, std::numeric_limits<double>::infinity()));
  std::stable_sort(all.begin(), all.end(), [](auto& a, auto& b) { return a.distance_m < b.distance_m; });
  std::vector<DeviceNumber> nearest;
  for (std::size_t i = 0; i < all.size() && i < count; ++i) nearest.push_back(all[i].device);
  std::sort(nearest.begin(), nearest.end());
  return nearest;
}

std::optional<AnchorSettings> read_anchor(Keys keys, const Layout& layout) {
  if (keys.empty()) return std::nullopt;
  AnchorSettings anchor;
  const std::vector<Place> where = keys.places("where", layout);
  if (where.size() > 1) keys.fail("where", "the anchor is at one place");
  std::size_t devices = 3;
  keys.whole("devices", devices, 1, layout.fixed_devices());
  anchor.fed = nearest_devices(layout, where.empty() ? Place{} : where.front(), devices);
  keys.number("error_us", anchor.error_us, 0, 1e6);
  keys.refuse_others("in [anchor]");
  return anchor;
}

std::optional<PowerSettings> read_power(Keys keys) {
  if (keys.empty()) return std::nullopt;
  PowerSettings power;
  keys.number("base_ma", power.base_ma, 0, 1e4);
  keys.number("listen_ma", power.listen_ma, 0, 1e4);
  keys.number("send_ma", power.send_ma, 0, 1e4);
  keys.number("wake_us", power.wake_us, 0, 1e6);
  keys.number("cpu_ma", power.cpu_ma, 0, 1e4);
  keys.number("call_us", power.call_us, 0, 1e6);
  keys.number("sign_ms", power.sign_ms, 0, 1e4);
  keys.number("verify_ms", power.verify_ms, 0, 1e4);
  keys.number("hash_us_per_byte", power.hash_us_per_byte, 0, 1e4);
  keys.number("flash_uc_per_byte", power.flash_uc_per_byte, 0, 1e4);
  keys.number("battery_mah", power.battery_mah, 1e-3, 1e9);
  keys.flag("work_takes_time", power.work_takes_time);
  keys.refuse_others("in [power]");
  return power;
}

std::vector<DeviceNumber> read_gateways(Keys keys, const Layout& layout, bool& mirrored) {
  if (keys.empty()) return {};
  std::vector<Place> where = keys.places("where", layout);
  keys.flag("mirrored", mirrored);
  keys.refuse_others("in [gateways]");
  if (where.empty()) where.emplace_back();
  std::set<DeviceNumber> gateways;
  for (const Place place : where) gateways.insert(nearest_devices(layout, place, 1).at(0));
  return {gateways.begin(), gateways.end()};
}

void read_sensors(Keys& load, Scenario& scenario) {
  const toml::node* list = load.find("sensors");
  if (list == nullptr) return;
  const char* const form = "write sensors = [{where = \"main@300\", stamps_per_s = 0.1}]";
  if (!list->is_array()) load.fail("sensors", form);
  const Layout& layout = scenario.layout;
  for (const toml::node& item : *list->as_array()) {
    if (!item.is_table()) load.fail("sensors", form);
    Keys keys({item.as_table()});
    const std::vector<Place> where = keys.places("where", layout);
    double per_s = 0;
    keys.number("stamps_per_s", per_s, 0, 1e3);
    keys.refuse_others("in a sensor");
    if (where.size() != 1) keys.fail("where", "a sensor is at one place");
    const std::vector<Nearby> near = layout.devices_in(layout.reach(where.front(), layout.spacing_m()));
    scenario.sensors.emplace_back(std::ranges::min(near, {}, &Nearby::distance_m).device, per_s);
    scenario.stamps_per_s += per_s;
  }
}

/// The acceptance scenarios are kept as they were given, so they cannot say `within_capacity` themselves.
constexpr std::array<std::string_view, 7> kOwedInFull{
    "dense-level",      "district-accident", "rockburst",   "rockburst-district",
    "working-accident", "working-district",  "working-mine"};

void read_small_tables(Keys& top, Scenario& scenario) {
  Keys roster = top.table("roster");
  roster.whole("tolerated_faults", scenario.tolerated_faults, 0, 1);
  roster.number("frames_per_s", scenario.frames_per_s, 0.01, 100);
  roster.number("surveyed", scenario.surveyed, 0, 1);
  roster.flag("reseated", scenario.reseated);
  roster.flag("coordinates", scenario.has_coordinates);
  roster.refuse_others("in [roster]");

  Keys disk = top.table("disk");
  if (double ms = 0; disk.number("sync_ms", ms, 0, 60'000)) scenario.disk_sync = std::llround(ms * 1e6);
  disk.refuse_others("in [disk]");

  Keys load = top.table("load");
  load.number("stamps_per_s", scenario.stamps_per_s, 0, 1e6);
  load.number("zipf", scenario.zipf, 0, 10);
  scenario.within_capacity = std::ranges::count(kOwedInFull, scenario.name) > 0;
  load.flag("within_capacity", scenario.within_capacity);
  if (double seconds = 0; load.number("audit_s", seconds, 0, 1e6))
    scenario.audit_every = std::llround(seconds * 1e9);
  read_sensors(load, scenario);
  load.refuse_others("in [load]");
}

void read_event_list(Keys& top, Scenario& scenario) {
  const toml::node* list = top.find("event");
  if (list == nullptr) return;
  if (!list->is_array()) top.fail("event", "write each event as [[event]], with double brackets");
  for (const toml::node& item : *list->as_array()) {
    if (!item.is_table()) top.fail("event", "each event must be a table: write [[event]]");
    const std::vector<Event> events = read_events(Keys({item.as_table()}), scenario);
    scenario.events.insert(scenario.events.end(), events.begin(), events.end());
    if (scenario.events.size() > kMaxEvents)
      top.fail("event", fmt::format("there are more than {} events", kMaxEvents));
  }
  std::stable_sort(scenario.events.begin(), scenario.events.end(),
                   [](const Event& a, const Event& b) { return a.from < b.from; });
}

Scenario read_scenario(std::string_view text, const std::string& source_name,
                       const std::vector<std::string>& overrides, const LayoutSource& layout_source) {
  std::vector<toml::table> documents;
  documents.reserve(overrides.size() + 1);
  std::vector<const toml::table*> tables{&documents.emplace_back(parse_toml(text, source_name))};
  for (const std::string& setting : overrides)
    tables.push_back(&documents.emplace_back(parse_override(setting)));

  Keys top(tables);
  Scenario scenario{.name = std::filesystem::path(source_name).stem().string()};
  top.whole("seed", scenario.seed, 0, std::numeric_limits<std::int64_t>::max());
  top.seconds("duration_s", scenario.duration, 1e-3, kLongestSeconds);
  top.seconds("settle_s", scenario.settle, 0, kLongestSeconds);
  top.seconds("sample_s", scenario.sample, 1e-3, kLongestSeconds);
  // A misspelt key is the likelier cause of what would fail later, so it is named first.
  for (const char* key : {"layout", "mine", "oscillator", "roster", "disk", "radio", "anchor", "power",
                          "gateways", "load", "event"})
    top.find(key);
  top.refuse_others("at the top level");
  const auto [layout_name, layout_csv] = layout_source(top);
  scenario.source = {std::string(text), layout_csv, overrides};
  scenario.layout = parse_layout(layout_csv, layout_name, read_mine(top.table("mine"), scenario.mine));
  scenario.mine.vehicle_roads = top.table("mine").tunnels("vehicle_roads", scenario.layout);
  read_oscillator(top.table("oscillator"), scenario.oscillator);
  read_radio(top.table("radio"), scenario.radio, scenario.mine.range_m, scenario.layout.spacing_m(),
             scenario.devices());
  scenario.anchor = read_anchor(top.table("anchor"), scenario.layout);
  scenario.power = read_power(top.table("power"));
  scenario.gateways = read_gateways(top.table("gateways"), scenario.layout, scenario.mirrored);
  read_small_tables(top, scenario);
  read_event_list(top, scenario);
  return scenario;
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& file, const std::vector<std::string>& overrides) {
  const std::optional<std::string> text = read_text(file);
  if (!text) throw BadInput(fmt::format("{}: cannot read the scenario file", file.string()));
  return read_scenario(*text, file.string(), overrides, [&](Keys& top) {
    const std::filesystem::path path = file.parent_path() / top.text("layout").value_or("kestrel-deep.csv");
    const std::optional<std::string> csv = read_text(path);
    if (!csv) top.fail("layout", fmt::format("cannot read the layout file {}", path.string()));
    return std::pair(path.string(), *csv);
  });
}

Scenario with_events(Scenario scenario, const std::filesystem::path& file) {
  const std::optional<std::string> text = read_text(file);
  if (!text) throw BadInput(fmt::format("{}: cannot read the file of events", file.string()));
  const toml::table document = parse_toml(*text, file.string());
  Keys top({&document});
  read_event_list(top, scenario);
  top.refuse_others("in a branch, which only adds events");
  scenario.name = file.stem().string();
  return scenario;
}

Scenario parse_scenario(std::string_view toml, std::string_view layout_csv,
                        const std::vector<std::string>& overrides, const std::string& file_name) {
  return read_scenario(toml, file_name, overrides, [&](Keys& /*top*/) {
    return std::pair(std::string("layout"), std::string(layout_csv));
  });
}

}  // namespace meshtime::lab
