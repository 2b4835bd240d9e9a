// The figures of a run with a collapse: how tight the mine was before it, and how soon it was so again.
#include <algorithm>
#include <cmath>

#include "lab/check/figures.h"

namespace meshtime::check {
namespace {

constexpr double kMost = 0.99;
constexpr double kStaysSeconds = 60;

/// Seconds from `from` to the first round from which 99% stay so for a minute. Not known if the run ends
/// while they are so, but sooner than that.
double recovery_s(const Index& index, const std::vector<Moment>& timeline, Nanos from,
                  double Moment::*share) {
  const double from_s = index.seconds(from);
  std::optional<double> since;
  for (const Moment& moment : timeline) {
    if (moment.t_s < from_s) continue;
    if (since && moment.t_s >= *since + kStaysSeconds) return *since - from_s;
    since = moment.*share >= kMost ? std::optional(since.value_or(moment.t_s)) : std::nullopt;
  }
  return since || from >= index.end_ns() ? kNotKnown : kInfinity;
}

/// The worse of that over answers and that over stamps.
double half_width_before_us(const Index& index, Nanos until) {
  std::vector<double> answers;
  for (const Round& round : index.rounds(index.settled_ns(), until)) {
    for (const Observation* seen : round.sound) answers.push_back(half_width_us(seen->answer.interval));
  }
  std::vector<double> stamps;
  for (const StampRow& stamp : index.outcome().stamps) {
    if (counts(index, stamp.seen) && stamp.seen.true_ns < until)
      stamps.push_back(stamp.issued_ns ? half_width_us(stamp.seen.answer.interval) : kInfinity);
  }
  return std::fmax(percentile(answers, kMost), percentile(stamps, kMost));
}

}  // namespace

void add_accident(const Index& index, const std::vector<Moment>& timeline, Figures& figures) {
  const Event* fall = nullptr;
  Nanos began = index.end_ns();
  for (const Event& event : index.outcome().events) {
    if (event.from_ns < index.settled_ns()) continue;
    if (event.action == "cut" || event.action == "kill" || event.action == "shock")
      began = std::min(began, event.from_ns);
    if (event.action == "cut" && (fall == nullptr || event.from_ns < fall->from_ns)) fall = &event;
  }
  if (fall == nullptr) return;
  figures["before_accident_p99_us"] = half_width_before_us(index, began);
  figures["group_tight_after_fall_s"] = recovery_s(index, timeline, fall->from_ns, &Moment::group_tight);
  figures["tight_after_heal_s"] =
      recovery_s(index, timeline, fall->to_ns.value_or(index.end_ns()), &Moment::tight);
}

}  // namespace meshtime::check
