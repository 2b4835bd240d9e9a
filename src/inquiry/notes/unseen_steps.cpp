#include "inquiry/notes/unseen_steps.h"

#include "inquiry/trace/trail_book.h"

namespace meshtime::inquiry {
namespace {

constexpr Nanos kSameRound = kTrailGap / 2;
constexpr Interval<Counter> kAllReadings{{-kMaxCounter}, {kMaxCounter}};

Interval<Counter> shifted(Interval<Counter> span, Wide first, Wide last) {
  const auto bounded = [](Wide reading) {
    return Counter{static_cast<Nanos>(std::clamp<Wide>(reading, -kMaxCounter, kMaxCounter))};
  };
  return {bounded(span.earliest.ns + first), bounded(span.latest.ns + last)};
}

}  // namespace

void UnseenSteps::read(Interval<Counter> window) {
  if (window_ && window_->hull(window) == window_) return;
  window_ = judge_.catalogue() != nullptr ? window : kAllReadings;
  own_.clear();
  with_neighbours_.reset();
  const auto take = [&](const Entry& entry) {
    for (const Trail& trail : linked_trails(entry, *judge_.archive().roster())) {
      for (const TrailLink& link : trail.links) {
        const Wide theirs = link.theirs;
        own_[trail.answer.counter][{link.neighbour.device, link.neighbour.boot}] = {
            theirs, link.when.earliest - theirs, link.when.latest - theirs};
      }
    }
  };
  Volume volume = judge_.archive().volume(start_.device);
  volume.walk({start_.device, start_.boot, Stream::journal},
              judge_.catalogue() != nullptr ? trails_at(volume, start_, window) : RangeSet(0, kMaxSeq + 1),
              {.on_entry = take});
}

const UnseenSteps::Trails& UnseenSteps::trails_for(Interval<Counter> span) {
  constexpr Wide kMargin = Wide{8} * kTrailGap;
  for (Wide back = kMargin;; back *= 64) {
    read(shifted(span, -back, kMargin));
    const Trails& trails = lacks_trails(span) ? with_neighbours() : own_;
    if (trails.upper_bound(span.latest + kTrailGap) != trails.begin() ||
        window_.value().earliest == kAllReadings.earliest)
      return trails;
  }
}

bool UnseenSteps::lacks_trails(Interval<Counter> span) const {
  Counter last = span.earliest;
  for (auto trail = own_.upper_bound(last - kTrailGap);
       trail != own_.end() && trail->first - last <= kTrailGap + kSameRound; ++trail) {
    last = trail->first;
    if (last >= span.latest) return false;
  }
  return true;
}

const UnseenSteps::Trails& UnseenSteps::with_neighbours() {
  if (with_neighbours_) return *with_neighbours_;
  Trails& all = with_neighbours_.emplace(own_);
  const auto take = [&](const Entry& entry) {
    for (const Trail& trail : linked_trails(entry, *judge_.archive().roster())) {
      for (const TrailLink& link : trail.links) {
        if (link.neighbour != start_ || !window_.value().contains({link.theirs})) continue;
        const Counter ours{link.theirs};
        const auto round = all.lower_bound(ours - kSameRound);
        const Counter at = round != all.end() && round->first <= ours + kSameRound ? round->first : ours;
        const auto [earliest, latest] = link.when;
        if (!own_.contains(at))
          all[at][{entry.log.device, entry.log.boot}] = {earliest, ours.ns - latest, ours.ns - earliest};
      }
    }
  };
  for (const DeviceId neighbour : judge_.flags().hearers(start_)) {
    Volume volume = judge_.archive().volume(neighbour);
    const Catalogue* catalogue = judge_.catalogue();
    auto leads = catalogue != nullptr ? leads_of(neighbour, *catalogue) : std::map<BootId, Leads>();
    for (auto [log, places] : all_places(volume, neighbour, Stream::journal)) {
      if (catalogue != nullptr) {
        const auto lead = leads[log.boot].find({start_.device, start_.boot});
        if (lead == leads[log.boot].end()) continue;
        places = trails_at(volume, {neighbour, log.boot},
                           shifted(window_.value(), lead->second.earliest, lead->second.latest));
      }
      volume.walk(log, places, {.on_entry = take});
    }
  }
  return all;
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

/// Steps at even gaps do not bend it. But a counter that keeps between two sound ones keeps its rating.
Watch UnseenSteps::outrun(int sign, Trails::const_iterator first, Trails::const_iterator last) {
  const auto least = [&](const Link& link) { return sign > 0 ? link.least_lead : -link.most_lead; };
  const auto most = [&](const Link& link) { return sign > 0 ? link.most_lead : -link.least_lead; };
  Links both = first->second;
  std::erase_if(both, [&](const auto& each) { return !last->second.contains(each.first); });
  Wide rate = kMaxExcessPpb;
  for (const auto& [neighbour, from] : both) {
    const Link& to = last->second.at(neighbour);
    rate = std::clamp<Wide>((least(to) - most(from)) * kSecond / std::max<Wide>(to.theirs - from.theirs, 1),
                            0, rate);
  }
  Wide slack = kMaxCounter;
  for (const auto& [neighbour, from] : both) {
    Wide lowest = least(from);
    Wide gain = 0;
    for (auto trail = first; trail != std::next(last); ++trail) {
      if (!trail->second.contains(neighbour)) continue;
      const Link& link = trail->second.at(neighbour);
      const Wide steady = rate * (link.theirs - from.theirs) / kSecond;
      lowest = std::min(lowest, least(link) - steady);
      gain = std::max(gain, most(link) - steady - lowest);
    }
    slack = std::min(slack, gain);
  }
  return {.slack = static_cast<Nanos>(slack), .excess_ppb = static_cast<std::int64_t>(rate)};
}

Watch UnseenSteps::within(Interval<Counter> span) {
  const Trails& trails = trails_for(span);
  const auto begin = trails.lower_bound(span.earliest - kTrailGap);
  const auto end = trails.upper_bound(span.latest + kTrailGap);
  // A blackout takes the last trails of all, and then only the one before tells how wide the links were.
  Wide one_step = begin == end && begin != trails.begin() ? width_of(std::prev(begin)->second) : 0;
  for (auto trail = begin; trail != end; ++trail) one_step = std::max(one_step, width_of(trail->second));
  // Neighbours come and go, so each part of the span is held against those that stay for longest.
  Wide bends = 0;
  std::int64_t excess_ppb = 0;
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
    for (const Watch& side : {outrun(1, first, last), outrun(-1, first, last)}) {
      least = std::max<Wide>(least, side.slack);
      excess_ppb = std::max(excess_ppb, side.excess_ppb);
    }
    bends += least;
    first = last == first ? std::next(first) : last;
  }
  return {.slack = static_cast<Nanos>(std::min<Wide>(std::max(one_step, bends), kMaxCounter)),
          .excess_ppb = excess_ppb};
}

}  // namespace meshtime::inquiry
