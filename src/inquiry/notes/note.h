// A note that ties a run of one device's stamps to its better answers before and after them. It carries those
// answers as signed records, so its bounds are recomputed and not believed. See docs/formats-archive.md.
#pragma once

#include "device/wire/datum.h"
#include "inquiry/notes/hindsight.h"
#include "inquiry/order.h"
#include "verify/verify.h"

namespace meshtime::inquiry {

inline constexpr std::size_t kMaxLandmarks = 2;
inline constexpr std::int64_t kMaxExcessPpb = 1000 * kPpm;
inline constexpr Nanos kMaxSlack = 1000 * kSecond;
inline constexpr std::size_t kMaxSignedNoteBytes = kMaxLandmarks * kMaxRecordBytes + 256;

/// The entry that a landmark was taken from.
struct LandmarkEntry {
  StampId id;
  Digest item{};                      ///< Its digest in an archive's tree.
  std::optional<Digest> needs_cover;  ///< Its hash, if its issuer is revoked.
};

/// How closely neighbours watched a counter, from a note's first instant to its last.
struct Watch {
  bool unwatched = false;       ///< Nobody did, so the note only gives an estimate.
  Nanos slack = 0;              ///< Steps that add up to this may have passed unseen.
  std::int64_t excess_ppb = 0;  ///< Beside those, its rate may have been this far outside its rating.

  friend bool operator==(const Watch&, const Watch&) = default;
};

struct OpenNote {
  Bytes bytes;
  Member issuer;
  Interval<Counter> span;         ///< The stamps that it is about.
  std::vector<Answer> landmarks;  ///< In the order of their counters, each widened by the note's slack.
  std::vector<LandmarkEntry> origins;
  std::vector<Bytes> records;  ///< Of the landmarks.
  Watch watch;
  /// Set by an archive for a note that starts before the counter was watched, as earlier releases wrote them.
  std::optional<Counter> watched_from;
  bool allows_for_steps = true;  ///< Those of earlier releases do not.
  bool amended = false;          ///< An archive has shown that it proves less than it says.
  /// It vouches only that it found no sign of a fault in the issuer's counter, from landmark to stamp.
  PublicKey signer{};
  /// A note that has this narrows no interval. It gives hindsight time, and its landmarks are at the knots.
  std::optional<Passage> passage;
};

/// The stamp of an entry that has this index, or the trail of a journal's entry.
Bytes encode_landmark(const Entry& entry, std::size_t index);
/// Of a passage it takes only the knots and their slacks.
Bytes sign_note(const Member& issuer, Interval<Counter> span, const std::vector<Bytes>& landmarks,
                const KeyPair& key, Watch watch = {}, const Passage* passage = nullptr);
/// Checks the note's signature and its landmarks. Throws NotProven.
OpenNote open_note(ByteView note, Verifier& verifier);

/// Whether other devices' hindsight time may rest on it.
inline bool is_a_voters(const OpenNote& note) {
  return note.passage && std::ranges::count(note.passage->voters, note.issuer.device) > 0;
}

/// Amends the note, unless it allows for as much already.
void allow_for(OpenNote& note, Watch watch);
/// Notes that say what an amended one proves.
std::vector<Bytes> sign_again(const OpenNote& note, const KeyPair& key);

bool covers(const OpenNote& note, const Timing& timing);

enum class Narrowing : std::uint8_t { not_covered, applied, conflict };

/// Narrows the mine-wide and true-time bounds of a stamp, or gives it an estimate. Changes nothing unless
/// it returns `applied`.
Narrowing apply_note(const OpenNote& note, const Roster& roster, Timing& timing);

}  // namespace meshtime::inquiry
