// Writes the notes that narrow stamps made in holdover, unsynchronized or without an anchor.
#pragma once

#include <atomic>

#include "inquiry/archive.h"
#include "inquiry/notes/note.h"

namespace meshtime::inquiry {

struct ReconcileCounts {
  std::atomic<std::uint64_t> devices;        ///< Finished so far.
  std::atomic<std::uint64_t> records;        ///< Looked at.
  std::atomic<std::uint64_t> notes;          ///< Written.
  std::atomic<std::uint64_t> narrower;       ///< Records that now have a narrower mine-wide interval,
  std::atomic<std::uint64_t> dated;          ///< or a first one.
  std::atomic<std::uint64_t> narrower_true;  ///< Those with narrower or first bounds on true time.
  std::atomic<std::uint64_t> estimated;      ///< Those with no time that have an estimate.
  std::atomic<std::uint64_t> hindsight;      ///< Those of the notes that give hindsight time,
  std::atomic<std::uint64_t> in_hindsight;   ///< and the records that they give it to.
  std::atomic<std::uint64_t> withheld;       ///< Notes not written, as the issuer's counter is in doubt.
};

/// Touches no log. A later run replaces the notes of an earlier
/// one.
void reconcile(const Archive& archive, const KeyPair& key, std::size_t threads, ReconcileCounts& counts);

}  // namespace meshtime::inquiry
