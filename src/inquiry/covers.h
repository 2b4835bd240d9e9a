// Which of the entries of revoked devices in an archive lie under the authority's covers.
#pragma once

#include "inquiry/archive.h"
#include "verify/cover.h"

namespace meshtime::inquiry {

/// An excerpt's rows with the proof of an entry's cover.
inline constexpr Table kCoverTable{'V'};

/// Safe from any thread.
class CoverBook {
 public:
  using Place = std::tuple<LogId, Seq, Digest>;

  /// Reads every covered run, and an excerpt's proofs.
  explicit CoverBook(const Archive& archive);

  /// True unless the entry's issuer is revoked and nothing shows that a cover holds it.
  [[nodiscard]] bool stands(const Entry& entry) const;
  /// Whether a cover is shown to hold the entry with that place and hash.
  [[nodiscard]] bool holds(const LogId& log, Seq seq, const Digest& hash) const;
  /// Absent unless it is covered, and the archive holds the whole of that run or a proof.
  [[nodiscard]] std::optional<CoverProof> proof(const LogId& log, Seq seq, const Digest& hash) const;
  /// The proofs for the entries in a span, as an excerpt keeps them.
  [[nodiscard]] std::vector<Row> proof_rows(const LogSpan& span) const;
  /// Absent unless such a row proves what it says.
  static std::optional<std::pair<Place, CoverProof>> open_row(const Row& row, const Roster& roster);

 private:
  RosterPtr roster_;
  std::map<Place, std::shared_ptr<const CoverTree>> covered_;  ///< Null where part of the run is missing.
  std::map<Place, CoverProof> proofs_;
};

}  // namespace meshtime::inquiry
