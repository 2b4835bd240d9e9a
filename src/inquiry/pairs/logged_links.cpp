#include "inquiry/pairs/logged_links.h"

#include "device/evidence/trail.h"

namespace meshtime::inquiry {
namespace {

DenseNote dense_in(const Note& note) {
  return (note.kind == NoteKind::links ? decode_dense_note(note.body) : std::nullopt).value_or(DenseNote{});
}

void add_link(LoggedLinks& trail, const DenseLink& link) {
  if (link.device != trail.member.device &&
      std::ranges::count(trail.links, link.device, &DenseLink::device) == 0 &&
      link.theirs.width() <= kSecond && std::abs(link.theirs.earliest) <= kMaxCounter)
    trail.links.push_back(link);
}

}  // namespace

std::optional<Interval<Nanos>> LoggedLinks::link_to(StartTag start) const {
  const auto found = std::ranges::find(links, start.first, &DenseLink::device);
  return found != links.end() && found->start == start.second ? std::optional(found->theirs) : std::nullopt;
}

std::optional<Interval<Nanos>> LoggedLinks::link_to(const LoggedLinks& other) const {
  const auto link = link_to(tag_of(other.member));
  return link && link->widened(kSecond).contains(other.counter) ? link : std::nullopt;
}

std::vector<LoggedLinks> logged_links(const Entry& entry, const Roster& roster) {
  const Freedom freedom = between_devices(roster.rules().ratings, false, false);
  const DeviceId device = entry.log.device;
  std::vector<LoggedLinks> all;
  for (const Note& note : entry.notes) {
    for (Trail& trail : note.kind == NoteKind::trail ? read_trails(note.body) : std::vector<Trail>()) {
      if (trail.group == 0) continue;
      const Nanos counter = trail.answer.counter.ns;
      trail.answer.era = era_beside(entry, trail.answer.era.number);
      all.push_back({{device, trail.answer.boot}, false, trail.round * kTrailGap, counter, {}, trail.answer});
      for (const TrailLink& link : trail.links) {
        if (link.when.widened(kSecond).contains(counter)) add_link(all.back(), link.at(counter, freedom));
      }
    }
    const DenseNote dense = dense_in(note);
    for (const DenseTrail& trail : dense.trails) {
      all.push_back({{device, dense.boot}, true, trail.round * kDenseGap, trail.counter});
      for (const DenseLink& link : trail.links) add_link(all.back(), link);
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
