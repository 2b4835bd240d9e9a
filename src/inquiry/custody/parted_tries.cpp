#include "inquiry/custody/parted_tries.h"

#include "device/record/tries.h"
#include "inquiry/issuers.h"

namespace meshtime::inquiry {

std::set<StampId> parted_tries(const Archive& excerpt, DeviceId device, const Manifest::Share& share,
                               const std::vector<Summary>& ends) {
  const auto has_time = [](const Summary& each) { return each.reach.earliest <= each.reach.latest; };
  std::set<Digest> timed_leaves;
  for (const Summary& end : ends) {
    if (has_time(end)) timed_leaves.insert(end.digest);
  }
  // A root of 0.5 lists no tries. But an entry with no time has a leaf with one only through another try.
  std::set<StampId> held;
  std::map<EventName, std::size_t> tries;
  std::vector<std::vector<KeyedStamp>> widened;
  const auto take = [&](const Entry& entry) {
    const std::vector<KeyedStamp> keyed = keyed_stamps(entry);
    for (const KeyedStamp& each : keyed) {
      held.insert(each.id);
      ++tries[each.event];
    }
    if (!keyed.empty() && !has_time(undigested_summary_of(entry)) &&
        timed_leaves.contains(summary_of(entry).digest))
      widened.push_back(keyed);
  };
  const auto read = [&](DeviceId number) {
    Volume volume = excerpt.volume(number);
    for (const LogSpan& span : volume.logs(number)) volume.walk(span.log, {.on_entry = take});
  };
  read(device);
  if (!widened.empty()) {
    const FormerNumbers numbers(*excerpt.roster());
    for (const DeviceId number : numbers.akin_to(device)) {
      if (number != device) read(number);
    }
  }

  std::set<StampId> parted;
  for (const std::vector<KeyedStamp>& keyed : widened) {
    if (std::ranges::all_of(keyed, [&](const KeyedStamp& each) { return tries[each.event] == 1; }))
      parted.insert(keyed[0].id);
  }
  for (const std::set<StampId>& event : share.tries) {
    if (!std::ranges::includes(held, event))
      std::ranges::set_intersection(held, event, std::inserter(parted, parted.end()));
  }
  return parted;
}

}  // namespace meshtime::inquiry
