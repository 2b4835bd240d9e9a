#include "device/lineage/journal.h"

#include "device/record/accusation.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxAccused = 256;
constexpr std::size_t kMaxUnsynced = 32;

}  // namespace

void Journal::add_trail(Bytes trail) { add({NoteKind::trail, std::move(trail)}); }

void Journal::add_accusation(const Accusation& accusation, const Answer& answer) {
  if (accused_.size() >= kMaxAccused && !accused_.contains(accusation.accused))
    accused_.erase(accused_.begin());
  Accused& accused = accused_[accusation.accused];
  if (accusation.cleared ? !accused.logged_as_flagged : !accused.allowance.take(context_.now)) return;
  if (add({NoteKind::accusation, encode_accusation({accusation, answer.interval})})) {
    accused.logged_as_flagged = !accusation.cleared;
  }
}

bool Journal::add(Note note) {
  const bool writable = unsynced_ < kMaxUnsynced && context_.disk.failure(context_.now).empty();
  if (!writable || note.body.size() > kMaxNoteBytes) return false;
  ++unsynced_;
  const OpenedEntry sealed = writer_.seal({.notes = {std::move(note)}}, {});
  store_.put(sealed.parcel, false, {}, [this](DiskResult&) { --unsynced_; });
  return true;
}

}  // namespace meshtime
