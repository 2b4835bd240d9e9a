// Receipts for the air. Each is written as its distance from what the stamp itself states, and a run of one
// holder's shares the signature of its last.
#pragma once

#include "device/record/bit_coder.h"
#include "device/record/entry.h"
#include "device/record/receipt.h"

namespace meshtime {

/// Of one entry.
inline constexpr std::size_t kMaxReceiptsSent = 3;

/// Codes the receipts of a batch of entries. Its reader takes untrusted bytes, and checks no signature.
class ReceiptCoder {
 public:
  /// A chain that extends `known` is not given its start.
  explicit ReceiptCoder(const Digest& known = {}) : known_(known) {}

  /// What the receipts of the next entry say. A reader gives none. Those of version 1 cannot be written.
  /// Returns their number.
  std::size_t code(BitCoder& coder, std::span<const Receipt> receipts, const Entry& entry,
                   const Digest& hash);
  /// Ends the batch with the signatures, and returns all its receipts in order.
  std::vector<Receipt> finish(BitCoder& coder);

 private:
  /// In microseconds, how far a holder's bounds on one scale lay from the stamp's.
  using Miss = Interval<Nanos>;
  struct Run {
    Receipt proof;  ///< Only its version, holder, chain and signature count.
    Digest end{};
    std::size_t length = 0;
    Miss beyond_group;  ///< On mesh time, less that on the group's.
  };

  std::size_t code_run(BitCoder& coder, const Receipt& receipt, std::size_t guess);
  void code_testimony(BitCoder& coder, Receipt& receipt, const Entry& entry, Run& run);

  Digest known_;
  std::vector<Run> runs_;
  std::vector<std::pair<Receipt, std::size_t>> coded_;  ///< Each with its run.
  std::size_t count_ = 2;
  Nanos age_ = 0;  ///< In microseconds.
  std::int64_t gain_ppm_ = 0;
  std::uint32_t era_ = 0;
  Scale counts_, places_{1}, eras_, gains_{2}, ages_{17};
  /// For true, group and mesh time at the reading, and for `held`.
  std::array<Scale, 4> edges_{Scale(4), Scale(3), Scale(1), Scale(2)};
  std::array<Odds, 4> is_as_stated_{kMostly, kMostly, kMostly, kMostly};
  Odds extends_{200}, has_age_ = kMostly;
};

/// A holder's own receipt, for a reader that has its entry. One with later testimonies is not read, as a liar
/// could swell every upload with them.
void write_short_receipt(Writer& out, const Receipt& receipt, const Entry& entry, const Digest& known = {});
Receipt read_short_receipt(Reader& in, const Entry& entry, const Digest& hash, const Digest& known = {});

}  // namespace meshtime
