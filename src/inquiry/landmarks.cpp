#include "inquiry/landmarks.h"

namespace meshtime::inquiry {
namespace {

/// Of stamps that follow each other more closely than this, only the first is a landmark.
constexpr Nanos kLandmarkGap = 5 * kSecond;

void add(std::vector<Landmark>& landmarks, const Answer& answer, const StampId& place) {
  const bool close = place.log.stream == Stream::stamps && !landmarks.empty() &&
                     answer.counter - landmarks.back().counter <= kLandmarkGap;
  if (!close) landmarks.push_back({answer.counter, answer.time.value_or(MeshTime{}), place});
}

}  // namespace

void each_stamp(Rows& volume, const Member& issuer,
                const std::function<void(const Entry&, std::size_t)>& visit) {
  const auto take = [&](const Entry& entry) {
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
      const Nanos counter = entry.stamps[index].answer.counter.ns;
      if (counter >= -kMaxCounter && counter <= kMaxCounter) visit(entry, index);
    }
  };
  volume.walk(LogId{issuer.device, issuer.boot}, {.on_entry = take});
}

Landmarks find_landmarks(Rows& volume, const Member& issuer) {
  Landmarks found;
  const auto consider = [&](const Answer& answer, const StampId& place, bool news) {
    if (answer.status == Status::synchronized) add(found.mesh, answer, place);
    if (answer.anchored || news) add(found.truth, answer, place);
  };
  each_stamp(volume, issuer, [&](const Entry& entry, std::size_t index) {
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
  volume.walk(LogId{issuer.device, issuer.boot, Stream::journal}, {.on_entry = take_trail});
  for (std::vector<Landmark>* each : {&found.mesh, &found.truth}) {
    std::stable_sort(each->begin(), each->end(),
                     [](const Landmark& a, const Landmark& b) { return a.counter < b.counter; });
  }
  return found;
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
