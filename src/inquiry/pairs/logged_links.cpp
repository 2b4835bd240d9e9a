#include "inquiry/pairs/logged_links.h"

#include "inquiry/trail_book.h"

namespace meshtime::inquiry {
namespace {

DenseNote dense_in(const Note& note) {
  return (note.kind == NoteKind::links ? decode_dense_note(note.body) : std::nullopt).value_or(DenseNote{});
}

}  // namespace

std::vector<LoggedLinks> logged_links(const Entry& entry, const Roster& roster) {
  const Freedom freedom = between_devices(roster.rules().ratings, false, false);
  std::vector<LoggedLinks> all;
  for (const auto& trails : {linked_trails(entry, roster), inherited_trails(entry, roster)}) {
    for (const SignedTrail& trail : trails) {
      const Nanos counter = trail.answer.counter.ns;
      if (trail.group == 0 || std::abs(counter) > kMaxCounter) continue;
      all.push_back({trail.member, false, trail.round * kTrailGap, counter});
      for (const TrailLink& link : trail.links) all.back().links.push_back(link.at(counter, freedom));
    }
  }
  for (const Note& note : entry.notes) {
    DenseNote dense = dense_in(note);
    for (DenseTrail& trail : dense.trails) {
      all.push_back({{entry.log.device, dense.boot},
                     true,
                     trail.round * kDenseGap,
                     trail.counter,
                     std::move(trail.links)});
    }
  }
  return all;
}

std::vector<Interval<Nanos>> trailed_spans(const Entry& entry) {
  std::vector<Interval<Nanos>> spans;
  for (const Note& note : entry.notes) {
    std::optional<Interval<Nanos>> span;
    const auto add = [&](Nanos time) {
      span = span.value_or(Interval<Nanos>{time, time}).hull({time, time});
    };
    for (const DenseTrail& trail : dense_in(note).trails) add(trail.round * kDenseGap);
    for (const Trail& trail :
         note.kind == NoteKind::trail ? decode_trails(note.body) : std::vector<Trail>()) {
      if (trail.group != 0) add(trail.round * kTrailGap);
    }
    if (span) spans.push_back(*span);
  }
  return spans;
}

}  // namespace meshtime::inquiry
