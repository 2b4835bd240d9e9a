#include "lab/check/violations.h"

#include <algorithm>

namespace meshtime::check {

void Violations::add(const Breach& breach, Violation violation) {
  Tally& tally = tallies_[breach];
  ++tally.count;
  tally.last_ns = std::max(tally.last_ns, violation.true_ns);
  tally.worst_ns = std::max(tally.worst_ns, violation.by_ns);
  tally.devices.insert(violation.device);
  const auto place = std::partition_point(tally.first.begin(), tally.first.end(), [&](const Violation& kept) {
    return kept.true_ns <= violation.true_ns;
  });
  tally.first.insert(place, std::move(violation));
  if (tally.first.size() > kExamples) tally.first.pop_back();
}

std::uint64_t Violations::total() const {
  std::uint64_t sum = 0;
  for (const auto& [breach, tally] : tallies_) sum += tally.count;
  return sum;
}

}  // namespace meshtime::check
