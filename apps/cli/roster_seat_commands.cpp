// `meshtime roster reseat`, `new-era`, `revoke` and `retire`: the commands that must know which voters are
// alive.
#include <fmt/core.h>

#include <thread>

#include "common/base/error.h"
#include "device/evidence/part.h"
#include "device/roster/rules.h"
#include "host/os/files.h"
#include "host/os/host_clock.h"
#include "key_dates.h"
#include "newest_roster.h"
#include "output.h"
#include "roster_commands.h"
#include "verify/verify.h"

namespace meshtime::cli {
namespace {

constexpr Nanos kCensusLasts = 300 * kSecond;
/// With nobody to ask, a device whose old key was retired this lately may have been silenced by it.
constexpr Nanos kRetirementInDoubt = 86'400 * kSecond;

/// True if the record rests on the votes of a quorum of the present voters, who will never again vote in an
/// earlier seating.
bool proves_seating(ByteView bytes, const Roster& roster) {
  Verifier verifier(roster.at_version(roster.version()));
  const VerifiedRecord record = verifier.verify(bytes);
  const std::vector<PartPtr> parts = verifier.open_parts(record.entry, record.index);
  return std::any_of(parts.begin(), parts.end(),
                     [&](const PartPtr& part) { return mine_wide_seating(*part) == roster.seating(); });
}

/// The authority's folder, with the running device if there is one.
class Seating {
 public:
  explicit Seating(const Arguments& arguments, bool revokes = false)
      : mine(arguments.text("--mine")),
        arguments_(arguments),
        device_(RunningDevice::find(arguments.device(), mine.roster())) {
    (void)mine.authority({});  // A draft has no seats to change.
    if (!device_) return;
    device_->require_follower_of(mine.roster());
    require_none_ahead(mine.roster(), arguments.device(),
                       revokes ? named_devices(arguments, "DEVICE", mine.roster()) : std::vector<DeviceId>());
  }

  [[nodiscard]] bool is_told() const { return arguments_.has("--alive"); }
  [[nodiscard]] bool can_count() const { return device_ || is_told(); }

  /// The devices that could vote with a key that is live in `roster`: by the operator's word, or by a fresh
  /// census.
  std::vector<DeviceId> alive(const Roster& roster) {
    if (is_told()) return named_devices(arguments_, "--alive", mine.roster());
    if (!counted_ || host_now() - *counted_ >= kCensusLasts) {
      RunningDevice& asked = device();
      tell("Asking the mine which devices are alive. On a slow radio this takes a minute or two.");
      census_ = asked.census(mine, calendar_now());
      counted_ = host_now();
    }
    std::vector<DeviceId> devices;
    for (const Bytes& answer : census_.answers) {
      if (const auto device = census_answerer(answer, census_.number, roster)) devices.push_back(*device);
    }
    return devices;
  }

  /// Now, by this computer's clock or --date, and by the device. Throws if the first is plainly wrong.
  Moment checked_now() {
    const Moment now{.answer = device_ ? device_->now() : Answer{}, .stated = stated_now()};
    const bool too_early = now.stated + kClockTolerance < mine.roster().sealed();
    if (!too_early && std::abs(now.corrected() - now.stated) <= kClockTolerance) return now;
    throw BadInput(fmt::format("it cannot be {} now, {}: set this computer's clock, or give the right --date",
                               zone().format(now.stated.ns),
                               too_early ? "before the roster was sealed" : "by the mine's anchor"));
  }

