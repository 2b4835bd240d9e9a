#include "lab/check/spans.h"

#include <fmt/format.h>

#include <algorithm>

namespace meshtime::check {

EventGoals::EventGoals(const Index& run, const std::vector<Moment>& timeline, const Event& happening,
                       Goals& goals)
    : index(run),
      event(happening),
      end(std::min(happening.to_ns.value_or(run.end_ns()), run.end_ns())),
      ends(end < run.end_ns()),
      timeline_(&timeline),
      goals_(&goals) {}

void EventGoals::add(std::string figure, std::string unit, double value, double most, double least) {
  std::string about = fmt::format("{} {:g}", kind_of(event), index.seconds(event.from_ns));
  about += ends ? fmt::format("-{:g} s", index.seconds(end)) : " s";
  goals_->push_back({std::move(about), std::move(figure), std::move(unit), value, most, least});
}

void EventGoals::add_recovery(std::string figure, Nanos from, Nanos until, double limit_s,
                              const std::function<bool(const Round&)>& holds) {
  const auto watched = static_cast<Nanos>((2 * limit_s + 60) * 1e9);
  const std::span<const Round> rounds = index.rounds(from, std::min(until, from + watched));
  if (rounds.empty()) return;
  const auto failed = std::find_if_not(rounds.rbegin(), rounds.rend(), holds);
  double seconds = failed == rounds.rend() ? 0 : in_seconds(failed->true_ns - from);
  if (failed == rounds.rbegin()) seconds = seconds > limit_s ? kInfinity : kNotKnown;
  add(std::move(figure), "s", seconds, limit_s);
}

void EventGoals::add_tight_again(std::string figure, Nanos from, double limit_s) {
  add_recovery(std::move(figure), from, next_disturbance(from), limit_s,
               [&](const Round& round) { return moment(round).tight >= 0.99; });
}

void EventGoals::add_half_width(std::string figure, Nanos from, Nanos to, IntervalField interval,
                                const DeviceFilter& counted) {
  std::vector<double> widths;
  for (const Round& round : index.rounds(from, to)) {
    for (const Observation* seen : round.sound) {
      if (!counted || counted(seen->device)) widths.push_back(half_width_us(seen->answer.*interval));
    }
  }
  add(std::move(figure), "us", percentile(widths, 0.99), kTightUs);
}

const Moment& EventGoals::moment(const Round& round) const {
  return (*timeline_)[static_cast<std::size_t>(&round - index.rounds().data())];
}

bool EventGoals::anchored(Nanos from, Nanos to) const {
  const std::span<const Round> rounds = index.rounds(from, to);
  return std::any_of(rounds.begin(), rounds.end(),
                     [&](const Round& round) { return moment(round).anchored > 0; });
}

bool EventGoals::overlapped_by(std::string_view action, Nanos from, Nanos to) const {
  const std::vector<Event>& events = index.outcome().events;
  return std::any_of(events.begin(), events.end(), [&](const Event& other) {
    return &other != &event && other.action == action && other.from_ns <= to &&
           (!other.to_ns || *other.to_ns > from);
  });
}

Nanos EventGoals::next_disturbance(Nanos from) const {
  Nanos next = index.end_ns();
  for (const Event& other : index.outcome().events) {
    if (!disturbs(other)) continue;
    for (const Nanos edge : {other.from_ns, other.to_ns.value_or(next)}) {
      if (edge > from) next = std::min(next, edge);
    }
  }
  return next;
}

bool disturbs(const Event& event) {
  for (const char* action : {"cut", "kill", "pause", "traffic", "link", "disk_full"}) {
    if (event.action == action) return true;
  }
  return false;
}

}  // namespace meshtime::check
