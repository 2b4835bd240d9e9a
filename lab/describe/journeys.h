// How far each stamp's record got, and when.
#pragma once

#include <map>
#include <vector>

#include "lab/check/rows.h"
#include "lab/world/custody.h"
#include "lab/world/mine.h"

namespace meshtime::lab {

class Journeys {
 public:
  struct Step {
    Nanos at = 0;
    Custody::Kind kind = Custody::Kind::saved;
    std::uint32_t who = 0;  ///< The witness of a receipt, and otherwise the device.
  };

  /// In any order of time.
  void add(const Custody& change);
  /// Sets the stamps' `archived_ns`, `witnessed_ns` and `clear_ns`. The outcome must have its events, and the
  /// mine must be planned up to `end`.
  void describe(const Mine& mine, Nanos end, check::Outcome& outcome) const;

 private:
  std::map<std::pair<LogId, Seq>, std::vector<Step>> steps_;
};

}  // namespace meshtime::lab
