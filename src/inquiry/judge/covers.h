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

  /// Reads a device's covered runs, and an excerpt's proofs, when they are first wanted. The archive must
  /// outlive it.
  explicit CoverBook(const Archive& archive) : archive_(archive), roster_(archive.roster()) {}

  /// `Verifier::check_signature`, with the archive's proof of any cover.
  [[nodiscard]] SignatureCheck check_entry(const Verifier& verifier, const Entry& entry) const;

  /// True unless the entry's issuer is revoked and nothing shows that a cover holds it.
  [[nodiscard]] bool stands(const Entry& entry) const;
  /// Whether a cover is shown to hold the entry with that place and hash.
  [[nodiscard]] bool holds(const LogId& log, Seq seq, const Digest& hash) const;
  /// Absent unless it is covered, and the archive or its shelves hold the whole of that run, or a proof.
  [[nodiscard]] std::optional<CoverProof> proof(const LogId& log, Seq seq, const Digest& hash) const;
  /// The proofs for the entries in a span, as an excerpt keeps them. Counts the covered ones that have none.
  [[nodiscard]] std::vector<Row> proof_rows(const LogSpan& span, std::uint64_t& unproven) const;
  /// Absent unless such a row proves what it says.
  static std::optional<std::pair<Place, CoverProof>> open_row(const Row& row, const Roster& roster);

 private:
  struct Covered {
    std::once_flag read;
    std::map<Place, std::shared_ptr<const CoverTree>> trees;  ///< Null where part of the run is missing.
    std::map<Place, CoverProof> proofs;
  };

  const Covered& of(DeviceId device) const;
  void read(DeviceId device, Covered& covered) const;
  /// The same archive with its shelves, which only a proof needs. Null if nothing is retired.
  const CoverBook* with_shelves() const;

  const Archive& archive_;
  RosterPtr roster_;
  mutable std::mutex mutex_;
  mutable std::map<DeviceId, Covered> devices_;
  mutable std::once_flag shelves_opened_;
  mutable std::unique_ptr<Archive> shelved_archive_;
  mutable std::unique_ptr<CoverBook> shelved_;
};

}  // namespace meshtime::inquiry
