#include "inquiry/notes/landmarks.h"

namespace meshtime::inquiry {
namespace {

/// Of stamps that follow each other more closely than this, only the first is a landmark.
constexpr Nanos kLandmarkGap = 5 * kSecond;
constexpr Nanos kFirstMargin = 120 * kSecond;

void add(std::vector<Landmark>& landmarks, const Answer& answer, const StampId& place) {
  const bool close = place.log.stream == Stream::stamps && !landmarks.empty() &&
                     answer.counter - landmarks.back().counter <= kLandmarkGap;
  if (!close) landmarks.push_back({answer.counter, answer.time.value_or(MeshTime{}), place});
}

Landmarks landmarks_at(Rows& volume, const Member& issuer, const RangeSet& stamps, const RangeSet& trails) {
  Landmarks found;
  const auto consider = [&](const Answer& answer, const StampId& place, bool news) {
    if (answer.status == Status::synchronized) add(found.mesh, answer, place);
    if (answer.anchored || news) add(found.truth, answer, place);
  };
  each_stamp(volume, issuer, stamps, [&](const Entry& entry, std::size_t index) {
    consider(entry.stamps[index].answer, {entry.log, entry.seq, index}, false);
  });
  std::optional<Interval<TrueTime>> last;
  const auto take_trail = [&](const Entry& entry) {
    std::size_t index = 0;
    for (const Trail& trail : trails_in(entry)) {
      // A feed is heard of well before it is admitted.
      const auto& truth = trail.answer.true_interval;
      consider(trail.answer, {entry.log, entry.seq, index++},
               truth && (!last || truth->width() < last->width() / 4));
      last = truth;
    }
  };
  const LogId journal{issuer.device, issuer.boot, Stream::journal};
  for (const RangeSet::Range run : trails.ranges()) {
    // Not every entry has a trail.
    volume.walk({journal, run.first - std::min(run.first, kBlockPlaces), run.first},
                {.on_entry = [&](const Entry& before) {
                  for (const Trail& trail : trails_in(before)) last = trail.answer.true_interval;
                }});
    volume.walk(journal, RangeSet(run), {.on_entry = take_trail});
  }
  for (std::vector<Landmark>* each : {&found.mesh, &found.truth}) {
    std::stable_sort(each->begin(), each->end(),
                     [](const Landmark& a, const Landmark& b) { return a.counter < b.counter; });
  }
  return found;
}

bool has_any_in(const std::vector<Landmark>& landmarks, Interval<Counter> span) {
  const auto next = std::ranges::lower_bound(landmarks, span.earliest, {}, &Landmark::counter);
  return next != landmarks.end() && next->counter <= span.latest;
}

}  // namespace

void each_stamp(Rows& volume, const Member& issuer, const RangeSet& places,
                const std::function<void(const Entry&, std::size_t)>& visit) {
  const auto take = [&](const Entry& entry) {
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
      const Nanos counter = entry.stamps[index].answer.counter.ns;
      if (counter >= -kMaxCounter && counter <= kMaxCounter) visit(entry, index);
    }
  };
  volume.walk({issuer.device, issuer.boot}, places, {.on_entry = take});
}

Landmarks find_landmarks(Rows& volume, const Member& issuer, const Catalogue* catalogue,
                         const std::vector<Interval<Counter>>& spans, bool wants_truth) {
  if (catalogue == nullptr) return landmarks_at(volume, issuer, {0, kMaxSeq + 1}, {0, kMaxSeq + 1});
  const LogId log{issuer.device, issuer.boot};
  const auto bounded = [](Counter reading) {
    return Counter{std::clamp(reading.ns, -kMaxCounter, kMaxCounter)};
  };
  Interval<Counter> extent = catalogue->extent(log).first;
  for (const auto& [end, side] : {std::pair(-kMaxCounter, Side::upper), {kMaxCounter, Side::lower}}) {
    for (const auto& [reading, seq] : trails_beside(volume, issuer, end, side, 1))
      extent = extent.hull({{reading}, {reading}});
  }
  extent = {bounded(extent.earliest), bounded(extent.latest)};
  std::vector<Interval<Nanos>> margins(spans.size(), {kFirstMargin, kFirstMargin});
  while (true) {
    RangeSet stamps;
    RangeSet trails;
    std::vector<Interval<Counter>> windows;
    for (std::size_t each = 0; each < spans.size(); ++each) {
      windows.push_back({bounded(bounded(spans[each].earliest) - margins[each].earliest),
                         bounded(bounded(spans[each].latest) + margins[each].latest)});
      stamps = stamps | catalogue->at_readings(log, windows.back());
      trails = trails | trails_at(volume, issuer, windows.back());
    }
    Landmarks found = landmarks_at(volume, issuer, stamps, trails);
    bool is_enough = true;
    const auto widen_if_bare = [&](Nanos& margin, Interval<Counter> side) {
      if (has_any_in(found.mesh, side) && (!wants_truth || has_any_in(found.truth, side))) return;
      margin = std::min(margin, kMaxCounter / 8 + 1) * 16;
      is_enough = false;
    };
    for (std::size_t each = 0; each < spans.size(); ++each) {
      const auto [from, to] = windows[each];
      if (from > extent.earliest) widen_if_bare(margins[each].earliest, {from, spans[each].earliest});
      if (to < extent.latest) widen_if_bare(margins[each].latest, {spans[each].latest, to});
    }
    if (is_enough) return found;
  }
}

std::vector<Landmark> landmarks_around(const std::vector<Landmark>& all,
                                       const std::vector<Interval<MeshTime>>& spans) {
  std::vector<Landmark> kept;
  for (std::size_t each = 0; each < all.size(); ++each) {
    const MeshTime time = all[each].time;
    const auto borders = [&](const Interval<MeshTime>& span) {
      return (time <= span.earliest && each + 1 < all.size() && all[each + 1].time > span.earliest) ||
             (time >= span.latest && each > 0 && all[each - 1].time < span.latest);
    };
    if (std::any_of(spans.begin(), spans.end(), borders)) kept.push_back(all[each]);
  }
  return kept;
}

}  // namespace meshtime::inquiry
