// A set of places in a log, or of bytes in a message, as sorted ranges.
#pragma once

#include <optional>
#include <vector>

#include "device/record/ids.h"

namespace meshtime {

/// Past `kMaxRanges` it forgets its shortest range, so it suits facts that are safe to forget.
class RangeSet {
 public:
  static constexpr std::size_t kMaxRanges = 48;

  struct Range {
    Seq first = 0;
    Seq end = 0;
  };

  void add(Range range);
  void remove(Range range);
  [[nodiscard]] bool contains(Seq seq) const { return gap_from(seq).first != seq; }
  /// The first run of absent places at or after `seq`. The last run ends at `kMaxSeq` + 1.
  [[nodiscard]] Range gap_from(Seq seq) const;
  /// The first place at or after `seq` that is here and not in `other`.
  [[nodiscard]] std::optional<Seq> first_without(const RangeSet& other, Seq seq) const;
  /// How many places are here and not in `other`.
  [[nodiscard]] Seq count_without(const RangeSet& other) const;

  [[nodiscard]] const std::vector<Range>& ranges() const { return ranges_; }

  void write(Writer& out) const;
  static RangeSet read(Reader& in);

 private:
  std::vector<Range> ranges_;
};

}  // namespace meshtime