  /// The roster after a revocation that is signed now. It reaches back to `since`, or to the start of the
  /// command. Does not save the result.
  RosterPtr with_revocation(std::span<const DeviceId> devices, std::optional<TrueTime> since) {
    const Moment now = checked_now();
    const Nanos waited = host_now() - began_;
    TrueTime effective = since.value_or(now.date() - waited);
    if (now.answer.true_interval) effective = std::min(effective, now.date());
    const OtherDates other{calendar_now(), now.answer.era.number,
                           since ? now.mesh_time_at(*since) : now.mesh_time_before(waited),
                           now.mesh_time_before(0)};
    const TrueTime date = std::max(now.date(), effective);
    if (device_ && device_->reads_other_dates())
      return mine.authority(date, effective).revoke(mine.roster(), devices, other);
    // A seal that this computer has just made, by a clock that is fast, must not seem the later.
    return mine.authority(std::max(date, now.stated), effective).revoke(mine.roster(), devices);
  }

  /// Gives the roster to the running device. False if there is none.
  bool install() { return device_ && device_->offer(mine.roster()) >= mine.roster().version(); }

  /// Stamps until a record shows that the present voters have voted.
  void await_votes() {
    const HostTime deadline = host_now() + arguments_.seconds("--timeout-s");
    for (;; std::this_thread::sleep_for(std::chrono::seconds(3))) {
      const Bytes record = device().stamp(mine.roster().head());
      if (!record.empty() && proves_seating(record, mine.roster())) return;
      if (host_now() > deadline) {
        throw NotProven(
            "the present voters have not voted yet. Nothing is lost: see `meshtime status`, and run "
            "this again");
      }
    }
  }

  /// Does not save the result.
  RosterPtr with_new_era(const Roster& roster) {
    const TrueTime checked = era_date(roster);
    const HostTime then = host_now();
    const std::vector<DeviceId> voters = draw_voters(roster, alive(roster));
    if (voters.empty())
      throw NotProven(
          "no fixed device in good standing is alive with a disk that works, so nobody could vote");
    return mine.authority(checked + (host_now() - then)).new_era(roster, voters);
  }

  void tell(const std::string& progress) const {
    if (!arguments_.json()) print_line(progress);
    (void)std::fflush(stdout);
  }

  Mine mine;

 private:
  [[nodiscard]] TrueTime stated_now() const {
    return arguments_.has("--date") ? stated_date(arguments_) + (host_now() - began_) : calendar_now();
  }

  /// The stated date, moved into what the mine can prove of true time.
  TrueTime era_date(const Roster& roster) {
    const TrueTime stated = stated_date(arguments_);
    const TrueTime date = std::max(roster.sealed(), device_ ? device_->correct(stated) : stated);
    if (std::abs(date - stated) < 60 * kSecond) return date;
    const std::string problem =
        fmt::format("it cannot be {} now: by {} it is {} {}", zone().format(stated.ns),
                    date == roster.sealed() ? "the roster" : "the mine's anchor",
                    date > stated ? "at least" : "at most", zone().format(date.ns));
    if (arguments_.has("--date")) throw BadInput("--date is wrong, as " + problem);
    warn("this computer's clock is wrong, as " + problem + ". The era takes that date");
    return date;
  }

  RunningDevice& device() {
    if (device_) return *device_;
    throw BadInput(fmt::format(
        "no daemon of this mine runs in {}. Name a running device's folder with --device; or, away from "
        "the mine, name each live device with --alive, and give `reseat` a --proof",
        arguments_.device()));
  }

