#include <algorithm>
#include <cmath>
#include <set>

#include "lab/check/spans.h"

namespace meshtime::check {
namespace {

/// The slowest of the event's devices to give a tight answer, as the last answer before it that was not.
double slowest_restart_s(const EventGoals& goals) {
  double slowest = kNotKnown;
  const Nanos until = goals.next_disturbance(goals.end);
  for (const Device device : goals.event.devices) {
    const auto track = goals.index.track(device, goals.end, until);
    if (track.empty() || track.front()->faulty) continue;
    const auto tight = std::find_if(track.begin(), track.end(),
                                    [](const Observation* seen) { return is_tight(seen->answer); });
    const double waited = tight == track.begin() ? 0 : in_seconds((*std::prev(tight))->true_ns - goals.end);
    slowest = std::fmax(slowest, tight == track.end() && waited > 30 ? kInfinity : waited);
  }
  return slowest;
}

double count_stamps(const EventGoals& goals, const std::function<bool(const StampRow&)>& counted) {
  const std::set<Device> chosen(goals.event.devices.begin(), goals.event.devices.end());
  const std::deque<StampRow>& stamps = goals.index.outcome().stamps;
  return static_cast<double>(std::count_if(stamps.begin(), stamps.end(), [&](const StampRow& stamp) {
    return stamp.issued_ns && !stamp.seen.faulty && chosen.contains(stamp.seen.device) && counted(stamp);
  }));
}

void add_kill_goals(EventGoals& goals) {
  const Event& event = goals.event;
  if (loses_disks(event)) {
    goals.add("issued records that did not come back", "",
              count_stamps(goals,
                           [&](const StampRow& stamp) {
                             return stamp.seen.true_ns <= event.from_ns && !stamp.recovered;
                           }),
              0);
  }
  const bool relied_on = value_of(event, "most_relied_on") > 0;
  if (relied_on && event.devices.size() <= 2)
    goals.add_tight_again("99% tight again after the loss", event.from_ns, 120);
  if (!goals.ends) return;
  if (relied_on) {
    goals.add_tight_again("99% tight again after their return", goals.end, 120);
  } else if (2 * event.devices.size() > goals.index.setup().sites.size()) {
    goals.add_tight_again("99% tight again after the blackout", goals.end, 300);
  } else {
    goals.add("the slowest restarted device is tight after", "s", slowest_restart_s(goals), 30);
  }
}

void add_full_disk_goals(EventGoals& goals) {
  goals.add("stamps issued on a full disk", "",
            count_stamps(goals,
                         [&](const StampRow& stamp) {
                           return stamp.seen.true_ns > goals.event.from_ns + kSecond &&
                                  stamp.issued_ns < goals.end;
                         }),
            0);
  const std::set<Device> chosen(goals.event.devices.begin(), goals.event.devices.end());
  goals.add_half_width("their half-width, p99", goals.event.from_ns, goals.end, &Answer::interval,
                       [&](Device device) { return chosen.contains(device); });
}

/// The rate of the mine's median clock against true time, in ppm.
double mine_rate(const EventGoals& goals, Nanos from, Nanos to) {
  std::vector<const Moment*> moments;
  for (const Round& round : goals.index.rounds(from, to)) {
    if (!std::isnan(goals.moment(round).offset_us)) moments.push_back(&goals.moment(round));
  }
  if (moments.empty() || moments.back()->t_s - moments.front()->t_s < 20) return kNotKnown;
  return (moments.back()->offset_us - moments.front()->offset_us) /
         (moments.back()->t_s - moments.front()->t_s);
}

void add_heat_goals(EventGoals& goals) {
  const Event& event = goals.event;
  const Nanos measured = goals.end + 300 * kSecond;
  if (goals.anchored(event.from_ns, measured) || goals.overlapped_by("cut", event.from_ns, measured)) return;
  const double moved = mine_rate(goals, measured - 45 * kSecond, measured + 45 * kSecond) -
                       mine_rate(goals, event.from_ns - 90 * kSecond, event.from_ns);
  // The limits are for a ramp of 2.5 ppm, and scale with it.
  const double scale = value_of(event, "ppb_s") * in_seconds(goals.end - event.from_ns) / 2'500;
  const double share =
      static_cast<double>(event.devices.size()) / static_cast<double>(goals.index.setup().sites.size());
  const std::string figure = "the mine's rate 300 s after the end has moved by";
  if (share <= 0.02) {
    goals.add(figure, "ppm", moved, 0.15 * std::abs(scale), -0.15 * std::abs(scale));
  } else if (share >= 0.35 && share <= 0.65) {
    goals.add(figure, "ppm", moved, std::max(0.5 * scale, 1.4 * scale), std::min(0.5 * scale, 1.4 * scale));
  } else {
    goals.add(figure, "ppm", moved);
  }
}

void add_traffic_goals(EventGoals& goals) {
  if (value_of(goals.event, "background_load") <= 0.5) {
    goals.add_half_width("half-width meanwhile, p99", goals.event.from_ns, goals.end, &Answer::interval);
  } else if (goals.ends) {
    goals.add_tight_again("99% tight again after it ends", goals.end, 60);
  }
}

void add_outage_goals(EventGoals& goals) {
  const Nanos noticed = goals.event.from_ns + 60 * kSecond;
  goals.add_half_width("half-width from 60 s on, p99", noticed,
                       std::min(goals.end, goals.next_disturbance(noticed)), &Answer::interval);
  if (const auto rounds = goals.index.rounds(noticed, goals.end); rounds.size() > 1) {
    const double growth = goals.moment(rounds.back()).true_half_width_p50_us -
                          goals.moment(rounds.front()).true_half_width_p50_us;
    const bool feeds_left = goals.moment(rounds.back()).anchored > 0;
    goals.add("the bounds on true time grow by", "ms", growth / 1e3, kInfinity,
              feeds_left ? -kInfinity : 1e-3);
  }
  if (!goals.ends) return;
  goals.add_recovery("all anchored again after the return", goals.end, goals.next_disturbance(goals.end), 400,
                     [&](const Round& round) { return goals.moment(round).anchored == 1; });
}

double last_tight_answer_s(const EventGoals& goals) {
  double last = 0;
  for (const Device device : goals.event.devices) {
    for (const Observation* seen : goals.index.track(device, goals.event.from_ns, goals.end)) {
      if (is_tight(seen->answer) || is_group_tight(seen->answer))
        last = std::max(last, in_seconds(seen->true_ns - goals.event.from_ns));
    }
  }
  return last;
}

}  // namespace

void add_event_goals(EventGoals& goals) {
  const std::string& action = goals.event.action;
  if (action == "kill") add_kill_goals(goals);
  if (action == "disk_full") add_full_disk_goals(goals);
  if (action == "heat") add_heat_goals(goals);
  if (action == "traffic") add_traffic_goals(goals);
  if (action == "anchor_down") add_outage_goals(goals);
}

void add_fault_goals(EventGoals& goals, const std::vector<FaultResponse>& responses) {
  double slowest = kNotKnown;
  double flagged = 0;
  for (const FaultResponse& response : responses) {
    if (!caused(goals.event, *response.fault)) continue;
    flagged += response.delay ? 1 : 0;
    if (response.owed) slowest = std::fmax(slowest, response.delay ? in_seconds(*response.delay) : kInfinity);
  }
  goals.add("flagged, of those chosen", "%", 100 * flagged / static_cast<double>(goals.event.devices.size()));
  goals.add("the slowest provable one is flagged after", "s", slowest, 60);
  if (goals.event.action == "clock_fault" && value_of(goals.event, "rate_ppm") != 0) {
    goals.add("a broken crystal's last tight answer comes after", "s", last_tight_answer_s(goals), 10);
  }
  const Nanos mended = goals.end + 90 * kSecond;
  if (mended > goals.index.end_ns() || flagged == 0) return;
  StandingFlags flags(goals.index.outcome());
  const auto& accused = flags.at(mended);
  const auto still = std::count_if(
      goals.event.devices.begin(), goals.event.devices.end(),
      [&](Device device) { return accused.contains(device) && !goals.index.exempt(device, mended, mended); });
  goals.add("still accused 90 s after mending", "", static_cast<double>(still), 0);
}

}  // namespace meshtime::check
