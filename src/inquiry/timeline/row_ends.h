// Finds long runs of rows that ended before another began, without comparing each.
#pragma once

#include <array>
#include <span>

#include "inquiry/order.h"

namespace meshtime::inquiry {

/// A run counts only if all its rows share one scale with the later row, and end on that before it begins. So
/// the order rests on those two issuers' words, and on no row between. verifier/row_ends.py must find the
/// same.
class RowEnds {
 public:
  explicit RowEnds(std::span<const Timing* const> rows);

  /// How many rows from `first` on, and before `end`, one block shows to have come before row `later`.
  [[nodiscard]] std::size_t proven_from(std::size_t first, std::size_t end, std::size_t later) const;
  /// Likewise, of those that come last before `end`.
  [[nodiscard]] std::size_t proven_until(std::size_t first, std::size_t end, std::size_t later) const;

 private:
  struct Edge {
    std::uint32_t scale = 0;  ///< Numbered from 1. A block has none unless all its rows have the same.
    Nanos at = 0;
  };
  /// In mesh, true, group and hindsight time, and by the counter.
  using Edges = std::array<Edge, 5>;

  [[nodiscard]] bool is_before(const Edges& ends, std::size_t later) const;

  std::vector<Edges> beginnings_;
  /// For each n, the latest ends of each whole block of 2^n rows.
  std::vector<std::vector<Edges>> blocks_;
};

}  // namespace meshtime::inquiry
