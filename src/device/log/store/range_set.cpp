#include "device/log/store/range_set.h"

#include <algorithm>

namespace meshtime {

std::vector<RangeSet::Range>::const_iterator RangeSet::after(Seq seq) const {
  return std::ranges::upper_bound(ranges_, seq, {}, &Range::end);
}

void RangeSet::add(Range range) {
  if (range.first >= range.end) return;
  if (empty() || range.first > end()) return ranges_.push_back(range);
  const auto first = std::ranges::lower_bound(ranges_, range.first, {}, &Range::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end, {}, &Range::first);
  if (first != last) range = {std::min(range.first, first->first), std::max(range.end, (last - 1)->end)};
  ranges_.insert(ranges_.erase(first, last), range);
}

void RangeSet::remove(Range range) {
  if (run_from(range.first).first < range.end && range.first < end()) *this = *this - RangeSet(range);
}

RangeSet::Range RangeSet::gap_from(Seq seq) const {
  auto next = after(seq);
  if (next != ranges_.end() && next->first <= seq) seq = next++->end;
  return {seq, next == ranges_.end() ? kMaxSeq + 1 : next->first};
}

RangeSet::Range RangeSet::run_from(Seq seq) const {
  const auto run = after(seq);
  return run == ranges_.end() ? Range{seq, seq} : Range{std::max(seq, run->first), run->end};
}

Seq RangeSet::count() const {
  Seq count = 0;
  for (const Range range : ranges_) count += range.end - range.first;
  return count;
}

RangeSet operator|(const RangeSet& one, const RangeSet& other) {
  RangeSet either;
  for (auto a = one.ranges_.begin(), b = other.ranges_.begin();
       a != one.ranges_.end() || b != other.ranges_.end();) {
    const bool a_is_next = b == other.ranges_.end() || (a != one.ranges_.end() && a->first < b->first);
    either.add(a_is_next ? *a++ : *b++);
  }
  return either;
}

RangeSet operator&(const RangeSet& one, const RangeSet& other) {
  RangeSet both;
  for (const RangeSet::Range a : one.ranges_) {
    for (auto b = other.after(a.first); b != other.ranges_.end() && b->first < a.end; ++b)
      both.add({std::max(a.first, b->first), std::min(a.end, b->end)});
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
  for (std::size_t left = in.varint(in.rest().size()); left > 0 && in.ok(); --left) {
    const Range range{in.varint(kMaxSeq), in.varint(kMaxSeq + 1)};
    if (range.first < set.end()) in.fail();
    set.add(range);
  }
  return set;
}

}  // namespace meshtime
