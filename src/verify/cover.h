// A cover is the authority's checkpoint of a run of a revoked device's entries, which were made before any
// thief had the key. A proof shows that one entry is in such a run. See docs/formats-verdicts.md.
#pragma once

#include <vector>

#include "device/record/ids.h"
#include "device/roster/roster.h"

namespace meshtime {

inline LogId log_of(const LogCover& cover) { return {cover.device, cover.boot, Stream{cover.stream}}; }

struct CoverProof {
  Seq first = 0;  ///< With `end`, the cover's run.
  Seq end = 0;
  std::vector<Digest> path;  ///< RFC 6962's audit path, from the leaf up.
};

Bytes encode_cover_proof(const CoverProof& proof);
/// Checks the form alone.
std::optional<CoverProof> decode_cover_proof(ByteView bytes);

/// Whether the proof, which is untrusted, leads from the entry with this place and hash to a signed cover.
bool proves_cover(const CoverProof& proof, const LogId& log, Seq seq, const Digest& hash,
                  const Roster& newest);

/// The tree over a run of entries.
class CoverTree {
 public:
  /// `hashes` are those of the entries from `first` on. There is at least one.
  CoverTree(const LogId& log, Seq first, std::vector<Digest> hashes, const Scheme& scheme);

  [[nodiscard]] LogCover cover() const;
  /// For a place in the run.
  [[nodiscard]] CoverProof proof(Seq seq) const;

 private:
  LogId log_;
  Seq first_;
  std::vector<std::vector<Digest>> levels_;  ///< From the leaves to the root.
};

}  // namespace meshtime
