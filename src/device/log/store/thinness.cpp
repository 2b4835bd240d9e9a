#include "device/log/store/thinness.h"

#include <algorithm>

namespace meshtime {

void Thinness::add(Seq seq, std::span<const Receipt> receipts) {
  const auto dating = static_cast<std::size_t>(std::ranges::count_if(receipts, dates_its_entry));
  const std::size_t marks = std::min(receipts.size(), kMarks / 2) + std::min(dating, kMarks / 2);
  for (std::size_t n = 0; n + marks < kMarks; ++n) lacking[n].add({seq, seq + 1});
}

RangeSet Thinness::worse_than(const Thinness& other) const {
  RangeSet worse;
  for (std::size_t n = 0; n < kMarks; ++n) worse = worse | (lacking[n] - other.lacking[n]);
  return worse;
}

Thinness Thinness::within(const RangeSet& places) const {
  Thinness part;
  part.replace(places, *this);
  return part;
}

void Thinness::replace(const RangeSet& places, const Thinness& other) {
  for (std::size_t n = 0; n < kMarks; ++n) lacking[n] = (lacking[n] - places) | (other.lacking[n] & places);
}

void Thinness::write(Writer& out) const {
  for (const RangeSet& set : lacking) {
    set.write(out);
    if (set.empty()) return;
  }
}

Thinness Thinness::read(Reader& in) {
  Thinness thin{{RangeSet::read(in)}};
  for (std::size_t n = 1; n < kMarks && !thin.lacking[n - 1].empty(); ++n) {
    thin.lacking[n] = RangeSet::read(in);
    if (!(thin.lacking[n] - thin.lacking[n - 1]).empty()) in.fail();
  }
  return thin;
}

}  // namespace meshtime
