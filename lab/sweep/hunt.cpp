#include "lab/sweep/hunt.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "common/base/error.h"
#include "lab/liar/liars.h"
#include "lab/sim/crew.h"
#include "lab/sim/simulation.h"
#include "lab/sweep/dice.h"

namespace meshtime::lab {
namespace {

constexpr int kVariants = 1'000;
constexpr int kSeeds = 1'000'000;

std::string events_of(const Scenario& scenario, const Plot& plot) {
  // A lie about a start is told from the start.
  const bool founds = plot.how == "found" || (plot.how == "squat" && plot.role != "member");
  const double from_s = founds && plot.role != "holder" ? 0 : check::in_seconds(scenario.settle);
  const DeviceNumber fixed = scenario.layout.fixed_devices();
  const auto issuer = static_cast<DeviceNumber>(1 + plot.seed % (fixed - 1));
  std::string who = fmt::format("role = '{}'\ncount = 1", plot.role);
  if (plot.role == "relay" || plot.role == "upkeep")
    who = fmt::format("most_relied_on = {}\ncount = 1", std::min<DeviceNumber>(16, fixed));
  if (from_s == 0 && plot.role != "voter") who = fmt::format("devices = [{}]", issuer);
  if (plot.role == "vehicle") who = fmt::format("devices = [{}]", fixed + plot.seed % scenario.mine.vehicles);
  if (plot.role == "league") who = "one_per_neighbourhood = true\ncount = 3";
  if (plot.role == "anchor" && scenario.anchor)
    who = fmt::format("devices = [{}]", scenario.anchor->fed[plot.seed % scenario.anchor->fed.size()]);
  if (plot.role == "holder")
    who = fmt::format("devices = [{}]", issuer - std::min<DeviceNumber>(issuer, 1 + plot.seed % 4));
  std::string text = fmt::format(
      "[[event]]\nat_s = {}\ndo = 'lie'\n{}\nhow = '{}'\nvariant = {}\noffset_us = {}\nramp_ppm = {}\n",
      from_s, who, plot.how, plot.variant, plot.offset_us, plot.ramp_ppm);
  // The others are upgraded, given new keys or shut out beside it.
  if (plot.role == "upkeep") {
    constexpr std::array kChores{"'stop'\nfor_s = 2\nrole = 'member'\ncount = 2",
                                 "'rotate'\nfor_s = 60\nrole = 'voter'",
                                 "'revoke'\nrole = 'member'\ncount = 1"};
    return text + fmt::format("[[event]]\nat_s = {}\ndo = {}\n", check::in_seconds(scenario.settle) + 5,
                              kChores.at(plot.seed % kChores.size()));
  }
  if (plot.role != "holder") return text;
  const double end_s = check::in_seconds(scenario.duration);
  return text + fmt::format(
                    "[[event]]\nat_s = {1}\ndo = 'burst'\ndevices = [{0}]\nstamps_each = 40\nwithin_s = {2}\n"
                    "[[event]]\nat_s = {3}\ndo = 'kill'\ndevices = [{0}]\n",
                    issuer, from_s, 0.8 * (end_s - from_s), end_s - 1);
}

double strain_of(const check::Round& round) {
  const Answer* low = nullptr;
  const Answer* high = nullptr;
  for (const check::Observation* seen : round.sound) {
    const Answer& answer = seen->answer;
    if (!answer.interval) continue;
    if (low == nullptr || answer.interval->latest < low->interval->latest) low = &answer;
    if (high == nullptr || answer.interval->earliest > high->interval->earliest) high = &answer;
  }
  if (low == nullptr) return 0;
  return check::in_micros(high->interval->middle() - low->interval->middle()) /
         std::max(1e-3, check::half_width_us(low->interval) + check::half_width_us(high->interval));
}

Harm try_plot(const Scenario& scenario, const Plot& plot) {
  const Scenario plotted =
      parse_scenario(scenario_text(scenario, plot), scenario.source.layout_csv, scenario.source.overrides);
  try {
    const SimResult run = simulate(plotted, {.cores = make_device, .liars = make_liar});
    return harm_of(check::Analysis(run.outcome));
  } catch (const std::exception& error) {
    return {fmt::format("threw: {}", error.what())};
  }
}

Plot draw_plot(std::string how, std::string role, Dice& dice) {
  Plot plot{std::move(how), std::move(role)};
  plot.seed = static_cast<std::uint64_t>(dice.whole(1, kSeeds));
  plot.variant = dice.whole(1, kVariants);
  plot.offset_us = dice.magnitude(5, 50'000);
  if (plot.how == "found") plot.offset_us = dice.magnitude(1e6, 1e13);
  plot.ramp_ppm = dice.odds(0.3) ? dice.magnitude(1, 100) : 0;
  return plot;
}

Plot vary(Plot plot, const std::vector<std::string>& roles, Dice& dice) {
  const Plot other = draw_plot(plot.how, roles[dice.random().next() % roles.size()], dice);
  if (dice.odds(0.15)) plot.role = other.role;
  if (dice.odds(0.3)) plot.seed = other.seed;
  if (dice.odds(0.3)) plot.variant = other.variant;
  if (dice.odds(0.2)) plot.ramp_ppm = other.ramp_ppm;
  plot.offset_us =
      dice.odds(0.2) ? other.offset_us
                     : std::clamp(std::round(plot.offset_us * std::exp2(dice.real(-1.5, 1.5))), -1e14, 1e14);
  return plot;
}

}  // namespace

std::vector<std::string> roles(const Scenario& scenario) {
  std::vector<std::string> all{"member", "voter", "relay", "holder", "upkeep"};
  if (scenario.mine.vehicles > 0) all.insert(all.end(), {"vehicle", "league"});
  if (scenario.anchor) all.emplace_back("anchor");
  return all;
}

std::string scenario_text(const Scenario& scenario, const Plot& plot) {
  toml::table table = toml::parse(scenario.source.toml);
  table.insert_or_assign("seed", static_cast<std::int64_t>(plot.seed));
  table.insert_or_assign("layout", "layout.csv");
  toml::array& events = *table.emplace<toml::array>("event").first->second.as_array();
  toml::table more = toml::parse(events_of(scenario, plot));
  for (toml::node& event : *more["event"].as_array()) events.push_back(std::move(*event.as_table()));
  std::ostringstream text;
  text << table << '\n';
  return text.str();
}

double Harm::score() const {
  constexpr double kWidest = 1e7;
  return (broken.empty() ? 0 : 1'000) + 100 * holdover_share + std::log2(std::fmin(half_width_us, kWidest)) +
         3 * std::abs(drag_ppm) + std::log2(1 + std::fmin(stamp_wait_ms, kWidest)) / 4 + 2 * strain +
         4 * current_ma;
}

Harm harm_of(const check::Analysis& analysis) {
  const auto figure = [&](const char* name) {
    const double value = analysis.figures.at(name);
    return std::isnan(value) ? 0 : value;
  };
  Harm harm{.holdover_share = figure("holdover_share"),
            .half_width_us = figure("half_width_answers_p99_us"),
            .drag_ppm = figure("drag_ppm"),
            .stamp_wait_ms = figure("stamp_wait_p50_ms"),
            .current_ma = analysis.figures.contains("current_max_ma")
                              ? (figure("current_p50_ma") + figure("current_max_ma")) / 2
                              : 0};
  for (const auto& [breach, tally] : analysis.violations.by_kind())
    harm.broken.append(harm.broken.empty() ? "" : " ").append(breach.name);
  for (const check::Round& round :
       analysis.index.rounds(analysis.index.settled_ns(), analysis.index.end_ns()))
    harm.strain = std::max(harm.strain, strain_of(round));
  return harm;
}

std::vector<Catch> hunt(const Scenario& scenario, const HuntOptions& options) {
  if (scenario.layout.fixed_devices() < 2 || scenario.duration < scenario.settle + 10 * kSecond)
    throw BadInput("a hunt needs two fixed devices, and 10 s between settle_s and duration_s to lie in");
  const std::vector<std::string> all_roles = roles(scenario);
  Dice dice(options.seed);
  Crew crew(options.threads);
  std::vector<Catch> worst(options.lies.size());
  for (std::size_t generation = 0; generation < options.generations; ++generation) {
    std::vector<Catch> tries;
    for (std::size_t lie = 0; lie < worst.size(); ++lie) {
      for (const std::string& role : all_roles)
        tries.push_back({generation == 0 ? draw_plot(options.lies[lie], role, dice)
                                         : vary(worst[lie].plot, all_roles, dice)});
    }
    crew.for_each(crew.size(), tries.size(),
                  [&](std::size_t i) { tries[i].harm = try_plot(scenario, tries[i].plot); });
    for (std::size_t i = 0; i < tries.size(); ++i) {
      Catch& kept = worst[i / all_roles.size()];
      if (kept.plot.how.empty() || tries[i].harm.score() > kept.harm.score()) kept = tries[i];
    }
  }
  std::ranges::stable_sort(worst, std::greater{}, [](const Catch& one) { return one.harm.score(); });
  return worst;
}

}  // namespace meshtime::lab
