#include "inquiry/unseen_steps.h"

namespace meshtime::inquiry {
namespace {

Wide bounded(Nanos reading) { return std::clamp(reading, -kMaxCounter, kMaxCounter); }

}  // namespace

UnseenSteps::UnseenSteps(Rows& volume, const Member& start) {
  const auto take = [&](const Entry& entry) {
    for (const Trail& trail : trails_in(entry)) {
      for (const TrailLink& link : trail.links) {
        const Wide theirs = bounded(link.theirs);
        trails_[trail.answer.counter][{link.neighbour.device, link.neighbour.boot}] = {
            theirs, bounded(link.when.earliest) - theirs, bounded(link.when.latest) - theirs};
      }
    }
  };
  volume.walk(LogId{start.device, start.boot, Stream::journal}, {.on_entry = take});
}

/// It takes two links to show a step.
Wide UnseenSteps::width_of(const Links& links) {
  std::vector<Wide> widths;
  for (const auto& [neighbour, link] : links) widths.push_back(link.most_lead - link.least_lead);
  std::sort(widths.begin(), widths.end());
  return widths[widths.size() > 1 ? 1 : 0];
}

Wide UnseenSteps::bend(const Start& neighbour, Trails::const_iterator first, Trails::const_iterator last) {
  const Link& from = first->second.at(neighbour);
  const Link& to = last->second.at(neighbour);
  const Wide run = std::max<Wide>(to.theirs - from.theirs, 1);
  const Wide rise =
      std::clamp((to.least_lead + to.most_lead - from.least_lead - from.most_lead) / 2, -run, run);
  Wide least = from.least_lead;
  Wide most = from.most_lead;
  for (auto trail = first; trail != std::next(last); ++trail) {
    const Link& link = trail->second.at(neighbour);
    const Wide steady = rise * (link.theirs - from.theirs) / run;
    least = std::min(least, link.least_lead - steady);
    most = std::max(most, link.most_lead - steady);
  }
  return most - least;
}

Nanos UnseenSteps::within(Interval<Counter> span) const {
  const auto begin = trails_.lower_bound(span.earliest - kTrailGap);
  const auto end = trails_.upper_bound(span.latest + kTrailGap);
  Wide one_step = 0;
  for (auto trail = begin; trail != end; ++trail) one_step = std::max(one_step, width_of(trail->second));
  // Neighbours come and go, so each part of the span is held against those that stay for longest.
  Wide bends = 0;
  for (auto first = begin; first != end && std::next(first) != end;) {
    Links staying = first->second;
    auto last = first;
    for (auto next = std::next(first); next != end; last = next++) {
      const auto has_left = [&](const auto& each) { return !next->second.contains(each.first); };
      if (std::ranges::all_of(staying, has_left)) break;
      std::erase_if(staying, has_left);
    }
    Wide least = kMaxCounter;
    for (const auto& [neighbour, link] : staying) least = std::min(least, bend(neighbour, first, last));
    bends += least;
    first = last == first ? std::next(first) : last;
  }
  return static_cast<Nanos>(std::min<Wide>(std::max(one_step, bends), kMaxCounter));
}

}  // namespace meshtime::inquiry
