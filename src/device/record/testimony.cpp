#include "device/record/testimony.h"

namespace meshtime {
namespace {

/// A receipt says nothing of a reading further than this from the first stamp's.
constexpr Nanos kFurthestReading = 1000 * kSecond;
constexpr Nanos kMillion = 1'000'000;

std::optional<Nanos> step_from_first(const Entry& entry, const Stamp& stamp) {
  const Counter first = entry.stamps.front().answer.counter;
  const Counter reading = stamp.answer.counter;
  if (first < Counter{} || reading < Counter{} || stamp.answer.reason == Reason::earlier_capture)
    return std::nullopt;
  return std::abs(reading - first) <= kFurthestReading ? std::optional(reading - first) : std::nullopt;
}

Nanos carried(Nanos step, std::int64_t gain_ppm) { return step + divide_down(step * gain_ppm, kMillion); }

template <class T>
std::optional<Interval<T>> shifted(const std::optional<Interval<T>>& bounds, Nanos by) {
  if (!bounds) return std::nullopt;
  return Interval<T>{bounds->earliest + by, bounds->latest + by};
}

/// The group that a receipt's `group_interval` is about.
std::optional<GroupId> first_group(const Entry& entry) {
  for (const Stamp& stamp : entry.stamps) {
    if (stamp.answer.group_interval) return stamp.answer.group;
  }
  return std::nullopt;
}

bool names_group(const Answer& answer, std::optional<GroupId> group) {
  return answer.group_interval && answer.group == group;
}

/// A holder that has yet to get the entry's roster knows only the first half of its group's name.
bool is_in(const Answer& own, std::optional<GroupId> group) {
  return group == own.group || group == GroupId(own.group.high);
}

/// The least bounds at the first reading that, once carried, hold everything added.
template <class T>
class Cover {
 public:
  void add(const std::optional<Interval<T>>& bounds, Nanos carry) {
    lacking_ = lacking_ || !bounds;
    if (const auto moved = shifted(bounds, -carry)) hull_ = hull_.value_or(*moved).hull(*moved);
  }
  [[nodiscard]] std::optional<Interval<T>> bounds() const { return lacking_ ? std::nullopt : hull_; }

 private:
  std::optional<Interval<T>> hull_;
  bool lacking_ = false;
};

struct Seen {
  Nanos step = 0;
  Answer answer;  ///< The holder's own.
};

/// The rate of the holder's time against the issuer's counter. Any value is safe; the right one is tightest.
std::int64_t gain_ppm_of(const std::vector<Seen>& seen) {
  const auto [first, last] = std::minmax_element(
      seen.begin(), seen.end(), [](const Seen& a, const Seen& b) { return a.step < b.step; });
  const auto scale = first->answer.group_interval ? &Answer::group_interval : &Answer::interval;
  const auto& from = first->answer.*scale;
  const auto& to = last->answer.*scale;
  const Nanos span = last->step - first->step;
  if (!from || !to || span < kMillisecond) return 0;
  const Nanos gained = std::clamp(to->middle() - from->middle() - span, -span, span);
  return std::clamp(gained * kMillion / span, -kMaxGainPpm, kMaxGainPpm);
}

void vouch(Receipt& receipt, const Entry& entry, std::optional<EraId> era, const std::vector<Seen>& seen) {
  receipt.gain_ppm = gain_ppm_of(seen);
  const auto group = first_group(entry);
  Cover<MeshTime> mesh;
  Cover<MeshTime> of_group;
  Cover<TrueTime> truth;
  for (std::size_t i = 0; i < seen.size(); ++i) {
    const Answer& own = seen[i].answer;
    const Nanos carry = carried(seen[i].step, receipt.gain_ppm);
    mesh.add(own.era == era ? own.interval : std::nullopt, carry);
    truth.add(own.true_interval, carry);
    if (names_group(entry.stamps[i].answer, group))
      of_group.add(is_in(own, group) ? own.group_interval : std::nullopt, carry);
  }
  receipt.reading = {mesh.bounds(), of_group.bounds(), truth.bounds()};
}

}  // namespace

Receipt testify(const Entry& entry, const Digest& hash, DeviceId holder, const Answer& on_arrival,
                const AnswerFor& answer_for) {
  // A receipt gives only its era's number, so it says nothing of a time that would pass for the entry's.
  const bool twin = on_arrival.era.number != 0 && on_arrival.era != entry.era &&
                    (entry.era.name == 0 || entry.era.number == on_arrival.era.number);
  const auto era = twin ? std::nullopt : std::optional(on_arrival.era);
  Receipt receipt{entry.log, entry.seq, hash, holder, era ? on_arrival.interval : std::nullopt};
  receipt.era = on_arrival.era.number;
  std::vector<Seen> seen;
  for (const Stamp& stamp : entry.stamps) {
    const auto step = step_from_first(entry, stamp);
    const auto own = step ? answer_for(stamp.answer.counter) : std::nullopt;
    if (!step || !own) break;
    seen.push_back({*step, *own});
  }
  if (!seen.empty() && seen.size() == entry.stamps.size()) {
    vouch(receipt, entry, era, seen);
    receipt.reading.age = on_arrival.counter - seen.front().answer.counter;
  }
  return fitted(receipt);
}

ReadingBounds bounds_at_stamp(const Receipt& receipt, const Entry& entry, std::size_t index) {
  const Stamp& stamp = entry.stamps.at(index);
  const auto step = step_from_first(entry, stamp);
  if (!step) return {};
  const ReadingBounds& first = receipt.reading;
  const Nanos carry = carried(*step, receipt.gain_ppm);
  ReadingBounds bounds{.interval = shifted(first.interval, carry),
                       .true_interval = shifted(first.true_interval, carry)};
  if (names_group(stamp.answer, first_group(entry)))
    bounds.group_interval = shifted(first.group_interval, carry);
  // No time scale runs a thousandth faster than a sound counter.
  if (first.age) bounds.age = *first.age - *step + divide_up(std::abs(*first.age) + std::abs(*step), 1000);
  return bounds;
}

}  // namespace meshtime
