#include "device/log/range_set.h"

#include <algorithm>
#include <utility>

namespace meshtime {

void RangeSet::add(Range range) {
  if (range.first >= range.end) return;
  auto at = std::find_if(ranges_.begin(), ranges_.end(), [&](Range old) { return old.end >= range.first; });
  while (at != ranges_.end() && at->first <= range.end) {
    range = {std::min(range.first, at->first), std::max(range.end, at->end)};
    at = ranges_.erase(at);
  }
  ranges_.insert(at, range);
  if (ranges_.size() <= kMaxRanges) return;
  ranges_.erase(std::min_element(ranges_.begin(), ranges_.end(),
                                 [](Range a, Range b) { return a.end - a.first < b.end - b.first; }));
}

void RangeSet::remove(Range range) {
  if (range.first >= range.end) return;
  for (const Range old : std::exchange(ranges_, {})) {
    add({old.first, std::min(old.end, range.first)});
    add({std::max(old.first, range.end), old.end});
  }
}

RangeSet::Range RangeSet::gap_from(Seq seq) const {
  for (const Range range : ranges_) {
    if (seq < range.first) return {seq, range.first};
    seq = std::max(seq, range.end);
  }
  return {seq, kMaxSeq + 1};
}

RangeSet::Range RangeSet::run_from(Seq seq) const {
  const auto run = std::ranges::find_if(ranges_, [&](Range range) { return range.end > seq; });
  return run == ranges_.end() ? Range{seq, seq} : Range{std::max(seq, run->first), run->end};
}

Seq RangeSet::count() const {
  Seq count = 0;
  for (const Range range : ranges_) count += range.end - range.first;
  return count;
}

RangeSet operator|(RangeSet one, const RangeSet& other) {
  for (const RangeSet::Range range : other.ranges_) one.add(range);
  return one;
}

RangeSet operator&(const RangeSet& one, const RangeSet& other) {
  RangeSet both;
  for (const RangeSet::Range a : one.ranges_) {
    for (const RangeSet::Range b : other.ranges_)
      both.add({std::max(a.first, b.first), std::min(a.end, b.end)});
  }
  return both;
}

RangeSet operator-(const RangeSet& one, const RangeSet& other) {
  RangeSet rest;
  for (const RangeSet::Range range : one.ranges_) {
    for (auto gap = other.gap_from(range.first); gap.first < range.end; gap = other.gap_from(gap.end))
      rest.add({gap.first, std::min(gap.end, range.end)});
  }
  return rest;
}

void RangeSet::write(Writer& out) const {
  out.varint(ranges_.size());
  for (const Range range : ranges_) {
    out.varint(range.first);
    out.varint(range.end);
  }
}

RangeSet RangeSet::read(Reader& in) {
  RangeSet set;
  for (std::size_t left = in.varint(kMaxRanges); left > 0; --left) {
    set.add({in.varint(kMaxSeq), in.varint(kMaxSeq + 1)});
  }
  return set;
}

}  // namespace meshtime
