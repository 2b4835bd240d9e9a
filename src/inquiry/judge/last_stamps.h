// The last stamps of a start that was cut short. Had its counter just stood still, nobody had the time to say
// so.
#pragma once

#include <deque>

#include "device/record/entry.h"
#include "device/record/receipt.h"
#include "inquiry/findings.h"

namespace meshtime::inquiry {

/// Tells the finding from others of its kind, which earlier releases knew.
bool is_of_last_stamps(const Finding& finding);

class LastStamps {
 public:
  /// Takes a log's entries in order, each with its receipts.
  void take(const Entry& entry, const std::vector<Receipt>& receipts, const MineRules& rules);
  /// Those whose receipts leave room for such a fault. `journal` has taken the start's other log.
  void report(const LogId& log, const LastStamps& journal, const MineRules& rules,
              const Report& report) const;
  auto kept() { return std::tie(newest_, seen_late_); }

 private:
  std::optional<Counter> newest_;
  std::deque<std::pair<Seq, Counter>> seen_late_;  ///< Each with its last reading.
};

}  // namespace meshtime::inquiry
