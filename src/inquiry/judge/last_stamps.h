// The last stamps of a start that nothing shows to have run on. Had its counter just stood still, nobody had
// the time to say so.
#pragma once

#include <deque>

#include "device/record/entry.h"
#include "device/record/receipt.h"
#include "inquiry/findings.h"

namespace meshtime::inquiry {

class FlagBook;

/// Tells the finding from others of its kind, which earlier releases knew.
bool is_of_last_stamps(const Finding& finding);

class LastStamps {
 public:
  /// Takes a log's entries in order, each with its receipts.
  void take(const Entry& entry, const std::vector<Receipt>& receipts, const MineRules& rules);
  /// Takes what the start's other log shows, and how the start is known to have ended.
  void finish(const LastStamps& journal, MeshTime signed_until, bool was_cut_short, const MineRules& rules);
  /// Those that no neighbour's trail has checked either. The device may yet speak for them, until the archive
  /// has anything from after that was due. One that gateways add to as they go has reached `fed_until`.
  void report(const LogId& log, const FlagBook& flags, std::optional<MeshTime> fed_until,
              const Report& report) const;
  [[nodiscard]] bool empty() const { return unchecked_.empty(); }
  auto kept() { return std::tie(newest_, unchecked_, was_cut_short_); }

 private:
  /// By its last stamp that has a time.
  struct Unchecked {
    Seq seq = 0;
    Counter reading;
    MeshTime time;
    bool can_be_closed = true;  ///< By a head. No log of 0.4 or earlier can.

    auto kept() { return std::tie(seq, reading, time, can_be_closed); }
  };

  std::optional<Counter> newest_;
  std::deque<Unchecked> unchecked_;
  bool was_cut_short_ = false;
};

}  // namespace meshtime::inquiry
