#include "inquiry/timeline/row_ends.h"

#include <bit>
#include <map>

namespace meshtime::inquiry {

RowEnds::RowEnds(std::span<const Timing* const> rows) : blocks_(1) {
  using Scale = std::tuple<EraId, Name, DeviceId, BootId, Counter>;
  std::map<Scale, std::uint32_t> numbers;
  for (const Timing* timing : rows) {
    Edges& beginnings = beginnings_.emplace_back();
    Edges& ends = blocks_[0].emplace_back();
    const auto add = [&](std::size_t kind, const Scale& scale, const auto& bounds) {
      const std::uint32_t number = numbers.try_emplace(scale, numbers.size() + 1).first->second;
      beginnings.at(kind) = {number, bounds.earliest.ns};
      ends.at(kind) = {number, bounds.latest.ns};
    };
    const Answer& answer = timing->answer;
    if (const auto& mesh = answer.interval; mesh && in_range(mesh))
      add(0, {answer.era, {}, {}, {}, {}}, *mesh);
    if (const auto& truth = answer.true_interval; truth && in_range(truth)) add(1, {}, *truth);
    if (const auto& group = answer.group_interval; group && in_range(group))
      add(2, {answer.era, answer.group, {}, {}, {}}, *group);
    if (const auto& found = timing->hindsight) add(3, {{}, found->name, {}, {}, {}}, found->bounds);
    if (timing->unbroken && !timing->rewound && answer.reason != Reason::own_clock_fault) {
      add(4, {{}, {}, timing->device, answer.boot, timing->unbroken->earliest},
          Interval<Counter>{answer.counter, answer.counter + timing->ratings.tick_ns});
    }
  }
  while (blocks_.back().size() > 1) {
    const std::vector<Edges>& halves = blocks_.back();
    std::vector<Edges> wholes(halves.size() / 2);
    for (std::size_t each = 0; each < wholes.size(); ++each) {
      std::ranges::transform(halves[2 * each], halves[2 * each + 1], wholes[each].begin(),
                             [](Edge a, Edge b) {
                               return a.scale == b.scale ? Edge{a.scale, std::max(a.at, b.at)} : Edge{};
                             });
    }
    blocks_.push_back(std::move(wholes));
  }
}

bool RowEnds::is_before(const Edges& ends, std::size_t later) const {
  // `compare` rounds a gap of 1 ns to none.
  return !std::ranges::equal(ends, beginnings_[later], [](Edge end, Edge beginning) {
    return end.scale == 0 || end.scale != beginning.scale || end.at + 1 >= beginning.at;
  });
}

std::size_t RowEnds::proven_from(std::size_t first, std::size_t end, std::size_t later) const {
  for (std::size_t size = std::bit_floor(end - first); size > 0; size /= 2) {
    if (first % size == 0 && is_before(blocks_[std::bit_width(size) - 1][first / size], later)) return size;
  }
  return 0;
}

std::size_t RowEnds::proven_until(std::size_t first, std::size_t end, std::size_t later) const {
  for (std::size_t size = std::bit_floor(end - first); size > 0; size /= 2) {
    if (end % size == 0 && is_before(blocks_[std::bit_width(size) - 1][end / size - 1], later)) return size;
  }
  return 0;
}

}  // namespace meshtime::inquiry