  const Arguments& arguments_;
  std::unique_ptr<RunningDevice> device_;
  HostTime began_ = host_now();
  CensusReport census_;
  std::optional<HostTime> counted_;
};

std::string describe_era(const Roster& roster) {
  return fmt::format("Era {} begins at {}, with {} voters. Each device restarts when it hears of it.",
                     roster.era().number, zone().format(roster.era().date.ns), roster.voters().size());
}

/// The next step towards a fair draw among the living. Throws if too few voters are left to take one.
std::optional<std::vector<DeviceId>> next_step(Seating& seating) {
  const Roster& roster = seating.mine.roster();
  const std::size_t live = live_voters(roster, seating.alive(roster));
  if (live >= roster.quorum()) return next_voters(roster, seating.alive(roster));
  throw NotProven(
      fmt::format("only {} of the {} voters can be counted on, and seats change only by a quorum of {}. "
                  "If the others are gone for good, run `meshtime roster new-era`",
                  live, roster.voters().size(), roster.quorum()));
}

int run_reseat(const Arguments& arguments) {
  Seating seating(arguments);
  Mine& mine = seating.mine;
  const bool one_step = arguments.has("--proof");
  bool installed = seating.install();
  int steps = 0;
  std::optional<std::vector<DeviceId>> voters = next_step(seating);
  for (; voters && !(one_step && steps > 0); voters = next_step(seating)) {
    if (!one_step) {
      seating.await_votes();
    } else if (!proves_seating(map_file(arguments.text("--proof"), kMaxRecordBytes).bytes, mine.roster())) {
      throw NotProven(
          "that record does not rest on the votes of the present voters: install the roster, wait a "
          "minute, and stamp again");
    }
    mine.commit(mine.authority(calendar_now()).reseat(mine.roster(), *voters));
    installed = seating.install();
    seating.tell(fmt::format("Changed seat {}; there are {} voters.", ++steps, voters->size()));
  }
  if (!voters) mine.note_seats_fair();
  return report_change(
      arguments, mine,
      voters ? "More seats must change." : "The voters are a fair sample of the live devices.",
      steps > 0 ? mine.roster().voters() : std::span<const DeviceId>(), installed);
}

int run_new_era(const Arguments& arguments) {
  Seating seating(arguments);
  Mine& mine = seating.mine;
  seating.install();
  mine.commit(seating.with_new_era(mine.roster()));
  mine.note_seats_fair();
  return report_change(arguments, mine, describe_era(mine.roster()), mine.roster().voters(),
                       seating.install());
}

/// The voters that can be counted on when nobody can be asked.
std::vector<DeviceId> presumed_alive(const Roster& roster) {
  std::vector<DeviceId> voters(roster.voters().begin(), roster.voters().end());
  std::erase_if(voters, [&](DeviceId voter) {
    return std::ranges::any_of(roster.keys(voter), [](const KeyTerm& term) {
      return term.ended && calendar_now() - *term.ended < kRetirementInDoubt;
    });
  });
  return voters;
}

/// Refuses a change to `devices` that takes away a quorum that the mine has, with the `remedy`. Warns of one
/// that it lacks or may lack.
void guard_quorum(Seating& seating, const Roster& next, std::span<const DeviceId> devices,
                  std::string_view remedy) {
  const Roster& roster = seating.mine.roster();
  if (live_voters(roster, devices) == 0) return;
  const bool counted = seating.can_count();
  const std::size_t left = live_voters(next, counted ? seating.alive(next) : presumed_alive(next));
  if (left >= next.quorum() && !counted) {
    warn(
        fmt::format("that leaves {} voters to count on, and a quorum is {}. No running device could say how "
                    "many are alive: "
                    "check `meshtime status` before you install it",
                    left, next.quorum()));
  }
  if (left >= next.quorum()) return;
  // A census shows only who is in reach. The rest may be keeping time beyond a cut.
  const std::size_t at_most =
      live_voters(roster, seating.is_told() ? seating.alive(roster) : all_devices(roster));
  if (at_most < roster.quorum()) return warn("the mine has no quorum already: run `meshtime roster new-era`");
  if (const std::size_t found = counted ? live_voters(roster, seating.alive(roster)) : at_most;
      found < roster.quorum()) {
    if (at_most - found < roster.quorum() && live_voters(next, all_devices(next)) >= next.quorum())
      return warn(
          "too few voters answer for a quorum: if the rest are gone for good, run `meshtime roster new-era`");
    throw BadInput(
        fmt::format("only {} voters answer here, and a quorum is {}, so that may take away a quorum that the "
                    "rest of the mine "
                    "still has. Use a --device that is in touch with it, or name the live devices with "
                    "--alive; if the quorum is "
                    "gone for good, start a new era",
                    found, roster.quorum()));
  }
  throw BadInput(fmt::format(
      "that would leave {} voters to count on, and a quorum is {}. {}{}", left, next.quorum(), remedy,
      counted ? "" : ". To have the live ones counted, give a running --device, or name them with --alive"));
}

int run_retire(const Arguments& arguments) {
  Seating seating(arguments);
  Mine& mine = seating.mine;
  const std::vector<DeviceId> devices = named_devices(arguments, "DEVICE", mine.roster());
  // A census can take minutes, so the update that is kept is signed after it.
  const auto retired = [&] {
    return mine.authority(seating.checked_now().date()).retire(mine.roster(), devices);
  };
  guard_quorum(seating, *retired(), devices,
               "A voter counts once it is heard to use its new key, five minutes after the rotation reaches "
               "it: wait, or retire fewer");
  mine.commit(retired());
  return report_change(arguments, mine,
                       fmt::format("Retired the old key of {}.", describe_devices(mine.roster(), devices)),
                       devices);
}

int run_revoke(const Arguments& arguments) {
  Seating seating(arguments, true);
  Mine& mine = seating.mine;
  const std::vector<DeviceId> devices = named_devices(arguments, "DEVICE", mine.roster());
  const std::optional<TrueTime> since = past_time(arguments, "--effective");
  if (const Moment now = seating.checked_now();
      since && !now.answer.true_interval && now.date() - now.stated > kSecond) {
    warn(fmt::format(
        "the mine's clock is {} s ahead of this computer's, and --effective is read on the mine's",
        (now.date() - now.stated) / kSecond));
  }
  RosterPtr next = seating.with_revocation(devices, since);
  const bool new_era = arguments.has("--new-era");
  if (new_era) {
    next = seating.with_new_era(*next);
  } else {
    guard_quorum(seating, *next, devices, "Revoke fewer and reseat in between, or add --new-era");
    next = seating.with_revocation(devices, since);
  }
  const TrueTime effective = next->keys(devices.front()).front().ended.value_or(TrueTime{});
  const std::string what =
      fmt::format("Revoked {} from {}.{}", describe_devices(*next, devices), zone().format(effective.ns),
                  new_era ? fmt::format("\n{}", describe_era(*next)) : "");
  mine.commit(std::move(next));
  if (new_era) mine.note_seats_fair();
  return report_change(arguments, mine, what, devices, new_era && seating.install());
}

}  // namespace

void add_roster_seat_commands(Commands& commands) {
  commands.push_back({"roster retire",
                      "End a rotation: stop accepting the old key",
                      {mine_parameter(),
                       {"DEVICE", Parameter::one_or_more, "A device's name, number or public key"},
                       date_parameter(),
                       alive_parameter()},
                      run_retire});
  commands.push_back(
      {"roster revoke",
       "Shut a lost or stolen device out for good",
       {mine_parameter(),
        {"DEVICE", Parameter::one_or_more, "A device's name, number or public key"},
        {"--effective", Parameter::optional, "When it was last in safe hands (default: now)"},
        {"--new-era", Parameter::flag, "Also start a new era, if too few voters would be left"},
        date_parameter(),
        alive_parameter()},
       run_revoke});
  commands.push_back(
      {"roster reseat",
       "Move the voters' seats to a fair sample of the devices that are alive",
       {mine_parameter(),
        {"--proof", Parameter::optional, "Move only one seat, on the strength of this fresh record"},
        {"--timeout-s", Parameter::optional, "How long to wait for the votes after each step", "600"},
        alive_parameter()},
       run_reseat});
  commands.push_back({"roster new-era",
                      "Start mine-wide time afresh, after the quorum is lost or on too early a date",
                      {mine_parameter(), date_parameter(), alive_parameter()},
                      run_new_era});
}

}  // namespace meshtime::cli
