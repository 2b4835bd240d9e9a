#include "device/log/stamps/waiting_trails.h"

#include "device/evidence/dense_trail.h"
#include "device/evidence/trail.h"

namespace meshtime {
namespace {

constexpr std::size_t kMostOfAKind = 15;
constexpr std::size_t kMostInherited = 2 * kMostOfAKind;

}  // namespace

void WaitingTrails::add(Note trail) {
  if (count(trail.kind) == kMostOfAKind) own_.erase(std::ranges::find(own_, trail.kind, &Note::kind));
  if (trail.body.size() <= kMaxNoteBytes) own_.push_back(std::move(trail));
}

bool WaitingTrails::inherit(ByteView row) {
  Reader in(row);
  for (std::size_t left = in.varint(row.size()); left > 0; --left) {
    const auto kind = static_cast<NoteKind>(in.byte());
    const ByteView body = in.sized();
    const bool is_trail = kind == NoteKind::trail || kind == NoteKind::links;
    if (in.ok() && is_trail && left <= kMostInherited && body.size() <= kMaxNoteBytes)
      inherited_.push_back({kind, {body.begin(), body.end()}});
  }
  return !inherited_.empty();
}

std::size_t WaitingTrails::count(NoteKind kind) const {
  return static_cast<std::size_t>(std::ranges::count(own_, kind, &Note::kind));
}

std::vector<Note> WaitingTrails::notes() const {
  std::vector<Note> notes = inherited_;
  for (const NoteKind kind : {NoteKind::trail, NoteKind::links}) {
    std::vector<Bytes> bodies;
    for (const Note& each : own_) {
      if (each.kind == kind) bodies.push_back(each.body);
    }
    if (bodies.empty()) continue;
    Bytes joined = kind == NoteKind::trail ? join_trails(bodies) : join_dense_notes(bodies);
    if (joined.size() <= kMaxNoteBytes) bodies = {std::move(joined)};
    for (Bytes& body : bodies) notes.push_back({kind, std::move(body)});
  }
  return notes;
}

Bytes WaitingTrails::row(const Bytes& early_links) const {
  std::vector<Note> all = notes();
  if (!early_links.empty()) all.push_back({NoteKind::trail, early_links});
  Writer out;
  out.varint(all.size());
  for (const Note& note : all) {
    out.byte(static_cast<std::uint8_t>(note.kind));
    out.sized(note.body);
  }
  return out.take();
}

}  // namespace meshtime
