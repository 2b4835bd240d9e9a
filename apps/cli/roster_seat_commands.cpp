// `meshtime roster reseat` and `new-era`.
#include <fmt/core.h>

#include <thread>

#include "common/base/error.h"
#include "device/evidence/part.h"
#include "device/roster/rules.h"
#include "host/os/files.h"
#include "host/os/host_clock.h"
#include "output.h"
#include "seating.h"
#include "verify/verify.h"

namespace meshtime::cli {
namespace {

/// True if the record rests on the votes of a quorum of the present voters, who will never again vote in an
/// earlier seating.
bool proves_seating(ByteView bytes, const Roster& roster) {
  Verifier verifier(roster.at_version(roster.version()));
  const VerifiedRecord record = verifier.verify(bytes);
  const std::vector<PartPtr> parts = verifier.open_parts(record.entry, record.index);
  return std::any_of(parts.begin(), parts.end(),
                     [&](const PartPtr& part) { return mine_wide_seating(*part) == roster.seating(); });
}

/// Stamps until a record shows that the present voters have voted.
void await_votes(Seating& seating, Nanos timeout) {
  const HostTime deadline = host_now() + timeout;
  for (;; std::this_thread::sleep_for(std::chrono::seconds(3))) {
    const Bytes record = seating.device().stamp(seating.mine.roster().head());
    if (!record.empty() && proves_seating(record, seating.mine.roster())) return;
    if (host_now() > deadline) {
      throw NotProven(
          "the present voters have not voted yet. Nothing is lost: see `meshtime status`, and run "
          "this again");
    }
  }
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
      await_votes(seating, arguments.seconds("--timeout-s"));
    } else if (!proves_seating(map_file(arguments.text("--proof"), kMaxRecordBytes).bytes, mine.roster())) {
      throw NotProven(
          "that record does not rest on the votes of the present voters: install the roster, wait a "
          "minute, and stamp again");
    }
    seating.require_one_history();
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
  seating.install_up_to_era_ahead();
  mine.commit(seating.with_new_era(mine.roster()));
  mine.note_seats_fair();
  return report_change(arguments, mine, describe_era(mine.roster()), mine.roster().voters(),
                       seating.install());
}

}  // namespace

void add_roster_seat_commands(Commands& commands) {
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
