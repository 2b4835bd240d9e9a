// The grounds that a device has had lately, so that a past reading is answered as tightly as it was then.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "device/evidence/kept_bearing.h"
#include "device/evidence/part.h"

namespace meshtime {

class History {
 public:
  /// Each is kept for `kHistory` after it gave way, so the pace of rounds limits their number.
  void add(const Grounds& grounds, Counter now);
  /// Leaves no grounds from that reading on.
  void withdraw_from(Counter reading) { add({}, reading); }
  void clear();
  [[nodiscard]] Counter renewed_at() const { return entries_.empty() ? Counter{} : entries_.back().since; }

  /// The grounds at that reading. They are empty before the first, and valid until the next call for
  /// another reading.
  [[nodiscard]] const Grounds& at(Counter reading) const;
  [[nodiscard]] const Grounds& latest() const { return latest_; }
  /// The parts from which `conclude` gives the same answer. An unchanged part is the same pointer.
  [[nodiscard]] Evidence evidence(const Grounds& grounds, Counter reading, bool has_time,
                                  const Ratings& ratings) const;

 private:
  using Kept = std::shared_ptr<KeptBearing>;
  /// `Grounds`, in small.
  struct Entry {
    Counter since;
    std::shared_ptr<const Datum> group_datum, other_datum;
    Kept group, other, truth;
    std::optional<Mark> mark;
    Seam seam{};
  };
  struct Encoded {
    std::shared_ptr<const void> source;
    Role role = Role::group;
    SharedBytes bytes;
  };

  Kept keep(const std::shared_ptr<const Bearing>& bearing);
  std::shared_ptr<const Bearing> recall(const Kept& kept) const;
  void pack_unused() const;
  template <class Source>
  SharedBytes encoded(Role role, const std::shared_ptr<const Source>& source) const;

  std::deque<Entry> entries_;
  Grounds latest_;
  std::shared_ptr<const MineRules> rules_;  ///< Of the last bearing.
  mutable Grounds recalled_;
  mutable std::vector<Kept> unpacked_;
  mutable std::vector<Encoded> encoded_;  ///< Most recently used last.
  mutable std::pair<Seam, SharedBytes> encoded_seam_;
};

}  // namespace meshtime
