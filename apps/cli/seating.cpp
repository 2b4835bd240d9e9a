#include "seating.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/roster/rules.h"
#include "era_check.h"
#include "host/provision/unite.h"
#include "newest_roster.h"
#include "output.h"

namespace meshtime::cli {
namespace {

constexpr Nanos kCensusLasts = 300 * kSecond;
/// With nobody to ask, a device whose old key was retired this lately may have been silenced by it.
constexpr Nanos kRetirementInDoubt = 86'400 * kSecond;
/// A clock that is further out than this is not corrected, but refused.
constexpr Nanos kClockTolerance = 600 * kSecond;
constexpr Nanos kHarmlessError = 60 * kSecond;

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

bool was_rotated_while_seated(const Roster& roster, DeviceId voter) {
  std::uint32_t version = roster.version();
  while (version > 1 && roster.at_version(version - 1)->seating() == roster.seating()) --version;
  return roster.at_version(version)->keys(voter).front().key != roster.keys(voter).front().key;
}

std::vector<DeviceId> seated_among(const Roster& roster, std::vector<DeviceId> devices) {
  std::erase_if(devices, [&](DeviceId device) { return !is_voter(roster, device); });
  return devices;
}

std::vector<DeviceId> answerers(const CensusReport& census, const Roster& roster) {
  std::vector<DeviceId> devices;
  for (const Bytes& answer : census.answers) {
    if (const auto device = census_answerer(answer, census.number, roster)) devices.push_back(*device);
  }
  return devices;
}

}  // namespace

Seating::Seating(const Arguments& arguments, Mine open)
    : mine(std::move(open)),
      arguments_(arguments),
      device_(RunningDevice::find(arguments.device(), mine.roster())) {}

Seating::Seating(const Arguments& arguments, Purpose purpose)
    : Seating(arguments, Mine(arguments.text("--mine"))) {
  (void)mine.authority({});  // A draft has no seats to change.
  if (!device_ || purpose == Purpose::merge) return;
  device_->require_follower_of(mine.roster());
  require_none_ahead(mine.roster(), arguments.device(),
                     purpose == Purpose::revoke ? named_devices_even_if_ended(arguments, mine.roster())
                                                : std::vector<DeviceId>());
}

std::vector<DeviceId> Seating::alive(const Roster& roster) {
  if (is_told()) return named_devices(arguments_, "--alive", mine.roster());
  if (!counted_ || host_now() - *counted_ >= kCensusLasts ||
      (among_ == RunningDevice::Among::its_group && device_->group() != group_))
    take_census(among_);
  return answerers(census_, roster);
}

void Seating::take_census(RunningDevice::Among among) {
  RunningDevice& asked = device();
  tell("Asking the mine which devices are alive. On a slow radio this takes a minute or two.");
  census_ = asked.census(mine, calendar_now(), among);
  counted_ = host_now();
  among_ = among;
  group_ = asked.group();
}

bool Seating::install() {
  return device_ && device_->offer(mine.roster(), era_signed_) >= mine.roster().version();
}

void Seating::install_up_to_era_ahead() {
  if (!device_) return;
  const Roster& roster = mine.roster();
  const auto ahead = find_era_ahead(roster, arguments_.device(), device_.get());
  device_->offer(*roster.at_version(ahead ? ahead->version - 1 : roster.version()));
}

// The new era would cross to them by any link, and its voters' time would not.
void Seating::require_no_quorum_outside(const Roster& roster) {
  if (is_told() || among_ == RunningDevice::Among::all || !group_) return;
  const std::size_t inside = live_voters(roster, answerers(census_, roster));
  const std::size_t own = answerers(census_, roster).size();
  if (live_voters(roster, all_devices(roster)) < inside + roster.quorum() &&
      all_devices(roster).size() <= 2 * own)
    return;
  tell("Asking again, beyond this device's group.");
  const CensusReport all = device_->census(mine, calendar_now(), RunningDevice::Among::all);
  const std::size_t reached = live_voters(roster, answerers(all, roster));
  if (reached < inside + roster.quorum()) {
    const std::size_t others = std::max(answerers(all, roster).size(), own) - own;
    if (others <= own) return;
    const std::string what = fmt::format(
        "{} devices answer from outside this device's group of {}, and an era begun here gives them no time",
        others, own);
    if (others <= 2 * own) return warn(what);
    throw NotProven("nothing is signed, as " + what +
                    ". Use a --device among them, or name the new voters with --alive");
  }
  throw NotProven(fmt::format(
      "nothing is signed, as {} voters answer from outside this device's group, and a quorum is {}. An era "
      "begun here would take their time away. Use a --device among them, or name the new voters with --alive",
      reached - inside, roster.quorum()));
}

void Seating::require_one_history() {
  if (!device_ || !device_->rival()) return;
  throw NotProven(
      "some devices hold another branch of the roster, and could never vote under this one: first run "
      "`meshtime roster merge`");
}

TrueTime Seating::checked_now() {
  const TrueTime stated =
      arguments_.has("--date") ? stated_date(arguments_) + (host_now() - began_) : calendar_now();
  const TrueTime corrected = device_ ? device_->correct(stated) : stated;
  const bool too_early = stated + kClockTolerance < mine.roster().sealed();
  if (!too_early && std::abs(corrected - stated) <= kClockTolerance) return corrected;
  throw BadInput(fmt::format("it cannot be {} now, {}: set this computer's clock, or give the right --date",
                             zone().format(stated.ns),
                             too_early ? "before the roster was sealed" : "by the mine's anchor"));
}

RosterPtr Seating::with_new_era(const Roster& roster, const Roster* branch) {
  const TrueTime checked = era_date(roster);
  const HostTime then = host_now();
  // Devices of different eras are in different groups, which the merge unites.
  const bool unites_eras = branch != nullptr && branch->era().id() != roster.era().id();
  const auto among = unites_eras ? RunningDevice::Among::all : RunningDevice::Among::its_group;
  if (std::exchange(among_, among) != among) counted_.reset();
  const std::vector<DeviceId> voters = draw_voters(roster, alive(roster));
  if (branch == nullptr && !is_told()) require_one_history();
  if (voters.empty())
    throw NotProven("no fixed device in good standing is alive with a disk that works, so nobody could vote");
  require_no_quorum_outside(roster);
  const TrueTime date = checked + (host_now() - then);
  const auto aside = branch != nullptr ? std::nullopt : era_to_set_aside(roster, date);
  RosterPtr next = aside               ? with_era_set_aside(roster, *aside, date, voters)
                   : branch != nullptr ? mine.authority(date).merge(roster, *branch, voters)
                                       : mine.authority(date).new_era(roster, voters);
  era_signed_ = next->version();
  return next;
}

std::optional<std::uint32_t> Seating::era_to_set_aside(const Roster& roster, TrueTime date) {
  if (device_) {
    const auto ahead = find_era_ahead(roster, arguments_.device(), device_.get());
    return ahead ? std::optional(ahead->version) : std::nullopt;
  }
  for (const std::uint32_t version : versions_that_begin_eras(roster)) {
    if (roster.at_version(version)->era().date - date >= RunningDevice::kLeap) return version;
  }
  return std::nullopt;
}

// The history parts just before that era, signs the later changes again, and merges the rest as a branch.
// To drop it instead would fork the mine, if any device has taken it after all.
RosterPtr Seating::with_era_set_aside(const Roster& roster, std::uint32_t version, TrueTime date,
                                      std::span<const DeviceId> voters) const {
  // An era that a merge began goes with the updates that carry the merged branch.
  std::uint32_t last_kept = version - 1;
  for (; last_kept > roster_format::kFirstVersion; --last_kept) {
    if (Reader in(roster.section(last_kept));
        roster_format::read_update(in).value.change != roster_format::Change::carry)
      break;
  }
  const RosterPtr before = roster.at_version(last_kept);
  const std::string era = fmt::format("era {}, which is dated {},", roster.at_version(version)->era().number,
                                      zone().format(roster.at_version(version)->era().date.ns));
  if (before->signer() != roster.signer()) {
    warn(era +
         " stays in the roster, as the key that was replaced signed it. If it was never installed, "
         "`recover` again from a device's roster");
    return mine.authority(date).new_era(roster, voters);
  }
  warn(era + " is set aside, so that no device begins it");
  const United united = unite(
      [&](std::optional<TrueTime> effective) {
        return mine.authority(date, std::min(effective.value_or(date), date));
      },
      before, roster.at_version(roster.version()));
  return mine.authority(date).merge(*united.roster, roster, voters);
}

void Seating::tell(const std::string& progress) const {
  if (!arguments_.json()) print_line(progress);
  (void)std::fflush(stdout);
}

void Seating::require_no_leap(TrueTime date) {
  const auto lead = device_ ? device_->lead_of(date) : std::nullopt;
  if (!lead || device_->now().true_interval) return;
  throw BadInput(
      fmt::format("nothing is signed, as this computer's clock says {}, which is {} s ahead of the devices' "
                  "own, and no feed "
                  "shows which is right. An era that is dated too late can never be taken back. Set this "
                  "clock, or if it is "
                  "right, repeat its time with --date",
                  zone().format(date.ns), *lead / kSecond));
}

/// The stated date, moved into what the mine can prove of true time.
TrueTime Seating::era_date(const Roster& roster) {
  const TrueTime stated = stated_date(arguments_);
  const TrueTime date = std::max(roster.sealed(), device_ ? device_->correct(stated) : stated);
  if (!arguments_.has("--date")) require_no_leap(date);
  if (std::abs(date - stated) < kHarmlessError) return date;
  const std::string problem = fmt::format("it cannot be {} now: by {} it is {} {}", zone().format(stated.ns),
                                          date == roster.sealed() ? "the roster" : "the mine's anchor",
                                          date > stated ? "at least" : "at most", zone().format(date.ns));
  if (arguments_.has("--date")) throw BadInput("--date is wrong, as " + problem);
  warn("this computer's clock is wrong, as " + problem + ". The era takes that date");
  return date;
}

RunningDevice& Seating::device() {
  if (device_) return *device_;
  throw BadInput(fmt::format(
      "no daemon of this mine runs in {}. Name a running device's folder with --device; or, away from "
      "the mine, name each live device with --alive, and give `reseat` a --proof",
      arguments_.device()));
}

std::string describe_era(const Roster& roster) {
  return fmt::format("Era {} begins at {}, with {} voters. Each device restarts soon after it hears of it.",
                     roster.era().number, zone().format(roster.era().date.ns), roster.voters().size());
}

void guard_quorum(Seating& seating, const Roster& next, std::span<const DeviceId> devices,
                  std::string_view remedy) {
  const Roster& roster = seating.mine.roster();
  if (live_voters(roster, devices) == 0) return;
  const bool counted = seating.can_count();
  // A parked voter still votes, but is about to be switched off.
  const std::size_t left =
      draw_voters(next, seated_among(next, counted ? seating.alive(next) : presumed_alive(next))).size();
  if (left >= next.quorum() && !counted) {
    warn(
        fmt::format("that leaves {} voters to count on, and a quorum is {}. No running device could say how "
                    "many are alive: "
                    "check `meshtime status` before you install it",
                    left, next.quorum()));
  }
  if (left >= next.quorum()) return;
  // To end only parked voters does no harm while a quorum still runs.
  if (counted && draw_voters(roster, seated_among(roster, {devices.begin(), devices.end()})).empty() &&
      live_voters(next, seating.alive(next)) >= next.quorum())
    return;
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

void guard_seat(const Arguments& arguments, const Mine& mine, DeviceId device, bool is_new_unit) {
  const Roster& roster = mine.roster();
  if (mine.is_draft() || !is_voter(roster, device)) return;
  const auto running = RunningDevice::find(arguments.device(), roster);
  if (!running) {
    // With nobody to ask, each unit that has left its seat counts as a faulty voter.
    const auto has_changed = [&](DeviceId voter) {
      return voter == device || was_rotated_while_seated(roster, voter);
    };
    if (!is_new_unit ||
        std::cmp_less_equal(std::ranges::count_if(roster.voters(), has_changed), roster.faulty_voters()))
      return;
    throw NotProven(
        "that device is a voter, and its old unit may still vote beyond a cut. Run this on a running "
        "--device, which can count the voters");
  }
  if (!is_new_unit && running->now().status == Status::synchronized) return;
  const CensusReport census = running->census(mine, calendar_now(), RunningDevice::Among::its_group);
  std::set<DeviceId> absent(roster.voters().begin(), roster.voters().end());
  for (const DeviceId voter : answerers(census, roster)) {
    if (voter != device) absent.erase(voter);
  }
  // So many may have been replaced with nobody to ask, and their old units are as silent as the rest.
  const auto replaced = static_cast<std::size_t>(std::ranges::count_if(roster.voters(), [&](DeviceId voter) {
    return !absent.contains(voter) && was_rotated_while_seated(roster, voter);
  }));
  const std::size_t elsewhere = absent.size() + std::min(replaced, roster.faulty_voters());
  if (elsewhere < roster.quorum()) return;
  throw NotProven(
      fmt::format("nothing is signed, as that voter, those that do not answer and units that were replaced "
                  "are {}, and a quorum is {}. They may be running "
                  "beyond a cut, and a new unit in that seat would give the mine two times. If they are gone "
                  "for good, first run "
                  "`meshtime roster new-era`",
                  elsewhere, roster.quorum()));
}

}  // namespace meshtime::cli
