#include "device/log/journal.h"

#include "device/evidence/trail.h"
#include "device/record/accusation.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxAccused = 256;
constexpr std::size_t kMaxUnsynced = 32;
constexpr Nanos kAccusationEvery = 300 * kSecond;
constexpr Nanos kAccusationsAtOnce = 8;

}  // namespace

void Journal::add_trail(Bytes trail) {
  if (trails_.size() == kMaxNotes) trails_.erase(trails_.begin());
  if (trail.size() <= kMaxNoteBytes) trails_.push_back({NoteKind::trail, std::move(trail)});
  write_trails(kTrailsPerWrite);
}

void Journal::write_trails(std::size_t least) {
  if (trails_.size() < least || !writable()) return;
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
  const bool rationed = accused.paid_at - context_.now > (kAccusationsAtOnce - 1) * kAccusationEvery;
  if (accusation.cleared ? !accused.logged_as_flagged : rationed) return;
  if (!accusation.cleared) accused.paid_at = std::max(accused.paid_at, context_.now) + kAccusationEvery;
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
  const OpenedEntry open = writer_.seal({.notes = std::move(notes)}, {});
  store_.put(open, {}, false, [this](DiskResult&) { --unsynced_; });
  if (!far) store_.note_far(writer_.log(), {open.entry.seq, open.entry.seq + 1});
}

}  // namespace meshtime
