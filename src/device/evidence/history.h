// The grounds that a device has had lately, so that a past reading is answered as tightly as it was then.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "device/evidence/part.h"

namespace meshtime {

class History {
 public:
  /// Each is kept for `kHistory` after it gave way, so the pace of rounds limits their number.
  void add(const Grounds& grounds, Counter now);
  /// Leaves no grounds from that reading on.
  void withdraw_from(Counter reading) { add({}, reading); }
  void clear() { entries_.clear(); }

  /// The grounds at that reading. They are empty before the first.
  [[nodiscard]] const Grounds& at(Counter reading) const;
  [[nodiscard]] const Grounds& latest() const { return at(Counter::never()); }
  /// The parts from which `conclude` gives the same answer. An unchanged part is the same pointer.
  [[nodiscard]] Evidence evidence(const Grounds& grounds, Counter reading, bool has_time,
                                  const Ratings& ratings) const;

 private:
  struct Encoded {
    std::shared_ptr<const void> source;
    Role role = Role::group;
    SharedBytes bytes;
  };

  template <class Source>
  SharedBytes encoded(Role role, const std::shared_ptr<const Source>& source) const;

  Grounds none_;
  std::deque<std::pair<Counter, Grounds>> entries_;
  mutable std::vector<Encoded> encoded_;  ///< Most recently used last.
};

}  // namespace meshtime
