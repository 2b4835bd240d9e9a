#include "inquiry/timeline/start_order.h"

#include "inquiry/order.h"

namespace meshtime::inquiry {

bool StartOrder::has(const Answer& answer, Scale scale) {
  return scale == Scale::mesh ? in_range(answer.interval) : in_range(answer.true_interval);
}

/// An excerpt holds all that lies between, so it is the nearest.
std::optional<std::pair<StampId, Answer>> StartOrder::nearest(const Start& start, Scale scale) {
  std::optional<std::pair<StampId, Answer>> found;
  const auto distance = [&](Seq seq) { return std::max(seq, start.near) - std::min(seq, start.near); };
  const auto take = [&](const Entry& entry) {
    for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
      if (found && distance(found->first.seq) <= distance(entry.seq)) return;
      const Answer& answer = entry.stamps[index].answer;
      // A negative counter was captured before this start.
      if (answer.counter >= Counter{} && has(answer, scale) && is_sound_(entry, index))
        found = {{entry.log, entry.seq, index}, answer};
    }
  };
  for (Seq reach = kBlockPlaces; !found && reach <= 4 * kMaxSeq; reach *= 4) {
    for (const auto& [log, rows] : logs_) {
      if (log.boot != start.boot) continue;
      const Seq done = reach > kBlockPlaces ? reach / 4 : 0;
      const auto around = [&](Seq within) {
        return within == 0 ? RangeSet()
                           : RangeSet(start.near - std::min(start.near, within),
                                      std::min(start.near + within, kMaxSeq) + 1);
      };
      rows->walk(log, around(reach) - around(done), {.on_entry = take});
    }
  }
  return found;
}

std::optional<Answer> StartOrder::instant_of(const Start& start, Scale scale, std::set<StampId>& read) {
  for (const Answer& answer : start.answers) {
    if (has(answer, scale)) return answer;
  }
  if (undated_.contains({start.boot, scale})) return std::nullopt;
  if (const auto found = nearest(start, scale)) {
    read.insert(found->first);
    return found->second;
  }
  undated_.emplace(start.boot, scale);
  return std::nullopt;
}

bool StartOrder::is_dated(const Start& start, std::set<StampId>& read) {
  return instant_of(start, Scale::mesh, read) || instant_of(start, Scale::truth, read);
}

bool StartOrder::is_before(const Start& first, const Start& second, std::set<StampId>& read) {
  for (const Scale scale : {Scale::mesh, Scale::truth}) {
    const auto a = instant_of(first, scale, read);
    const auto b = a ? instant_of(second, scale, read) : std::nullopt;
    if (!a || !b) continue;
    if (scale == Scale::truth) return a->true_interval.value().latest < b->true_interval.value().earliest;
    // Neither a device's era nor its time falls from one start to the next.
    if (a->era.number != b->era.number) return a->era.number < b->era.number;
    if (a->era == b->era && a->time && b->time) return a->time < b->time;
  }
  return false;
}

}  // namespace meshtime::inquiry
