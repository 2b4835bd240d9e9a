// Receipts for the air. Each is written as its distance from what the stamp itself states, and a run of one
// holder's shares the signature of its last.
#pragma once

#include "device/record/entry.h"
#include "device/record/receipt.h"

namespace meshtime {

/// The receipts of a batch of entries. Its *proofs* hold the signatures, and go before all its testimonies.
class ReceiptRuns {
 public:
  void write_testimony(Writer& out, const Receipt& receipt, const Entry& entry);
  /// Once all testimonies are written. A chain that extends `known` is not given its start.
  void write_proofs(Writer& out, const Digest& known = {}) const;

  // These take untrusted bytes, and check no signature.
  void read_proofs(Reader& in, const Digest& known = {});
  void read_testimony(Reader& in, const Entry& entry, const Digest& hash);
  /// One for each testimony that was read, in order.
  std::vector<Receipt> take();

 private:
  struct Run {
    Receipt proof;  ///< Only its version, holder, chain and signature count.
    Digest end{};
    std::size_t length = 0;
  };

  std::vector<Run> runs_;
  std::vector<Receipt> read_;
  std::vector<std::size_t> run_of_;  ///< For each of those.
};

/// A holder's own receipt, for a reader that has its entry. One with later testimonies is not read, as a liar
/// could swell every upload with them.
void write_short_receipt(Writer& out, const Receipt& receipt, const Entry& entry, const Digest& known = {});
Receipt read_short_receipt(Reader& in, const Entry& entry, const Digest& hash, const Digest& known = {});

}  // namespace meshtime
