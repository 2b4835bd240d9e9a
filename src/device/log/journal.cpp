#include "device/log/journal.h"

#include "device/evidence/trail.h"
#include "device/record/accusation.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxAccused = 256;
constexpr std::size_t kMaxUnsynced = 32;

}  // namespace

void Journal::add_trail(Bytes trail) {
  if (trails_.size() == kMaxNotes) trails_.erase(trails_.begin());
  if (trail.size() <= kMaxNoteBytes) trails_.push_back({NoteKind::trail, std::move(trail)});
  if (trails_.size() >= kTrailsPerWrite) write_trails();
}

void Journal::write_trails() {
  if (trails_.empty() || !writable()) return;
  std::vector<Bytes> bodies(trails_.size());
  std::transform(trails_.begin(), trails_.end(), bodies.begin(), [](const Note& note) { return note.body; });
  if (Bytes joined = join_trails(bodies); joined.size() <= kMaxNoteBytes)
    trails_ = {{NoteKind::trail, std::move(joined)}};
  add(std::exchange(trails_, {}), false);
}

void Journal::add_accusation(const Accusation& accusation, const Answer& answer) {
  if (accused_.size() >= kMaxAccused && !accused_.contains(accusation.accused))
    accused_.erase(accused_.begin());
  Accused& accused = accused_[accusation.accused];
  if (accusation.cleared ? !accused.logged_as_flagged : !accused.allowance.take(context_.now)) return;
  Note note{NoteKind::accusation, encode_accusation({accusation, answer.interval})};
  if (!writable() || note.body.size() > kMaxNoteBytes) return;
  write_trails();
  add({std::move(note)}, true);
  accused.logged_as_flagged = !accusation.cleared;
}

bool Journal::writable() const {
  return store_.loaded() && unsynced_ < kMaxUnsynced && context_.disk.failure(context_.now).empty();
}

void Journal::add(std::vector<Note> notes, bool far) {
  ++unsynced_;
  const PackedEntry entry = writer_.seal({.notes = std::move(notes)}, {}).parcel;
  store_.put(entry, false, {}, [this](DiskResult&) { --unsynced_; });
  if (!far) store_.update(entry.log, [&](LogState& state) { state.far.add({entry.seq, entry.seq + 1}); });
}

}  // namespace meshtime
