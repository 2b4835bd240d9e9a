// Holds the instants that one log's stamps name against its own order and its neighbours' receipts.
#pragma once

#include <deque>

#include "device/record/entry.h"
#include "device/record/receipt.h"
#include "inquiry/findings.h"

namespace meshtime::inquiry {

/// Takes a log's entries in order, each followed by its receipts, in bounded memory.
class Dating {
 public:
  /// An entry may be signed and witnessed up to `allowed` after its instant.
  Dating(const LogId& log, Nanos allowed, const Report& report)
      : log_(log), allowed_(allowed), report_(report), runs_(report) {}

  /// `linked`: it holds the hash of the entry that was taken last. `genuine` checks the signatures of both.
  void take(const Entry& entry, bool linked, const std::function<bool()>& genuine);
  /// Sound receipts for the entry that was taken last.
  void take(const std::vector<Receipt>& receipts);
  void finish();

 private:
  /// An entry that no receipt has dated yet, and the latest that its earliest stamp can have been.
  struct Undated {
    Seq seq = 0;
    MeshTime latest;
  };

  void give_up(std::size_t keep);

  LogId log_;
  Nanos allowed_;
  const Report& report_;
  Runs runs_;
  std::deque<Undated> undated_;
  std::optional<Counter> newest_;  ///< The greatest reading in the entries so far.
  Seq seq_ = 0;
};

}  // namespace meshtime::inquiry
