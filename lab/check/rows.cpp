#include "lab/check/rows.h"

#include <cmath>

namespace meshtime::check {

void RateExtremes::add(const RateChange& change) {
  const auto size = [](const RateChange& of) {
    return std::max(std::abs(of.against_counter_ppb), std::abs(of.against_true_ppb));
  };
  ++count;
  RateChange& kept = furthest.try_emplace(change.device, change).first->second;
  if (size(change) > size(kept)) kept = change;
}

}  // namespace meshtime::check
