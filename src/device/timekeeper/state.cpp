#include "device/timekeeper/state.h"

namespace meshtime {

KeeperState::KeeperState(Identity who, Counter now, CalendarTime calendar)
    : identity(std::move(who)),
      rules(roster().rules()),
      vehicle(roster().entry(identity.device).value_or(RosterEntry{}).vehicle),
      pace(rules),
      started(now),
      counter_zero(calendar - now.ns),
      random(identity.boot + identity.device),
      links(self(), identity.roster, identity.key, now, random.next()),
      landmarks(identity.device, vehicle, rules, random.next()),
      surveyor(self(), vehicle, rules),
      courier(rules, vehicle, random.next()),
      council(rules, random.next()),
      voter(rules, now),
      allegiance{.orphaned = now},
      clock(rules.ratings),
      floor(rules) {}

}  // namespace meshtime
