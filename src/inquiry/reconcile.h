// Writes the notes that narrow stamps made in holdover, unsynchronized or without an anchor.
#pragma once

#include <atomic>

#include "inquiry/archive.h"
#include "inquiry/note.h"

namespace meshtime::inquiry {

struct ReconcileCounts {
  std::atomic<std::uint64_t> devices;        ///< Finished so far.
  std::atomic<std::uint64_t> records;        ///< Looked at.
  std::atomic<std::uint64_t> notes;          ///< Written.
  std::atomic<std::uint64_t> narrower;       ///< Records that now have a narrower mine-wide interval,
  std::atomic<std::uint64_t> dated;          ///< or a first one.
  std::atomic<std::uint64_t> narrower_true;  ///< Those with narrower or first bounds on true time.
  std::atomic<std::uint64_t> withheld;       ///< Notes not written, as the issuer's counter is in doubt.
};

/// Touches no log. A later run replaces the notes of an earlier
/// one.
void reconcile(const Archive& archive, const KeyPair& key, std::size_t threads, ReconcileCounts& counts);

/// The notes on one device that hold.
class NoteBook {
 public:
  /// A note that does not verify is left out, and its fault is added to `problems`.
  NoteBook(const std::vector<Bytes>& notes, const RosterPtr& roster, std::vector<std::string>& problems);

  /// Applies every note that covers the stamp, and returns their places in the list that this was made from.
  std::vector<std::size_t> apply(Timing& timing) const;
  [[nodiscard]] const OpenNote& at(std::size_t place) const { return notes_.at(place); }

 private:
  RosterPtr roster_;
  std::map<std::size_t, OpenNote> notes_;
};

}  // namespace meshtime::inquiry
