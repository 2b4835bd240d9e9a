#include "lab/check/spans.h"

#include <fmt/format.h>

#include <algorithm>

namespace meshtime::check {

namespace {

constexpr Nanos kOneAccident = 10 * kSecond;
constexpr Nanos kMinute = 60 * kSecond;

}  // namespace

EventGoals::EventGoals(const Index& run, const std::vector<Moment>& timeline, const Standard& kind,
                       const Event& happening, Goals& goals)
    : index(run),
      standard(kind),
      event(happening),
      end(std::min(happening.to_ns.value_or(run.end_ns()), run.end_ns())),
      ends(end < run.end_ns()),
      chosen_(happening.devices.begin(), happening.devices.end()),
      timeline_(&timeline),
      goals_(&goals) {}

void EventGoals::add(std::string figure, std::string unit, double value, Limit limit, std::string remark) {
  std::string about = fmt::format("{} {:g}", kind_of(event), index.seconds(event.from_ns));
  about += ends ? fmt::format("-{:g} s", index.seconds(end)) : " s";
  goals_->push_back({std::move(about), std::move(figure), std::move(unit), value, limit, std::move(remark)});
}

void EventGoals::add_recovery(std::string figure, Nanos from, Nanos until, Limit limit,
                              const std::function<bool(const Round&)>& holds) {
  if (std::isfinite(limit.most))
    until = std::min(until, from + static_cast<Nanos>(std::max(2 * limit.most, 300.0) * 1e9));
  std::span<const Round> rounds = index.rounds(from, until);
  // The round at the event's own instant is too early to show its harm, so a later one must confirm it.
  if (const auto later = index.rounds(from, index.end_ns()); rounds.size() < 2)
    rounds = later.first(std::min<std::size_t>(later.size(), 2));
  if (rounds.empty()) return add(std::move(figure), "s", kNotKnown, limit, "the run ended first");
  std::size_t good = 0;
  for (std::size_t i = 0; i < rounds.size(); ++i) good = holds(rounds[i]) ? good : i + 1;
  const auto after = [&](std::size_t i) { return in_seconds(rounds[i].true_ns - from); };
  if (good == rounds.size()) {
    const bool interrupted = until < index.end_ns() && after(good - 1) <= limit.most;
    return add(std::move(figure), "s", interrupted ? kNotKnown : kInfinity, limit,
               fmt::format("not yet after {:.0f} s{}", after(good - 1),
                           interrupted ? ", when the next event came" : ""));
  }
  if (good == 0 && rounds.size() == 1)
    return add(std::move(figure), "s", kNotKnown, limit, "the run ended first");
  if (good == 0 && after(1) <= limit.most) return add(std::move(figure), "s", 0, limit);
  good = std::max<std::size_t>(good, 1);
  const bool undecided = after(good - 1) <= limit.most && after(good) > limit.most;
  add(std::move(figure), "s", after(good), limit,
      undecided
          ? fmt::format("no round came from {:.1f} s until then: try a smaller sample_s", after(good - 1))
          : "");
}

void EventGoals::add_share_again(std::string figure, Nanos from, Limit limit,
                                 const std::function<bool(const Answer&)>& good,
                                 const DeviceFilter& counted) {
  add_recovery(std::move(figure), from, next_disturbance(from), standard.reachable ? limit : Limit{},
               [&](const Round& round) {
                 std::size_t all = 0;
                 std::size_t bad = 0;
                 for (const Observation* seen : round.sound) {
                   if (counted && !counted(seen->device)) continue;
                   ++all;
                   bad += good(seen->answer) ? 0U : 1U;
                 }
                 return all > 0 && 100 * bad <= all;
               });
}

void EventGoals::add_half_width(std::string figure, Nanos from, Nanos to, IntervalField interval,
                                const DeviceFilter& counted) {
  std::vector<double> widths;
  for (const Round& round : index.rounds(from, to)) {
    for (const Observation* seen : round.sound) {
      if (!counted || counted(seen->device)) widths.push_back(half_width_us(seen->answer.*interval));
    }
  }
  add(std::move(figure), "us", percentile(widths, 0.99), {standard.reachable ? kTightUs : kInfinity});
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
    return &other != &event && other.action == action && lasts_into(other, from, to);
  });
}

Nanos EventGoals::next_disturbance(Nanos from) const {
  Nanos next = index.end_ns();
  for (const Event& other : index.outcome().events) {
    if (!disturbs(other)) continue;
    for (const Nanos edge : {other.from_ns, other.to_ns.value_or(next)}) {
      const bool same_accident = edge == other.from_ns && is_loss(other) && edge < from + kOneAccident;
      if (edge > from && !same_accident) next = std::min(next, edge);
    }
  }
  return next;
}

bool is_blackout(const Index& index, const Event& event) {
  return event.action == "kill" && event.to_ns && 2 * event.devices.size() > index.setup().sites.size();
}

double usual_us(const Index& index, Nanos at) {
  std::vector<double> widths;
  for (const Round& round : index.rounds(at - kMinute, at)) {
    for (const Observation* seen : round.sound) widths.push_back(half_width_us(seen->answer.interval));
  }
  return percentile(widths, 0.99);
}

double widest_settled_us(const Index& index, Nanos from, Nanos to) {
  double widest = kNotKnown;
  for (const Round& round : index.rounds(from, to)) {
    for (const Observation* seen : round.sound) {
      if (seen->answer.counter.ns >= kMinute)
        widest = std::fmax(widest, half_width_us(seen->answer.interval));
    }
  }
  return widest;
}

Nanos burst_end(const Event& event) {
  return event.from_ns + static_cast<Nanos>(value_of(event, "within_s") * 1e9);
}

double archive_delay_p99_s(const Index& index, Nanos allowed,
                           const std::function<bool(const StampRow&)>& counted) {
  std::vector<double> delays;
  for (const StampRow& stamp : index.outcome().stamps) {
    const bool on_its_way = !stamp.archived_ns && stamp.seen.true_ns + allowed > index.end_ns();
    if (stamp.issued_ns && !stamp.seen.faulty && !on_its_way && counted(stamp))
      delays.push_back(archive_delay_s(stamp));
  }
  return percentile(delays, 0.99);
}

}  // namespace meshtime::check
