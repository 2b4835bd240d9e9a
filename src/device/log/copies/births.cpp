#include "device/log/copies/births.h"

#include <algorithm>

namespace meshtime {

void Births::note(Seq end, Uptime now) {
  if (end <= end_) return;
  if (marks_.empty() || now - marks_.back().at >= kSecond / 2) marks_.push_back({end_, now});
  end_ = end;
  if (marks_.size() <= kMaxMarks) return;
  // The mark goes whose loss makes its entries seem older by the least share.
  const auto harm = [&](auto mark) {
    return static_cast<double>((mark + 1)->at - (mark - 1)->at) /
           static_cast<double>(now - (mark + 1)->at + kSecond);
  };
  auto going = marks_.begin() + 1;
  for (auto mark = going; mark + 1 != marks_.end(); ++mark) {
    if (harm(mark) < harm(going)) going = mark;
  }
  marks_.erase(going);
}

Uptime Births::of(Seq seq, Uptime now) const {
  return seq < end_ ? (std::ranges::upper_bound(marks_, seq, {}, &Mark::first) - 1)->at : now;
}

Seq Births::first_since(Uptime then) const {
  const auto mark = std::ranges::lower_bound(marks_, then, {}, &Mark::at);
  return mark == marks_.end() ? end_ : mark->first;
}

}  // namespace meshtime
