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
    case Reason::no_certificate:
      return "no certificate signed by a quorum of voters has arrived";
    case Reason::no_survey:
      return "too few neighbours vouch for the datum's time";
    case Reason::confirming_floor:
      return "waiting until mesh time has passed any time given before the restart";
    case Reason::certificate_expired:
      return "the mine-wide certificate has expired: most of the mine is out of touch";
    case Reason::own_clock_fault:
      return "this device's own oscillator is outside its ratings";
    case Reason::alone_too_long:
      return "cut off for too long to promise that time will not run backward after a restart";
    case Reason::before_history:
      return "the counter reading is older than the history that the device keeps";
    case Reason::daemon_silent:
      return "the daemon is paused or not running";
    case Reason::none:
      break;
  }
  return "";
}

}  // namespace meshtime
