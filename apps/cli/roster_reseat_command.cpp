// `meshtime roster reseat`.
#include <fmt/core.h>

#include "common/base/error.h"
#include "device/evidence/part.h"
#include "device/record/verify.h"
#include "host/os/files.h"
#include "roster_commands.h"

namespace meshtime::cli {
namespace {

/// True if the record rests on a certificate that a quorum of the present voters signed. Those voters will
/// never again sign in an earlier seating.
bool proves_seating(ByteView bytes, const Roster& roster) {
  Verifier verifier(roster.at_version(roster.version()));
  const VerifiedRecord record = verifier.verify(bytes);
  const std::vector<PartPtr> parts = verifier.open_parts(record.entry, record.index);
  return std::any_of(parts.begin(), parts.end(),
                     [&](const PartPtr& part) { return mine_wide_seating(*part) == roster.seating(); });
}

int run_reseat(const Arguments& arguments) {
  Mine mine(arguments.text("--mine"));
  const RosterAuthority authority = mine.authority(calendar_now());
  const std::optional<std::vector<DeviceId>> voters = next_voters(mine.roster());
  if (!voters) return report_change(arguments, mine, "The voters are a fair sample already.");
  if (!proves_seating(map_file(arguments.text("--proof"), kMaxRecordBytes).bytes, mine.roster())) {
    throw NotProven(
        "that record holds no mine-wide certificate from the present voters: install the roster, wait for "
        "the next certificate, and stamp again");
  }
  mine.commit(authority.reseat(mine.roster(), *voters));
  return report_change(arguments, mine, fmt::format("Changed one seat; there are {} voters.", voters->size()),
                       *voters);
}

}  // namespace

void add_roster_reseat_command(Commands& commands) {
  commands.push_back(
      {"roster reseat",
       "Move one voter's seat, after the mine has grown or a voter was revoked",
       {mine_parameter(), {"--proof", Parameter::required, "A fresh record from a synchronized device"}},
       run_reseat});
}

}  // namespace meshtime::cli
