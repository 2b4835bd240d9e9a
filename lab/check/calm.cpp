// Promise 7: once a mine has had time to mend, it gives a time to every device that its shape allows one.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "lab/check/parts.h"
#include "lab/check/promises.h"

namespace meshtime::check {
namespace {

/// A device may go without for this long in all, and for 1% of the calm.
constexpr Nanos kBrief = 30 * kSecond;

bool in_wake_of(Nanos change, Nanos mending, Nanos at) { return change <= at && at < change + mending; }

/// Devices and links that are gone excuse only the hand-over as they go and come: `well_linked` says who is
/// owed a time meanwhile. What starts afresh takes longer.
bool unsettles(const Event& event, Nanos at) {
  if (event.action == "new_era") return in_wake_of(event.from_ns, kMending, at);
  if (!is_loss(event)) return disturbs(event) && lasts_into(event, at - kHandOver, at);
  return in_wake_of(event.from_ns, kHandOver, at) ||
         (event.to_ns && in_wake_of(*event.to_ns, restarts(event) ? kMending : kHandOver, at));
}

/// Whether the feeds that have been up for long enough are too few to outvote a liar, as others are down.
bool feeds_are_down(const Index& index, Nanos at) {
  int up = 0;
  bool any_down = false;
  for (Device device = 0; device < index.setup().sites.size(); ++device) {
    if (!index.setup().sites[device].anchor) continue;
    const bool down = std::ranges::any_of(index.outcome().events, [&](const Event& event) {
      return event.action == "anchor_down" && chose(event, device) && lasts_into(event, at - kMending, at);
    });
    any_down = any_down || down;
    up += down ? 0 : 1;
  }
  return any_down && up <= index.setup().tolerated_faults;
}

/// After a blackout with no calendars, only the feeds know the time, and none is owed until they are back.
bool awaits_feeds(const Index& index, Nanos at) {
  const auto cut_power = [&](const Event& event) { return event.action == "kill" && event.from_ns <= at; };
  return index.setup().calendar != "battery" && feeds_are_down(index, at) &&
         std::ranges::any_of(index.outcome().events, cut_power) && !three_kept_the_time(index) &&
         wide_since_a_blackout(index, at);
}

/// Service beside faulty devices is promise 6's.
bool calm(const Index& index, Nanos at) {
  const Outcome& outcome = index.outcome();
  return at >= index.setup().start_ns + kMending && !awaits_feeds(index, at) &&
         std::ranges::none_of(outcome.events, [&](const Event& event) { return unsettles(event, at); }) &&
         std::ranges::none_of(outcome.faults, [&](const FaultRow& fault) {
           return fault.from_ns <= at && (!fault.to_ns || at < *fault.to_ns + kHandOver);
         });
}

/// The latest time that anybody gives in the round.
std::optional<MeshTime> latest_time(const Round& round) {
  std::optional<MeshTime> latest;
  for (const Observation* seen : round.sound) latest = std::max(latest, seen->answer.time);
  return latest;
}

}  // namespace

void check_calm(const Index& index, Violations& found) {
  const bool time_lost = time_was_lost(index);
  std::vector<Nanos> without(index.setup().sites.size());
  std::vector<std::optional<MeshTime>> given(without.size());
  Nanos calm_ns = 0;
  const Round* last = nullptr;
  for (const Round& round : index.rounds()) {
    for (const Observation* seen : round.sound)
      given[seen->device] = std::max(given[seen->device], seen->answer.time);
    const Round* before = std::exchange(last, calm(index, round.true_ns) ? &round : nullptr);
    if (before == nullptr || last == nullptr) continue;
    calm_ns += round.true_ns - before->true_ns;
    const auto served = [&](const Observation* seen) {
      return seen->answer.status == Status::synchronized || (time_lost && seen->answer.era.number == 0);
    };
    if (std::ranges::all_of(round.sound, served)) continue;
    const std::vector<bool> owed = well_linked(index, round);
    const std::optional<MeshTime> now = latest_time(round);
    for (const Observation* seen : round.sound) {
      // One that has given a later time must wait for the mine to pass it.
      const bool waits = now && given[seen->device] > now;
      if (owed[seen->device] && !served(seen) && !waits && !index.revoked(*seen))
        without[seen->device] += round.true_ns - before->true_ns;
    }
  }
  for (Device device = 0; device < without.size(); ++device) {
    if (without[device] <= kBrief + calm_ns / 100) continue;
    found.add(kNoTime, {index.end_ns(), device,
                        fmt::format("not synchronized for {:.0f} s of {:.0f} in calm",
                                    in_seconds(without[device]), in_seconds(calm_ns))});
  }
}

}  // namespace meshtime::check
