#include "common/base/answer.h"

namespace meshtime {

Answer spanning(const Answer& first, const Answer& last) {
  const auto hull = [](const auto& a, const auto& b) {
    return a && b ? std::optional(a->hull(*b)) : std::nullopt;
  };
  Answer both{.status = std::min(first.status, last.status),
              .reason = (first.status < last.status ? first : last).reason,
              .counter = first.counter,
              .boot = first.boot,
              .era = first.era,
              .anchored = first.anchored && last.anchored,
              .group = first.group,
              .true_interval = hull(first.true_interval, last.true_interval)};
  if (first.era == last.era) both.interval = hull(first.interval, last.interval);
  if (first.group == last.group) both.group_interval = hull(first.group_interval, last.group_interval);
  return both;
}

std::string_view name(Status status) {
  switch (status) {
    case Status::synchronized:
      return "synchronized";
    case Status::holdover:
      return "holdover";
    case Status::unsynchronized:
      break;
  }
  return "unsynchronized";
}

std::string_view describe(Reason reason) {
  switch (reason) {
    case Reason::starting:
      return "the device has just started";
    case Reason::too_few_neighbours:
      return "too few neighbours are in reach to outvote a liar";
    case Reason::no_quorum:
      return "too few voters are in reach to grant the mine a time";
    case Reason::no_survey:
      return "no news comes from a datum, and a new group is being sought";
    case Reason::confirming_floor:
      return "waiting until mesh time has passed any time given before the restart, and is saved";
    case Reason::lease_expired:
      return "the lease on mine-wide time has run out, and too few voters are in reach to renew it";
    case Reason::own_clock_fault:
      return "this device's own oscillator is outside its ratings";
    case Reason::alone_too_long:
      return "cut off for too long to promise that time will not run backward after a restart";
    case Reason::before_history:
      return "the counter reading is older than the history that the device keeps";
    case Reason::daemon_silent:
      return "the daemon is paused or not running";
    case Reason::awaiting_anchor:
      return "waiting up to a minute for a feed of true time, before starting on calendars";
    case Reason::placing_datum:
      return "finding the middle of the mine, from which time is measured";
    case Reason::voters_cannot_save:
      return "too many voters cannot write to their disks";
    case Reason::earlier_time_unknown:
      return "after a blackout, neither calendars nor feeds show how far the mine's time had got";
    case Reason::earlier_time_lost:
      return "after a blackout or an upgrade, the disks do not show how far the mine's time had got";
    case Reason::earlier_capture:
      return "the event was captured before the device last started";
    case Reason::other_time:
      return "the voters remember another time than this group keeps";
    case Reason::awaiting_lease:
      return "enough voters are in reach, and their votes are on the way";
    case Reason::revoked:
      return "this device has been revoked, so its neighbours ignore it";
    case Reason::none:
      break;
  }
  return "";
}

std::string_view advice(Reason reason) {
  switch (reason) {
    case Reason::too_few_neighbours:
    case Reason::alone_too_long:
      return "check the radio, or place devices so that three or more are in reach. A vehicle also needs "
             "them to "
             "be surveyed";
    case Reason::no_quorum:
    case Reason::lease_expired:
      return "use the group interval, and restore the links or switch on the other devices; if they are gone "
             "for "
             "good, run `meshtime roster new-era`";
    case Reason::own_clock_fault:
      return "replace the device if this recurs";
    case Reason::daemon_silent:
      return "start meshtimed";
    case Reason::voters_cannot_save:
      return "free the voters' disks with `meshtime collect --free`";
    case Reason::earlier_time_unknown:
    case Reason::other_time:
      return "bring up the feeds of true time, or run `meshtime roster new-era`";
    case Reason::earlier_time_lost:
      return "once the devices are all on and of one version, run `meshtime roster new-era`";
    case Reason::revoked:
      return "stop it and collect its records; then empty its folder, and enrol the key that `meshtime "
             "roster "
             "keygen` makes there";
    default:
      return "";
  }
}

}  // namespace meshtime
