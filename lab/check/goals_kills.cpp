// The goals of a loss of power or of devices.
#include <algorithm>
#include <cmath>

#include "lab/check/parts.h"
#include "lab/check/spans.h"

namespace meshtime::check {
namespace {

/// No more devices than this are lost in a small fall, which must lose no record.
constexpr std::size_t kSmallFall = 5;

void add_record_goals(EventGoals& goals) {
  const Event& event = goals.event;
  double lost = 0;
  double oldest_s = 0;
  bool unread = false;
  for (const StampRow& stamp : goals.index.outcome().stamps) {
    unread = unread || (stamp.unread && goals.chose(stamp.seen.device));
    if (!stamp.lost() || stamp.seen.faulty || stamp.seen.true_ns > event.from_ns ||
        !goals.chose(stamp.seen.device))
      continue;
    lost += 1;
    oldest_s = std::max(oldest_s, in_seconds(event.from_ns - *stamp.issued_ns));
  }
  if (unread && lost == 0) lost = oldest_s = kNotKnown;
  const bool large_fall = event.devices.size() > kSmallFall && !event.to_ns;
  goals.add("issued records that did not come back", "", lost, {large_fall ? kInfinity : 0});
  if (large_fall) goals.add("the oldest of them was issued before it by", "s", oldest_s, {60, 10});
}

/// Those whose part of the mine still holds a quorum when the next disturbance comes.
std::set<Device> kept_their_quorum(const EventGoals& goals) {
  const auto rounds = goals.index.rounds(goals.event.from_ns, goals.next_disturbance(goals.event.from_ns));
  std::set<Device> kept;
  if (rounds.empty()) return kept;
  const Quorums quorums(goals.index, rounds.back());
  for (const Observation* seen : rounds.back().sound) {
    if (quorums.held_by_part_of(*seen)) kept.insert(seen->device);
  }
  return kept;
}

void add_datum_loss_goals(EventGoals& goals) {
  const Nanos from = goals.event.from_ns;
  const bool working = goals.standard.working;
  const std::set<Device> kept = kept_their_quorum(goals);
  goals.add_share_again("99% group tight again after the loss", from, working ? Limit{30, 10} : Limit{10, 5},
                        is_group_tight);
  goals.add_share_again("99% of those with a quorum are tight again after", from,
                        working ? Limit{90, 30} : Limit{120, 45}, is_tight,
                        [&](Device device) { return kept.empty() || kept.contains(device); });
  double widest_us = kNotKnown;
  for (const Round& round : goals.index.rounds(from, goals.next_disturbance(from)))
    widest_us = std::fmax(widest_us, goals.moment(round).half_width_p99_us);
  goals.add("the widest round meanwhile, p99", "ms", widest_us / 1e3, {working ? kInfinity : 5});
}

bool feeds_up(const EventGoals& goals) {
  const std::vector<Site>& sites = goals.index.setup().sites;
  return std::ranges::any_of(sites, &Site::anchor) &&
         !goals.overlapped_by("anchor_down", goals.end, goals.end) &&
         !goals.overlapped_by("cut", goals.end, goals.end);
}

void add_blackout_goals(EventGoals& goals) {
  const bool lied_to = goals.overlapped_by("lie", goals.end, goals.end);
  goals.add_share_again("99% group tight after the blackout", goals.end,
                        lied_to ? Limit{120, 60} : Limit{60, 20}, is_group_tight);
  if (feeds_up(goals)) {
    return goals.add_share_again("99% tight and anchored after the blackout", goals.end,
                                 lied_to ? Limit{120, 60} : Limit{90, 45},
                                 [](const Answer& answer) { return is_tight(answer) && answer.anchored; });
  }
  goals.add_share_again("99% tight after the blackout, with no feeds", goals.end, {}, is_tight);
}

void add_restart_goals(EventGoals& goals) {
  const auto after = goals.index.rounds(goals.end, goals.index.end_ns());
  if (after.empty()) return;
  const Quorums quorums(goals.index, after.front());
  const bool pocket = std::ranges::any_of(after.front().sound, [&](const Observation* seen) {
    return goals.chose(seen->device) && !quorums.held_by_part_of(*seen);
  });
  // Restarts that follow closely touch other devices, so they do not end the watch.
  const bool crowded =
      goals.overlapped_by("kill", goals.event.from_ns - 5 * kSecond, goals.end + 5 * kSecond);
  const Limit limit = pocket ? Limit{60, 20} : goals.standard.field || crowded ? Limit{60, 30} : Limit{30};
  goals.add_recovery(
      pocket ? "with no quorum, the restarted are group tight after"
             : "the slowest restarted device is tight after",
      goals.end, goals.index.end_ns(), goals.standard.reachable ? limit : Limit{},
      [&, waiting =
              std::set(goals.event.devices.begin(), goals.event.devices.end())](const Round& round) mutable {
        std::set<Device> still;
        for (const Observation* seen : round.sound) {
          if (waiting.contains(seen->device) && !(pocket ? is_group_tight : is_tight)(seen->answer))
            still.insert(seen->device);
        }
        waiting = std::move(still);
        return waiting.empty();
      });
}

}  // namespace

void add_stop_goals(EventGoals& goals) {
  const std::vector<Event>& events = goals.index.outcome().events;
  if (&goals.event != &*std::ranges::find(events, "stop", &Event::action)) return;
  const Nanos from = goals.event.from_ns;
  const auto other = std::ranges::find_if(events, [&](const Event& event) {
    return event.from_ns > from && event.action != "stop" && disturbs(event);
  });
  const double widest_us =
      widest_settled_us(goals.index, from, other == events.end() ? goals.index.end_ns() : other->from_ns);
  goals.add("the others' widest answer, over the usual", "x", widest_us / usual_us(goals.index, from),
            {1.5, 1.1});
}

void add_kill_goals(EventGoals& goals) {
  const Event& event = goals.event;
  if (loses_disks(event)) add_record_goals(goals);
  const bool relied_on = value_of(event, "most_relied_on") > 0;
  if (relied_on && event.devices.size() <= 2) add_datum_loss_goals(goals);
  if (!goals.ends) return;
  if (relied_on)
    return goals.add_share_again("99% tight again after their return", goals.end,
                                 event.devices.size() > 2 ? Limit{60, 30} : Limit{120}, is_tight);
  if (is_blackout(goals.index, event)) return add_blackout_goals(goals);
  add_restart_goals(goals);
}

}  // namespace meshtime::check
