// One signed step of a device's log. Stamps close in time share an entry, and so its signature and evidence.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/answer.h"
#include "device/record/ids.h"
#include "device/record/label.h"
#include "device/roster/roster.h"

namespace meshtime {

/// Of the entries that devices sign. Earlier ones are still read.
inline constexpr std::uint8_t kEntryVersion = 3;
inline constexpr std::size_t kMaxParts = 15;
inline constexpr std::size_t kMaxPartBytes = 16'384;
inline constexpr std::size_t kMaxNotes = 16;
inline constexpr std::size_t kMaxNoteBytes = 8'192;
inline constexpr std::size_t kMaxFollows = 16;

constexpr std::size_t terms_fields(bool first_version) { return first_version ? 11 : 14; }
constexpr std::size_t stamp_fields(std::uint8_t version) { return 9 + 2 * std::size_t{version}; }

/// The terms that version 1 lacks.
struct RosterBinding {
  Digest digest{};  ///< `Roster::head()`, which covers every key and name.
  CalendarKind calendar = CalendarKind::none;
  Nanos calendar_tick = 0;

  friend bool operator==(const RosterBinding&, const RosterBinding&) = default;
};

/// The roster that an entry was signed under, and what its bounds assumed.
struct Terms {
  PublicKey authority{};
  std::uint32_t roster_version = 0;
  Ratings ratings;
  int tolerated_faults = 1;
  std::optional<RosterBinding> binding;

  friend bool operator==(const Terms&, const Terms&) = default;
};

Terms terms_of(const Roster& roster);

struct Stamp {
  Digest digest{};  ///< SHA-256 of the event.
  Answer answer;    ///< Its `boot` is the log's. Its names are whole only after `name_timescales`.
  /// The entry's parts that the answer derives from, in the order that `derive_answer` takes them.
  std::vector<std::uint8_t> parts;
  std::string label;          ///< See device/record/label.h. Empty if there is none.
  std::optional<Bytes> data;  ///< The event itself, if the stamp carries it. `digest` is then its SHA-256.
  bool urgent = false;

  friend bool operator==(const Stamp&, const Stamp&) = default;
};

/// Says that the same device's log of stamps from an earlier start had at least `size` entries.
struct Head {
  BootId boot = 0;
  Seq size = 0;
  Digest hash{};  ///< Of entry `size` - 1.

  friend bool operator==(const Head&, const Head&) = default;
};

enum class NoteKind : std::uint8_t {
  trail = 0,           ///< See device/evidence/trail.h.
  accusation = 1,      ///< See device/record/accusation.h.
  retry_keys = 2,      ///< In a log of stamps. See device/log/store/retry_keys.h.
  head = 3,            ///< In a journal. See device/record/signed_head.h.
  links = 4,           ///< In a journal. See device/evidence/dense_trail.h.
  may_be_retries = 5,  ///< In a log of stamps. See device/record/tries.h.
  parted_ends = 6,     ///< In a log of stamps. See device/record/marks.h.
};

struct Note {
  NoteKind kind = NoteKind::trail;
  Bytes body;

  friend bool operator==(const Note&, const Note&) = default;
};

struct Entry {
  LogId log;
  Seq seq = 0;
  Digest previous{};  ///< The hash of entry `seq` - 1; zeros in the first.
  std::vector<Head> follows;
  Terms terms;
  std::vector<SharedBytes> parts;  ///< Evidence, as `open_part` takes it.
  std::vector<Stamp> stamps;
  std::vector<Note> notes;
  Signature signature{};
  EraId era;  ///< That of its terms. It is not written, so it is known only after `name_timescales`.
  std::uint8_t format = kEntryVersion;  ///< Its version, if its terms have a binding.

  /// Version 2 has no data or urgency. Version 1 has no binding, labels or eras either.
  [[nodiscard]] std::uint8_t version() const { return terms.binding ? format : 1; }
  [[nodiscard]] bool is_urgent() const;
};

/// An entry states only its era's number and the first half of a group's name, as its roster and its evidence
/// give the rest. This fills that in. False, with nothing changed, if `newest` does not hold that roster.
bool name_timescales(Entry& entry, const Roster& newest);
/// The era that a stamp, trail or receipt of a named entry means by this number. Its name is 0 if it is not
/// the entry's own.
EraId era_beside(const Entry& entry, std::uint32_t number);

/// Everything but the signature, as deterministic CBOR: the payload of the entry's records.
Bytes encode_payload(const Entry& entry);
/// For hosts. Throws NotProven unless `encode_payload` gives exactly these bytes for the result.
Entry decode_payload(ByteView payload);

/// The RFC 6962 leaf hash of a payload. It links entries, and names them in receipts and checkpoints.
Digest entry_hash(ByteView payload, const Scheme& scheme);

}  // namespace meshtime
