// Finds the entries of one log that were made while its issuer may have been faulty.
#pragma once

#include <deque>

#include "inquiry/findings.h"
#include "inquiry/judge/counters.h"
#include "inquiry/judge/flag_queries.h"

namespace meshtime::inquiry {

class Suspicion {
 public:
  Suspicion(const FlagBook& flags, const CounterBook& counters, FlagQueries& queries, const Report& report)
      : flags_(flags), counters_(counters), queries_(queries), accused_(report), admitted_(report) {}

  /// Takes a log's entries in order, each with its receipts.
  void take(const Entry& entry, const std::vector<Receipt>& receipts);
  void finish();
  auto kept() { return std::tie(accused_, admitted_, recent_); }

 private:
  const FlagBook& flags_;
  const CounterBook& counters_;
  FlagQueries& queries_;
  Runs accused_;
  Runs admitted_;
  std::deque<std::pair<Seq, Counter>> recent_;  ///< The entries of the last `kFlagDelay`.
};

}  // namespace meshtime::inquiry
