// `meshtime roster merge`.
#include <fmt/format.h>

#include <thread>

#include "common/base/error.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "host/provision/list_changes.h"
#include "host/provision/unite.h"
#include "output.h"
#include "seating.h"

namespace meshtime::cli {
namespace {

/// A census has every device that meets another branch pass it on.
RosterPtr fetch_other_branch(Seating& seating, Nanos timeout) {
  RunningDevice& device = seating.device();
  if (RosterPtr held = device.roster(); !includes(seating.mine.roster(), *held)) return held;
  seating.install();
  seating.take_census(RunningDevice::Among::all);
  seating.tell("Waiting for the other branch to arrive by radio.");
  for (const HostTime deadline = host_now() + timeout;;
       std::this_thread::sleep_for(std::chrono::seconds(1))) {
    if (RosterPtr rival = device.rival()) return rival;
    if (host_now() < deadline) continue;
    throw NotProven(
        "no other branch has come, so nothing is signed. If there is one, mend the radio link to it, give a "
        "longer --timeout-s, or name a copy of its roster");
  }
}

std::string as_list(const std::vector<std::string>& lines) {
  return lines.empty() ? " changes nothing more." : fmt::format(":\n  {}", fmt::join(lines, "\n  "));
}

/// No device's time can go back. So either the side that is ahead waits, or the whole mine leaps, for good.
void require_choice_of_time(const Arguments& arguments, const Roster& ours, const Roster& other,
                            TrueTime now) {
  constexpr Nanos kHarmlessLead = 60 * kSecond;
  const Nanos lead = std::max(ours.era().date, other.era().date) - now;
  if (ours.era().id() == other.era().id() || lead <= kHarmlessLead || arguments.has("--alive")) return;
  throw NotProven(
      fmt::format("nothing is signed, as {} branch began an era at least {} min ahead of now. The new voters "
                  "set the time, "
                  "so name them with --alive. If they are of that side, the whole mine leaps ahead for good. "
                  "If not, that "
                  "side's devices have no mine-wide time until it has caught up with theirs",
                  ours.era().date > other.era().date ? "this" : "the other", lead / (60 * kSecond)));
}

RosterPtr with_spares(const Arguments& arguments, const RosterPtr& ours, const Roster& other, TrueTime now) {
  std::vector<KeyPair> spares;
  for (const std::string& file : arguments.list("--spare")) spares.push_back(read_key(file));
  return spares.empty() ? ours : under_their_spare(ours, other, spares, now);
}

/// Release 0.7 accepts another signer only if the other branch's own spare named it, or one that led to it.
bool needs_release_0_8(const Roster& ours, const Roster& other) {
  if (ours.signer() == other.signer()) return false;
  for (std::uint32_t version = ours.version(); version > roster_format::kFirstVersion; --version) {
    Reader in(ours.section(version));
    if (roster_format::read_update(in).value.change != roster_format::Change::successor) continue;
    if (includes(other, *ours.at_version(version))) break;
    if (ours.at_version(version)->spare() == other.spare()) return false;
  }
  return true;
}

/// Lists were loaded on the other branch too, so this folder no longer knows what they said last.
void commit_merged(Mine& mine, const RosterPtr& merged) {
  std::filesystem::remove(mine.folder() / kListedFile);
  mine.commit(merged);
}

int run_merge(const Arguments& arguments) {
  Seating seating(arguments, Seating::Purpose::merge);
  Mine& mine = seating.mine;
  const RosterPtr ours = mine.roster().at_version(mine.roster().version());
  const RosterPtr other = arguments.has("OTHER")
                              ? load_roster(arguments.text("OTHER"))
                              : fetch_other_branch(seating, arguments.seconds("--timeout-s"));
  if (includes(*ours, *other))
    return report_change(arguments, mine, "The roster has all of that one already.", {}, seating.install());
  if (includes(*other, *ours)) {
    if (other->signer() != ours->signer())
      throw BadInput("that roster has all of this one, and has replaced this folder's key");
    commit_merged(mine, other);
    return report_change(arguments, mine, "That roster has all of this one, so it takes its place.", {},
                         seating.install());
  }

  const TrueTime now = seating.checked_now();
  const Signer signer = [&](std::optional<TrueTime> effective) {
    return mine.authority(now, std::min(effective.value_or(now), now));
  };
  const auto [united, taken, disputed] = unite(signer, with_spares(arguments, ours, *other, now), other);
  // A trial, so that a refusal comes before the wait for a census.
  (void)mine.authority(now).merge(*united, *other, draw_voters(*united, all_devices(*united)));
  const std::string_view caution =
      needs_release_0_8(*united, *other)
          ? "Devices that run 0.7 or earlier refuse this merge until they are upgraded. If there are any, "
            "merge "
            "from the other branch's folder instead, with --spare for each branch's spare. "
          : "";
  if (other->signer() != ours->signer() && !arguments.has("--trust-other-key")) {
    throw NotProven(fmt::format(
        "nothing is signed, as the other branch is signed by a key that this one has replaced. {}If it is "
        "yours, and no thief's, add --trust-other-key. It{}",
        caution, as_list(taken)));
  }
  require_choice_of_time(arguments, *ours, *other, now);
  commit_merged(mine, with_their_moves(signer, seating.with_new_era(*united, other.get()), *ours, *other));
  for (const std::string& line : disputed) warn(line);
  if (!caution.empty()) warn("devices that run 0.7 or earlier refuse this merge until they are upgraded");
  if (mine.roster().spare() != ours->spare()) warn("only the other branch's spare key counts from now on");
  if (ours->era().id() != other->era().id())
    warn(
        "the branches kept different times. A device whose time was ahead of the new one waits for it to "
        "catch up");
  const std::string what =
      fmt::format("Merged a branch that parted after version {}. It{}\n{}",
                  last_shared_version(*ours, *other), as_list(taken), describe_era(mine.roster()));
  return report_change(arguments, mine, what, mine.roster().voters(), seating.install());
}

}  // namespace

void add_roster_merge_command(Commands& commands) {
  commands.push_back(
      {"roster merge",
       "Heal a roster that two copies of the authority have both changed",
       {mine_parameter(),
        {"OTHER", Parameter::optional, "The other branch's roster file (default: fetch it from the mine)"},
        {"--trust-other-key", Parameter::flag, "Take what a key that has been replaced signed"},
        {"--spare", Parameter::any_number,
         "If the branches do not accept each other's keys: the file of each one's spare key"},
        {"--timeout-s", Parameter::optional, "How long to wait for the other branch", "600"},
        date_parameter(),
        alive_parameter()},
       run_merge});
}

}  // namespace meshtime::cli
