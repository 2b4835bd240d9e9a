// Averages that one wild value cannot move far.
#pragma once

#include <algorithm>
#include <numeric>
#include <span>

#include "common/base/sorting.h"

namespace meshtime {

// With `std::ranges::sort`, GCC 12 warns falsely of small arrays' bounds.
template <class T>
void sort_values(std::span<T> values) {
  if constexpr (kSortsByPlaces) return sort_all(values);
  std::sort(values.begin(), values.end());
}

/// Sorts the values, of which there must be at least one.
template <class T>
T median(std::span<T> values) {
  sort_values(values);
  const T low = values[(values.size() - 1) / 2];
  return low + (values[values.size() / 2] - low) / 2;
}

/// Sorts the values, drops `trim` from each end, and averages the rest. There must be more than 2 * `trim`.
inline double trimmed_mean(std::span<double> values, std::size_t trim) {
  sort_values(values);
  const std::span<double> kept = values.subspan(trim, values.size() - 2 * trim);
  return std::accumulate(kept.begin(), kept.end(), 0.0) / static_cast<double>(kept.size());
}

}  // namespace meshtime
