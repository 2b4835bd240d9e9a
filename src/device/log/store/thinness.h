// How far the entries of a log fall short of being fully witnessed.
#pragma once

#include <array>

#include "device/log/store/range_set.h"
#include "device/record/receipt.h"

namespace meshtime {

inline bool dates_its_entry(const Receipt& receipt) { return receipt.reading.age || receipt.version == 1; }

/// An entry earns a mark for each of two holders' receipts, and another for each of two that date it. So the
/// loss of any receipt that matters shows as a lost mark.
struct Thinness {
  static constexpr std::size_t kMarks = 4;

  /// The places that lack more than so many marks. Each set lies within the one before.
  std::array<RangeSet, kMarks> lacking;

  /// An entry has these receipts, each from another holder.
  void add(Seq seq, std::span<const Receipt> receipts);
  [[nodiscard]] const RangeSet& any() const { return lacking[0]; }
  /// The places that lack more here than there.
  [[nodiscard]] RangeSet worse_than(const Thinness& other) const;
  [[nodiscard]] Thinness within(const RangeSet& places) const;
  /// For these places, takes what the other says.
  void replace(const RangeSet& places, const Thinness& other);

  void write(Writer& out) const;
  static Thinness read(Reader& in);

  friend bool operator==(const Thinness&, const Thinness&) = default;
};

}  // namespace meshtime
