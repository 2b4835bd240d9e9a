#include "device/timekeeper/make_trail.h"

namespace meshtime {

std::optional<TrailLink> trail_link(const Neighbourhood& neighbourhood, const Neighbour& neighbour,
                                    Counter instant) {
  const auto& trend = neighbour.estimator.trend();
  if (!trend || !neighbour.link_width || !neighbourhood.live(neighbour, instant)) return std::nullopt;
  const Nanos theirs = trend->at(instant.ns);
  const auto crossing = neighbour.link.crossing(theirs);
  if (!crossing) return std::nullopt;
  return TrailLink{neighbour.member(), theirs, crossing->at(theirs, neighbour.link.freedom())};
}

std::optional<Trend> trail_course(const Situation& situation, Nanos counter) {
  const GroupView* view = situation.leading();
  if (view == nullptr) return std::nullopt;
  return course_of(view->datum(), view->rulers, counter).value_or(view->course);
}

std::optional<Trail> make_trail(const Situation& situation, Interval<Nanos> span,
                                const std::function<Answer(Counter)>& answer_at) {
  const GroupView* view = situation.leading();
  const Trend course = trail_course(situation, span.latest).value_or(Trend{});
  const std::int64_t round = divide_down(course.at(span.latest), kTrailGap);
  const Counter instant{answer_at ? course.solve(round * kTrailGap) : span.latest};
  // The slack allows for the course having moved a little since the last round.
  if (instant.ns <= span.earliest - kMillisecond || round < 0 || instant < situation.now - situation.uptime)
    return std::nullopt;

  Trail trail{.answer = answer_at ? answer_at(instant) : Answer{.counter = instant},
              .group = view != nullptr ? view->datum().group : 0,
              .round = view != nullptr ? round : 0};
  if (trail.answer.group != trail.group) trail.answer.group_interval.reset();
  const Neighbourhood& neighbourhood = *situation.neighbourhood;
  for (const auto& neighbour : neighbourhood.all()) {
    if (auto link = trail_link(neighbourhood, *neighbour, instant)) trail.links.push_back(*link);
  }
  return trail;
}

}  // namespace meshtime
