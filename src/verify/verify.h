// Checks a record offline: its signatures, then its answer, recomputed from its evidence.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "common/base/error.h"
#include "device/record/record.h"
#include "verify/corroboration.h"
#include "verify/standing.h"

namespace meshtime {

struct SignatureCheck {
  Digest hash{};  ///< The entry's.
  std::string
      caution;  ///< To show to the user, if a key was not in good standing or a receipt was set aside.
  /// Its issuer was revoked, and no cover has been shown to hold it. It is then in doubt.
  bool disowned = false;
};

struct VerifiedRecord : Record, SignatureCheck {
  Corroboration corroboration;
};

/// Each entry is judged by the version of the roster that it names, so it outlives its key. Failures throw
/// NotProven with the cause. Remembers opened parts, so it is not thread-safe: use one for each thread.
class Verifier {
 public:
  static constexpr std::size_t kMaxCachedParts = 4096;

  /// `newest` is any version of the mine's roster that is no older than the records.
  explicit Verifier(RosterPtr newest) : newest_(std::move(newest)) {}

  /// Checks everything about the record of a stamp, and holds it against the receipts, which are untrusted.
  /// Throws BadInput for what is no record at all. One that is `disowned` or disputed is still returned.
  VerifiedRecord verify(ByteView record, std::span<const Receipt> receipts = {});

  /// Checks an entry's terms and signature.
  [[nodiscard]] SignatureCheck check_signature(const Entry& entry) const;
  /// Checks the signatures in a stamp's evidence, and that they give exactly its answer. Returns what its
  /// witnesses claimed, of which at most one contradicts it.
  std::vector<v1::WitnessClaim> check_stamp(const Entry& entry, std::size_t index);
  /// The evidence of a stamp, opened.
  std::vector<PartPtr> open_parts(const Entry& entry, std::size_t index);
  /// The roster that an entry was signed under.
  [[nodiscard]] RosterPtr roster_of(const Entry& entry) const;

 private:
  RosterPtr newest_;
  /// By the roster's head and the content. When the first is full it replaces the second.
  std::map<std::pair<Digest, std::string>, PartPtr> fresh_, stale_;
};

/// `Verifier::verify`, for one record.
VerifiedRecord verify_record(ByteView record, RosterPtr newest, std::span<const Receipt> receipts = {});

}  // namespace meshtime
