// `meshtime roster init` and `seal`.
#include <fmt/format.h>

#include <cmath>

#include "common/base/error.h"
#include "output.h"
#include "roster_commands.h"

namespace meshtime::cli {
namespace {

/// Ordinary computers: an uncompensated crystal that warms with the load, and no certain delay on the wire.
constexpr Ratings kWired{.offset_ppb = 200 * kPpm,
                         .shock_ppb = 5 * kPpm,
                         .wander_ppb_s = 100,
                         .vehicle_wander_ppb_s = 500,
                         .tick_ns = 1'000,
                         .fixed_delay_ns = 0,
                         .bit_rate = 0,
                         .max_frame_bytes = 1'200};

/// The worst of ordinary battery hardware: a 32 kHz tuning fork far from 25 C, in a draught, and 802.15.4's
/// frames.
constexpr Ratings kRadio{.offset_ppb = 100 * kPpm,
                         .shock_ppb = 5 * kPpm,
                         .wander_ppb_s = 100,
                         .vehicle_wander_ppb_s = 500,
                         .tick_ns = 30'518,
                         .max_frame_bytes = 116};

struct RatingFlag {
  const char* name;
  std::int64_t Ratings::*rating;
  double scale;
  bool is_least;  ///< The rating is a lower limit on a delay, so it is rounded down.
  const char* help;
};

constexpr std::array<RatingFlag, 11> kRatingFlags{{
    {"--offset-ppm", &Ratings::offset_ppb, 1e3, false, "The most that any oscillator's rate is off"},
    {"--shock-ppm", &Ratings::shock_ppb, 1e3, false, "The largest sudden step of a rate"},
    {"--wander-ppb-s", &Ratings::wander_ppb_s, 1, false, "How fast a fixed device's rate may change"},
    {"--vehicle-wander-ppb-s", &Ratings::vehicle_wander_ppb_s, 1, false, "The same for a vehicle"},
    {"--tick-ns", &Ratings::tick_ns, 1, false, "The coarsest counter's resolution"},
    {"--fixed-delay-us", &Ratings::fixed_delay_ns, 1e3, true, "The least delay of an empty frame"},
    {"--bit-rate", &Ratings::bit_rate, 1, false, "The fastest that bits travel, or 0 if that is not known"},
    {"--max-frame-bytes", &Ratings::max_frame_bytes, 1, true, "The longest frame"},
    {"--channels", &Ratings::channels, 1, true, "How many channels every radio can use"},
    {"--switch-us", &Ratings::switch_ns, 1e3, false,
     "The time to change channel, or from hearing to sending"},
    {"--detect-us", &Ratings::detect_ns, 1e3, false, "The time to detect a frame's start"},
}};

Ratings preset_ratings(const Arguments& arguments) {
  const std::string& preset = arguments.text("--preset");
  if (preset == "wired") return kWired;
  if (preset != "radio") throw BadInput(fmt::format("--preset must be wired or radio, not '{}'", preset));
  // A guess that is slower than the real radio would make bounds wrong.
  if (!arguments.has("--bit-rate") || !arguments.has("--fixed-delay-us")) {
    throw BadInput("--preset radio needs --bit-rate and --fixed-delay-us, from the radio's data sheet");
  }
  if (!arguments.has("--tick-ns"))
    warn(
        "without --tick-ns the counters count as 32 kHz ones, which are too coarse for 200 us in a deep "
        "mine");
  return kRadio;
}

MineRules rules_from(const Arguments& arguments) {
  constexpr double kRepresentation = 1e-6;  // 0.07 * 1000 is a little over 70
  MineRules rules{.ratings = preset_ratings(arguments)};
  for (const RatingFlag& flag : kRatingFlags) {
    if (!arguments.has(flag.name)) continue;
    const double value = arguments.number(flag.name, 0, 1e12) * flag.scale;
    rules.ratings.*flag.rating = static_cast<std::int64_t>(
        flag.is_least ? std::floor(value + kRepresentation) : std::ceil(value - kRepresentation));
  }
  rules.ratings.timed_frames = arguments.has("--timed-frames");
  rules.tolerated_faults = static_cast<int>(arguments.integer("--tolerated-faults", 0, 1));
  rules.frames_per_ks = std::llround(arguments.number("--frames-per-s", 0.1, 20) * 1e3);
  rules.calendar = parse_calendar(arguments.text("--calendar"));
  rules.calendar_tick = calendar_tick_from(arguments, "--calendar-tick-ms");
  return rules;
}

int run_init(const Arguments& arguments) {
  const std::string spare = arguments.has("--spare")
                                ? arguments.text("--spare")
                                : (std::filesystem::path(arguments.text("--mine")) / kSpareKeyFile).string();
  const Mine mine = Mine::create(arguments.text("--mine"), rules_from(arguments), calendar_now(), spare);
  if (mine.roster().rules().calendar == CalendarKind::none && !arguments.json()) {
    warn(
        "the calendars are unrated, so after a power cut of the whole mine it cannot restart by itself "
        "unless a feed of true time is up. "
        "If every device has a clock that a battery keeps, run `meshtime roster calendar battery`. Otherwise "
        "the cure then is `meshtime roster new-era`");
  }
  return report_change(
      arguments, mine,
      fmt::format("Created the authority {}\n{}", to_hex(mine.roster().authority()), spare_advice(spare)));
}

/// Throws for a date that cannot be today's.
TrueTime sealing_date(const Arguments& arguments, const Roster& draft) {
  constexpr TrueTime kBeforeAnyMine{1'735'689'600 * kSecond};  // 2025
  constexpr Nanos kYear = 366LL * 86'400 * kSecond;
  const bool given = arguments.has("--date");
  const TrueTime date = stated_date(arguments);
  const std::string says =
      fmt::format("{} says {}", given ? "--date" : "this computer's clock", zone().format(date.ns));
  if (date < kBeforeAnyMine)
    throw BadInput(says + ", which is long past: set the clock, or give the time with --date");
  // A date that is too late can never be taken back, so it must agree with some other reading of a clock.
  const TrueTime other = given ? calendar_now() : draft.sealed();
  if (other >= kBeforeAnyMine && date - other > kYear) {
    throw BadInput(
        says + (given
                    ? ", over a year ahead of this computer's clock: correct one of them"
                    : ", over a year after the draft last changed: if that is right, repeat it with --date"));
  }
  return date;
}

int run_seal(const Arguments& arguments) {
  Mine mine(arguments.text("--mine"));
  mine.seal(sealing_date(arguments, mine.roster()), named_devices(arguments, "--alive", mine.roster()));
  if (arguments.has("--alive")) mine.note_seats_fair();
  const Roster& roster = mine.roster();
  if (roster.rules().tolerated_faults > 0 && roster.faulty_voters() == 0) {
    warn(
        "fewer than four fixed devices cannot outvote a liar: add more, or make the mine with "
        "--tolerated-faults 0");
  }
  return report_change(
      arguments, mine,
      fmt::format(
          "Sealed {} devices at {}. Check that date: no earlier time will ever be believed.\n"
          "Mine-wide time needs {} of the {} voters switched on. With fewer, run `meshtime roster new-era`.",
          roster.size(), zone().format(roster.sealed().ns), roster.quorum(), roster.voters().size()));
}

}  // namespace

void add_roster_founding_commands(Commands& commands) {
  std::vector<Parameter> init{
      mine_parameter(),
      {"--spare", Parameter::optional,
       "Write the spare key here, to be kept elsewhere (default: spare.key in the folder)"},
      {"--preset", Parameter::optional,
       "wired (Linux hosts on a network) or radio. Options below override it", "wired"},
      {"--tolerated-faults", Parameter::optional, "Liars in a neighbourhood: 1, or 0 for a thin mesh", "1"},
      {"--frames-per-s", Parameter::optional, "Each device's budget of time frames", "2"},
      {"--calendar", Parameter::optional,
       "In a power cut the worst calendar runs on (battery), stands still (saved) or is lost (none)", "none"},
      {"--calendar-tick-ms", Parameter::optional,
       "The coarsest calendar's resolution, plus the most that it steps, if that is known", "1000"}};
  for (const RatingFlag& flag : kRatingFlags) init.push_back({flag.name, Parameter::optional, flag.help});
  init.push_back(
      {"--timed-frames", Parameter::flag, "Every radio can send at a stated reading of its counter"});
  commands.push_back({"roster init", "Create a mine's authority, and fix its ratings", init, run_init});
  commands.push_back({"roster seal",
                      "Draw the voters and sign version 1",
                      {mine_parameter(),
                       date_parameter(),
                       {"--alive", Parameter::any_number,
                        "A device that will be switched on at once; repeat it for each (default: all)"}},
                      run_seal});
}

}  // namespace meshtime::cli
