// A set of places in a log, as sorted ranges.
#pragma once

#include <optional>
#include <vector>

#include "device/record/ids.h"

namespace meshtime {

/// It is exact, however many ranges that takes.
class RangeSet {
 public:
  struct Range {
    Seq first = 0;
    Seq end = 0;
    friend bool operator==(Range, Range) = default;
  };

  RangeSet() = default;
  RangeSet(Seq first, Seq end) { add({first, end}); }
  explicit RangeSet(Range range) { add(range); }

  void add(Range range);
  void remove(Range range);
  [[nodiscard]] bool contains(Seq seq) const { return gap_from(seq).first != seq; }
  /// The first run of absent places at or after `seq`. The last run ends at `kMaxSeq` + 1.
  [[nodiscard]] Range gap_from(Seq seq) const;
  /// The first run of places at or after `seq`. It is empty if there is none.
  [[nodiscard]] Range run_from(Seq seq) const;
  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  [[nodiscard]] Seq count() const;
  /// The least place, and one more than the greatest; 0 if there are none.
  [[nodiscard]] Seq first() const { return empty() ? 0 : ranges_.front().first; }
  [[nodiscard]] Seq end() const { return empty() ? 0 : ranges_.back().end; }

  [[nodiscard]] const std::vector<Range>& ranges() const { return ranges_; }

  friend bool operator==(const RangeSet&, const RangeSet&) = default;
  friend RangeSet operator|(const RangeSet& one, const RangeSet& other);
  friend RangeSet operator&(const RangeSet& one, const RangeSet& other);
  friend RangeSet operator-(const RangeSet& one, const RangeSet& other);

  void write(Writer& out) const;
  static RangeSet read(Reader& in);

 private:
  /// The first range that ends after `seq`.
  [[nodiscard]] std::vector<Range>::const_iterator after(Seq seq) const;

  std::vector<Range> ranges_;
};

}  // namespace meshtime
