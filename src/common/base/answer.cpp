#include "common/base/answer.h"

namespace meshtime {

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
