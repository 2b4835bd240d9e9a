// Finds the entries of one log that were made while its issuer may have been faulty.
#pragma once

#include <deque>

#include "inquiry/findings.h"
#include "inquiry/flags.h"

namespace meshtime::inquiry {

class Suspicion {
 public:
  Suspicion(const FlagBook& flags, const Report& report)
      : flags_(flags), accused_(report), admitted_(report) {}

  /// Takes a log's entries in order, each with its receipts.
  void take(const Entry& entry, const std::vector<Receipt>& receipts);
  void finish();

 private:
  const FlagBook& flags_;
  Runs accused_;
  Runs admitted_;
  std::deque<std::pair<Seq, Counter>> recent_;  ///< The entries of the last `kFlagDelay`.
};

}  // namespace meshtime::inquiry
