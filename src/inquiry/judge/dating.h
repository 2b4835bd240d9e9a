// Holds the instants that one log's stamps name against its own order and its neighbours' receipts.
#pragma once

#include <deque>
#include <set>

#include "device/record/entry.h"
#include "device/record/receipt.h"
#include "inquiry/findings.h"
#include "inquiry/stretches.h"

namespace meshtime::inquiry {

/// However busy the air, a stamp waits no longer than this for its copies.
inline constexpr Nanos kLongestCopying = 20 * kSecond;

/// Takes a log's entries in order, each followed by its receipts, in bounded memory.
class Dating {
 public:
  /// An entry may be signed up to `allowed` after its instant.
  Dating(const Roster& roster, const LogId& log, const Stretches& counter, Nanos allowed,
         const Report& report);

  /// `linked`: it holds the hash of the entry that was taken last. `genuine` checks the signatures of both.
  void take(const Entry& entry, bool linked, const std::function<bool()>& genuine);
  /// The receipts for the entry that was taken last. They date the entries before it too.
  void take(const std::vector<Receipt>& receipts);
  void finish();
  /// Between two places.
  auto kept() { return std::tie(runs_, undated_, newest_); }

 private:
  /// An entry that too few neighbours have dated so far.
  struct Undated {
    Seq seq = 0;
    Counter reading;                 ///< Its earliest stamp's.
    std::optional<MeshTime> latest;  ///< The latest that this stamp can have been.
    std::uint32_t era = 0;
    std::set<DeviceId> in_time;
    bool seen_late = false;
    std::optional<MeshTime> first_seen;

    auto kept() { return std::tie(seq, reading, latest, era, in_time, seen_late, first_seen); }
  };

  [[nodiscard]] bool is_backdated(const Answer& answer, const Answer& newest) const;
  void hear(const Receipt& receipt, Undated& entry) const;
  void give_up_oldest();

  const Roster& roster_;
  LogId log_;
  const Stretches& counter_;
  Nanos allowed_;
  Nanos usual_;  ///< How long after its instant a stamp may be witnessed.
  const Report& report_;
  Runs runs_;
  std::deque<Undated> undated_;
  std::optional<Answer> newest_;  ///< That of the greatest reading in the entries so far.
  RosterPtr named_;               ///< By the last entry.
  std::optional<Counter> first_;  ///< The first reading in the last entry, from which its receipts count.
};

}  // namespace meshtime::inquiry
