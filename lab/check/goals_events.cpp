#include <algorithm>
#include <cmath>
#include <set>

#include "lab/check/spans.h"

namespace meshtime::check {
namespace {

void add_full_disk_goals(EventGoals& goals) {
  const auto issued = std::ranges::count_if(goals.index.outcome().stamps, [&](const StampRow& stamp) {
    return stamp.issued_ns && *stamp.issued_ns < goals.end &&
           stamp.seen.true_ns > goals.event.from_ns + kSecond && !stamp.seen.faulty &&
           goals.chose(stamp.seen.device);
  });
  goals.add("stamps issued on a full disk", "", static_cast<double>(issued), {0});
  goals.add_half_width("their half-width, p99", goals.event.from_ns, goals.end, &Answer::interval,
                       [&](Device device) { return goals.chose(device); });
}

void add_flood_goals(EventGoals& goals) {
  const Nanos from = goals.event.from_ns;
  const Nanos to = burst_end(goals.event);
  goals.add_half_width("half-width of the others, p99", from, to, &Answer::interval,
                       [&](Device device) { return !goals.chose(device); });
  std::vector<double> waits;
  for (const StampRow& stamp : goals.index.outcome().stamps) {
    const Observation& seen = stamp.seen;
    if (seen.true_ns >= from && seen.true_ns < to && !seen.faulty && !goals.chose(seen.device))
      waits.push_back(wait_ms(stamp));
  }
  goals.add("stamp wait of the others, p99", "ms", percentile(waits, 0.99), {1'000});
}

void add_new_era_goals(EventGoals& goals) {
  const auto after = goals.index.rounds(goals.event.from_ns, goals.index.end_ns());
  std::set<Device> reached;
  for (const Round& round : after.first(std::min<std::size_t>(after.size(), 1))) {
    const auto given =
        std::ranges::find_if(round.sound, [&](const Observation* seen) { return goals.chose(seen->device); });
    for (const Observation* seen : round.sound) {
      if (given != round.sound.end() && seen->component == (*given)->component) reached.insert(seen->device);
    }
  }
  goals.add_share_again(
      "99% of its part are tight in the new era after", goals.event.from_ns, {120},
      [](const Answer& answer) { return answer.era.number > 0 && is_tight(answer); },
      [&](Device device) { return reached.contains(device); });
}

void add_cable_goals(EventGoals& goals) {
  constexpr double kMostSeconds = 600;
  if (!goals.ends) return;
  const double delay = archive_delay_p99_s(
      goals.index, static_cast<Nanos>(kMostSeconds) * kSecond, [&](const StampRow& stamp) {
        return lasts_into(goals.event, stamp.seen.true_ns, stamp.archived_ns.value_or(goals.index.end_ns()));
      });
  goals.add("the stamps held up reach the archive, p99", "s", delay, {kMostSeconds});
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
    goals.add(figure, "ppm", moved, {.most = 0.15 * std::abs(scale), .least = -0.15 * std::abs(scale)});
  } else if (share >= 0.35 && share <= 0.65) {
    goals.add(figure, "ppm", moved,
              {.most = std::max(0.5 * scale, 1.4 * scale), .least = std::min(0.5 * scale, 1.4 * scale)});
  } else {
    goals.add(figure, "ppm", moved);
  }
}

void add_traffic_goals(EventGoals& goals) {
  if (value_of(goals.event, "background_load") <= 0.5) {
    goals.add_half_width("half-width meanwhile, p99", goals.event.from_ns, goals.end, &Answer::interval);
  } else if (goals.ends) {
    goals.add_share_again("99% tight again after it ends", goals.end, {60}, is_tight);
  }
}

void add_outage_goals(EventGoals& goals) {
  const Nanos noticed = goals.event.from_ns + 60 * kSecond;
  const Nanos until = std::min(goals.end, goals.next_disturbance(noticed));
  goals.add_half_width("half-width from 60 s on, p99", noticed, until, &Answer::interval);
  if (const auto rounds = goals.index.rounds(noticed, until); rounds.size() > 1) {
    const double growth = goals.moment(rounds.back()).true_half_width_p50_us -
                          goals.moment(rounds.front()).true_half_width_p50_us;
    const bool feeds_left = goals.moment(rounds.back()).anchored > 0;
    goals.add("the bounds on true time grow by", "ms", growth / 1e3,
              {.least = feeds_left ? -kInfinity : 1e-3});
  }
  if (!goals.ends) return;
  goals.add_recovery("all anchored again after the return", goals.end, goals.next_disturbance(goals.end),
                     {400}, [&](const Round& round) { return goals.moment(round).anchored == 1; });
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

void add_drain_goal(EventGoals& goals) {
  std::vector<double> all;
  double most = kNotKnown;
  for (const PowerRow& row : goals.index.outcome().power) {
    if (goals.chose(row.device)) continue;
    all.push_back(row.current_ma());
    if (std::ranges::any_of(goals.index.setup().sites.at(row.device).neighbours,
                            [&](Device near) { return goals.chose(near); }))
      most = std::fmax(most, row.current_ma());
  }
  if (!std::isnan(most))
    goals.add("its worst neighbour's current, over the median", "x", most / percentile(all, 0.5), {2.5, 1.5});
}

}  // namespace

void add_event_goals(EventGoals& goals) {
  const std::string& action = goals.event.action;
  if (floods(goals.event)) add_flood_goals(goals);
  if (action == "new_era") add_new_era_goals(goals);
  if (action == "gateway_down") add_cable_goals(goals);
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
  if (!std::isnan(slowest)) goals.add("the slowest provable one is flagged after", "s", slowest, {60});
  if (goals.standard.undisturbed && !goals.standard.slews) {
    goals.add("holdover of the others", "%",
              100 * holdover_share(goals.index, goals.event.from_ns, goals.end), {1, 0});
    goals.add_half_width("half-width of the others, p99", goals.event.from_ns, goals.end, &Answer::interval);
  }
  if (goals.event.detail == "drain") add_drain_goal(goals);
  if (goals.event.action == "clock_fault" && value_of(goals.event, "rate_ppm") != 0) {
    goals.add("a broken crystal's last tight answer comes after", "s", last_tight_answer_s(goals), {10});
  }
  const Nanos mended = goals.end + 90 * kSecond;
  if (mended > goals.index.end_ns() || flagged == 0) return;
  StandingFlags flags(goals.index.outcome());
  const auto& accused = flags.at(mended);
  const auto still = std::count_if(
      goals.event.devices.begin(), goals.event.devices.end(),
      [&](Device device) { return accused.contains(device) && !goals.index.exempt(device, mended, mended); });
  goals.add("still accused 90 s after mending", "", static_cast<double>(still), {0});
}

}  // namespace meshtime::check
