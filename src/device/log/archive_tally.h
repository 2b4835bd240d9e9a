// Works out what an archive has of one log, from its entries and receipts. Not in the firmware.
#pragma once

#include <map>

#include "device/log/cable.h"

namespace meshtime {

/// Removes the entries that their issuer has not signed, as a real archive does.
void drop_unsigned_entries(ArchiveBatch& batch, const Roster& roster);

/// It takes them in any order.
class ArchiveTally {
 public:
  void add_entry(Seq seq) { held_.add({seq, seq + 1}); }
  /// For an entry that is being read again.
  void add_signature(Seq seq, const Signature& signature) { signatures_.emplace(seq, signature); }
  void add_receipt(const Receipt& receipt);
  /// For an archive that keeps every row, and checks none.
  LogHolding add(const ArchiveBatch& batch);
  /// The span is about to be read again. Returns what was known of it.
  RangeSet forget(RangeSet::Range span);
  /// With the signatures in `reread`.
  [[nodiscard]] LogHolding holding(const LogId& log, RangeSet::Range reread = {}) const;

 private:
  /// The places that one holder has signed for, and that two have.
  struct Signers {
    RangeSet one;
    RangeSet two;
    std::map<Seq, DeviceId> only;

    void add(const Receipt& receipt);
  };

  RangeSet held_;
  Signers signed_;
  Signers dated_;
  EntrySignatures signatures_;
};

}  // namespace meshtime
