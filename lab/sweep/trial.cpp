#include "lab/sweep/trial.h"

#include <fmt/format.h>

#include "lab/sweep/faults.h"

namespace meshtime::lab {
namespace {

constexpr int kSpacing = 30;

std::string draw_layout(Dice& dice, int devices) {
  std::vector<int> steps{dice.whole(std::max(6, devices / 3), devices - 1)};
  std::string csv = fmt::format("tunnel,from,to,length_m\nt0,portal,,{}\n", steps[0] * kSpacing);
  const auto place = [&] {
    const int tunnel = dice.whole(0, static_cast<int>(steps.size()) - 1);
    return fmt::format("t{}@{}", tunnel, dice.whole(0, steps[static_cast<std::size_t>(tunnel)]) * kSpacing);
  };
  for (int left = devices - 1 - steps[0]; left > 0;) {
    const int added = dice.whole(std::min(left, 2), left);
    const std::string from = place();
    const std::string to = dice.odds(0.4) ? place() : "";
    const int length = added + (to.empty() ? 0 : 1);
    csv += fmt::format("t{},{},{},{}\n", steps.size(), from, to, length * kSpacing);
    steps.push_back(length);
    left -= added;
  }
  return csv;
}

/// Appends `key = value` with the given odds.
template <class Value>
void maybe(std::string& toml, Dice& dice, double odds, std::string_view key, Value value) {
  if (dice.odds(odds)) toml += fmt::format("{} = {}\n", key, value);
}

/// 802.15.4.
std::string field_radio(double loss) {
  return fmt::format(
      "\n[radio]\nbit_rate = 250000\nmax_frame_bytes = 116\noverhead_bytes = 17\ntimestamps = "
      "\"mac\"\nloss = {}\n",
      loss);
}

/// Further keys of a radio with channels, and the times that it takes to use them.
std::string draw_channels(Dice& dice, int range_m) {
  const int channels = dice.pick({1, 2, 4, 8, 16, 16, 16, 16});
  std::string toml = fmt::format("channels = {}\n", channels);
  toml += fmt::format("switch_us = {}\n", dice.pick({0, 192, 192, 192, 400}));
  maybe(toml, dice, 0.8, "detect_us", 160);
  maybe(toml, dice, 0.7, "interference_m", range_m * dice.pick({1.5, 1.5, 2.0}));
  maybe(toml, dice, 0.5, "leak_ratio", 2);
  maybe(toml, dice, 0.5, "channel_bias_us", dice.real(0, 2));
  // With fewer channels, a fade would leave a link none to use.
  if (channels < 8) return toml;
  maybe(toml, dice, 0.7, "faded_share", dice.real(0, 0.2));
  maybe(toml, dice, 0.3, "fade_s", 30);
  return toml;
}

std::string draw_radio(Dice& dice) {
  if (dice.odds(0.25)) return field_radio(dice.real(0, 0.15));
  std::string toml = "\n[radio]\n";
  maybe(toml, dice, 0.2, "timestamps", "\"mac\"");
  if (dice.odds(0.5)) return toml;
  maybe(toml, dice, 0.2, "overhead_bytes", dice.pick({6, 17}));
  maybe(toml, dice, 0.4, "max_frame_bytes", dice.pick({80, 116, 127, 255, 512}));
  maybe(toml, dice, 0.3, "bit_rate", dice.pick({250'000, 2'000'000, 6'800'000}));
  maybe(toml, dice, 0.2, "fixed_delay_us", dice.pick({0, 20, 1000}));
  maybe(toml, dice, 0.3, "bias_us", dice.real(0, 20));
  maybe(toml, dice, 0.2, "outward_bias_us", dice.real(0, 30));
  maybe(toml, dice, 0.3, "jitter_us", dice.real(0, 10));
  maybe(toml, dice, 0.3, "bad_link_share", dice.real(0, 0.2));
  maybe(toml, dice, 0.4, "loss", dice.real(0, 0.2));
  maybe(toml, dice, 0.3, "loss_burst", dice.real(1, 4));
  maybe(toml, dice, 0.4, "background_load", dice.real(0, 0.5));
  return toml;
}

/// `air` draws the channels.
std::string draw_hardware(Dice& dice, Dice& air, bool beyond, bool one_channel) {
  // With the longer range, a vehicle can hear two devices that share no fixed neighbour.
  const int hops = dice.pick({2, 3, 3, 4, 4, 4, 5});
  const int range_m = hops * kSpacing + dice.pick({5, kSpacing - 1});
  std::string toml = fmt::format("\n[mine]\nrange_m = {}\n", range_m);
  maybe(toml, dice, 0.3, "vehicles", dice.whole(1, 3));
  maybe(toml, dice, 0.3, "start_within_s", dice.whole(1, 40));
  toml += "\n[oscillator]\n";
  maybe(toml, dice, 0.2, "offset_ppm", dice.pick({20, 100}));
  maybe(toml, dice, 0.3, "batch_bias_ppm", dice.real(-15, 15));
  maybe(toml, dice, 0.2, "wander_ppb_s", dice.pick({2, 30}));
  maybe(toml, dice, beyond ? 0 : 0.3, "shock_ppm", dice.pick({0.0, 0.5, 5.0}));
  maybe(toml, dice, 0.2, "tick_ns", dice.pick({1.0, 15.65, 1000.0}));
  maybe(toml, dice, 0.4, "calendar_tick_ms", 1000);
  maybe(toml, dice, 0.3, "calendar", dice.pick({"\"saved\"", "\"none\""}));
  const std::string radio = draw_radio(dice);
  const bool batteries = dice.odds(0.3);
  if (air.odds(0.25) && !one_channel) {
    toml += air.odds(0.7) ? field_radio(air.real(0, 0.15)) : radio;
    toml += draw_channels(air, range_m);
    if (batteries || air.odds(0.6)) toml += fmt::format("\n[power]\nwork_takes_time = {}\n", air.odds(0.8));
  } else {
    toml += radio + (batteries ? "\n[power]\n" : "");
  }
  if (dice.odds(0.2)) toml += "\n[gateways]\nwhere = [\"portal\", \"t0@150\"]\n";
  toml += "\n[roster]\n";
  maybe(toml, dice, beyond ? 0 : 0.1, "tolerated_faults", 0);
  toml += "\n[disk]\n";
  maybe(toml, dice, 0.2, "sync_ms", dice.pick({0.1, 20.0, 100.0}));
  toml += fmt::format("\n[load]\nstamps_per_s = {}\n", dice.pick({0.2, 1.0, 3.0}));
  if (dice.odds(0.5)) {
    toml += fmt::format("\n[anchor]\ndevices = {}\n", dice.pick({2, 3, 3, 3, 4}));
    maybe(toml, dice, 0.5, "where", fmt::format("\"t0@{}\"", dice.whole(0, 6) * kSpacing));
  }
  return toml;
}

std::string draw_installed_hardware(Dice& dice) {
  std::string toml = fmt::format("\n[mine]\nrange_m = {}\n", dice.pick({2, 3, 4, 6, 12}) * kSpacing + 5);
  maybe(toml, dice, 0.5, "start_within_s", dice.whole(1, 40));
  toml +=
      "\n[oscillator]\noffset_ppm = 200\nshock_ppm = 5\nwander_ppb_s = 100\ntick_ns = 1000\n"
      "calendar_tick_ms = 1000\n";
  maybe(toml, dice, 0.7, "calendar", "\"none\"");
  toml += "\n[radio]\nbit_rate = 100000000\nmax_frame_bytes = 1200\nfixed_delay_us = 0\nbad_link_share = 0\n";
  toml += fmt::format("bias_us = {}\n", dice.real(5, 30));
  toml += fmt::format("jitter_us = {}\n", dice.real(1, 10));
  toml += fmt::format("loss = {}\n", dice.pick({0.0, 0.0, 0.02}));
  if (dice.odds(0.5)) toml += "\n[gateways]\nwhere = [\"portal\"]\n";
  toml += fmt::format("\n[disk]\nsync_ms = {}\n", dice.pick({2, 20, 100}));
  toml += "\n[load]\nstamps_per_s = 1\n";
  if (dice.odds(0.5)) toml += fmt::format("\n[anchor]\ndevices = {}\n", dice.pick({2, 3}));
  return toml;
}

std::string draw_working_hardware(Dice& dice) {
  std::string toml = "\n[mine]\n";
  maybe(toml, dice, 0.4, "vehicles", dice.whole(1, 10));
  if (dice.odds(0.3)) {
    toml += field_radio(dice.real(0, 0.1));
    toml += "channels = 16\nswitch_us = 192\ndetect_us = 160\n\n[power]\n";
  }
  toml += fmt::format("\n[roster]\nsurveyed = {}\n", dice.pick({0.0, 0.0, 0.6, 1.0}));
  toml += fmt::format("\n[load]\nstamps_per_s = {}\n", dice.pick({0.5, 1.0, 3.0}));
  const std::array places{"'portal'", "'t0@180'", "'heading@90'", "'t0@90'"};
  if (const int gateways = dice.whole(0, 4); gateways > 0)
    toml += fmt::format("\n[gateways]\nwhere = [{}]\n",
                        fmt::join(places.begin(), places.begin() + gateways, ", "));
  return dice.odds(0.5) ? toml + "\n[anchor]\n" : toml;
}

/// 200 us on the default radio and crystals, and more by as much as they are worse.
Nanos allowance_for(const Scenario& scenario) {
  const RadioSettings& radio = scenario.radio;
  const double hops = scenario.layout.fixed_devices() * scenario.layout.spacing_m() / scenario.mine.range_m;
  const double noise_us =
      std::max(0.0, radio.jitter_us - 1) + std::max(0.0, scenario.oscillator.tick_ns / 500 - 1);
  const double crystal =
      std::max({1.0, scenario.oscillator.shock_ppm / 2, scenario.oscillator.wander_ppb_s / 20});
  const bool rough = radio.max_frame_bytes < 512 || radio.loss > 0.1 || radio.background_load > 0.25 ||
                     radio.faded_share > 0;
  return static_cast<Nanos>((200 * crystal * (rough ? 3 : 1) + 2 * hops * noise_us) * 1e3);
}

}  // namespace

void Trial::add_new_era(double after_s, double signer_off_s) {
  calm_from_s = std::ceil(calm_from_s) + after_s;
  settings += fmt::format("\n[[event]]\nat_s = {}\ndo = \"new_era\"\ndevices = [0]\n", calm_from_s);
  if (signer_off_s != 0) settings += fmt::format("signer_off_s = {}\n", signer_off_s);
}

std::string Trial::toml(double calm_s, std::string_view layout_file) const {
  const double end_s = std::ceil(calm_from_s + calm_s);
  return fmt::format("duration_s = {}\nsettle_s = {}\nlayout = \"{}\"\n{}", end_s, end_s - kVerdictSeconds,
                     layout_file, settings);
}

Trial saved_trial(const Scenario& scenario, double calm_s) {
  const std::string& toml = scenario.source.toml;
  return {.settings = toml.substr(toml.find("\nseed = ") + 1),
          .layout_csv = scenario.source.layout_csv,
          .calm_from_s = static_cast<double>(scenario.duration) / 1e9 - calm_s,
          .allowance = allowance_for(scenario)};
}

Trial draw_trial(std::uint64_t seed, bool beyond, bool one_channel) {
  Dice dice(seed);
  Dice air(~seed);
  Trial trial;
  trial.layout_csv = draw_layout(dice, dice.odds(0.05) ? dice.whole(25, 80) : dice.whole(8, 24));
  trial.settings =
      fmt::format("seed = {}\nsample_s = 1\n{}", seed, draw_hardware(dice, air, beyond, one_channel));
  if (beyond) trial.excess = dice.pick({Excess::two_liars, Excess::hard_shock});
  const Scenario scenario = parse_scenario(trial.settings, trial.layout_csv);
  trial.allowance = allowance_for(scenario);
  add_faults(trial, scenario, dice);
  return trial;
}

Trial draw_installed_trial(std::uint64_t seed) {
  Dice dice(seed);
  Trial trial;
  trial.layout_csv = draw_layout(dice, dice.whole(7, 16));
  trial.settings = fmt::format("seed = {}\nsample_s = 1\n{}", seed, draw_installed_hardware(dice));
  const Scenario scenario = parse_scenario(trial.settings, trial.layout_csv);
  trial.allowance = allowance_for(scenario);
  add_faults_of_hosts(trial, scenario, dice);
  return trial;
}

Trial draw_accident_trial(std::uint64_t seed) {
  Dice dice(seed);
  Trial trial;
  trial.layout_csv = draw_layout(dice, dice.whole(24, 44));
  const int mouth_m = dice.whole(0, 6) * kSpacing;
  trial.layout_csv += fmt::format("heading,t0@{},,{}\n", mouth_m, dice.whole(3, 20) * kSpacing);
  trial.settings = fmt::format("seed = {}\nsample_s = 1\n{}", seed, draw_working_hardware(dice));
  const Scenario scenario = parse_scenario(trial.settings, trial.layout_csv);
  trial.allowance = allowance_for(scenario);
  add_accident(trial, scenario, dice);
  return trial;
}

}  // namespace meshtime::lab
