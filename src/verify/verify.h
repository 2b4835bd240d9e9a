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
  std::optional<KeyTerm> revoked;  ///< Set if its issuer's revocation reaches back to it.
};

/// Throws NotProven for an entry that a revocation reaches back to, unless the receipts, which are untrusted,
/// show that neighbours held it before the revocation was signed.
void require_standing(const Entry& entry, const SignatureCheck& checked, std::span<const Receipt> receipts,
                      const Roster& newest);

/// With no true time: whether the mine's clock puts an entry after its key's revocation, and fewer neighbours
/// signed for it than show that they had not yet heard of that. Nothing then tells it from a thief's.
/// No receipt helps one whose mesh time is after that of the signing.
bool may_follow_revocation(const Entry& entry, std::size_t holders, const Roster& newest);
/// The same by its receipts, which are untrusted.
bool may_follow_revocation(const Entry& entry, std::span<const Receipt> receipts, const Roster& newest);
inline constexpr const char* kMayFollowRevocation =
    "by the mine's clock it was made after its key was revoked, and neither a seal nor its receipts place it "
    "before the update. So a thief may have made it, or that clock was ahead of UTC";

/// Two witnesses deny a stamp. Only an archive shows whether those were near its issuer.
struct Contradicted : NotProven {
  using NotProven::NotProven;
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
  /// Throws BadInput for what is no record at all. `spared`: it is known to be older than any revocation.
  VerifiedRecord verify(ByteView record, std::span<const Receipt> receipts = {}, bool spared = false);

  /// Checks an entry's terms and signature. See also `require_standing`.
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
  /// By roster version and content. When the first is full it replaces the second.
  std::map<std::pair<std::uint32_t, std::string>, PartPtr> fresh_, stale_;
};

/// `Verifier::verify`, for one record.
VerifiedRecord verify_record(ByteView record, RosterPtr newest, std::span<const Receipt> receipts = {});

}  // namespace meshtime
