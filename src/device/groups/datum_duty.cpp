#include "device/groups/datum_duty.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxWriters = 5;
constexpr std::size_t kRemembered = 64;  // Far more than fit in the life of an invitation.
constexpr int kLongestBackOff = 4;

}  // namespace

bool DatumDuty::has_drawn(GroupId group) const {
  return std::find(drawn_.begin(), drawn_.end(), group) != drawn_.end();
}

bool DatumDuty::is_invited(const Peers& peers, const Member& self) const {
  return std::any_of(peers.all().begin(), peers.all().end(), [&](const Peer& peer) {
    return !peer.told.empty() && peer.told.back().datum.charter.index_of(self) &&
           !has_drawn(peer.told.back().datum.group);
  });
}

bool DatumDuty::begin(const Datum& datum, const Start& start, const Situation& situation,
                      Allegiance& allegiance) {
  const auto member = datum.charter.index_of(situation.self);
  if (!member) return false;
  const auto idle = std::find_if(writers_.begin(), writers_.end(), [&](const LineWriter& writer) {
    const auto is_it = [&](const Datum* held) { return held != nullptr && held->group == writer.group(); };
    return !is_it(allegiance.followed()) && !is_it(allegiance.former());
  });
  if (writers_.size() == kMaxWriters) writers_.erase(idle);
  writers_.emplace_back(datum, start.course, start.pedigree, situation);
  drawn_.push_back(datum.group);
  if (drawn_.size() > kRemembered) drawn_.pop_front();
  allegiance.put_own(datum, *member, writers_.back().line(), situation.now);
  next_founding_ = situation.now + 4 * pace_.period;
  return true;
}

bool DatumDuty::answer_invitations(const Situation& situation, Allegiance& allegiance) {
  if (const auto& view = situation.followed; view && !has_drawn(view->datum().group)) {
    if (const auto start = late_start(situation)) return begin(view->datum(), *start, situation, allegiance);
  }
  for (Datum& datum : situation.peers->groups_told()) {
    if (!datum.charter.index_of(situation.self) || has_drawn(datum.group)) continue;
    // Rivals must not starve each other, so only a better one displaces an invitation.
    const auto key = [](const Datum& each) { return std::pair(-each.charter.reach, each.group); };
    if (const Datum* pending = allegiance.invitation(); pending != nullptr && key(datum) < key(*pending))
      continue;
    situation.peers->update(datum, std::nullopt, situation.now);
    const auto answer = accept_invitation(datum, situation);
    const auto* start = std::get_if<Start>(&answer);
    if (start == nullptr) continue;
    situation.peers->retake(datum, {start->course.at(situation.now.ns)}, situation.now);
    return begin(datum, *start, situation, allegiance);
  }
  return false;
}

bool DatumDuty::review(const Situation& situation, Allegiance& allegiance) {
  bool drew = false;
  for (LineWriter& writer : writers_) {
    for (const auto* view : {&situation.followed, &situation.former}) {
      if (!*view || (*view)->datum().group != writer.group()) continue;
      const Datum& datum = (*view)->datum();
      const std::size_t member = datum.charter.index_of(situation.self).value_or(0);
      // A line is steered only on fresh measures, or it could wander from a group that has gone on without
      // it.
      const bool changed = (*view)->live && writer.review(**view, situation);
      if (changed || datum.lines[member] != writer.line())
        allegiance.put_own(datum, member, writer.line(), situation.now);
      drew = drew || changed;
    }
  }
  if (situation.now - allegiance.joined() < pace_.period) failed_foundings_ = 0;
  if (situation.stopping) return drew;
  if (answer_invitations(situation, allegiance)) return true;
  const auto charter = situation.now >= next_founding_ ? draft_charter(situation, random_) : std::nullopt;
  if (!charter) return drew;
  begin({group_of(*charter, situation.roster->scheme()), *charter}, founders_start(*charter, situation),
        situation, allegiance);
  if (!situation.orphan_for)
    next_founding_ = situation.now + (4 * pace_.period << std::min(failed_foundings_++, kLongestBackOff));
  return true;
}

void DatumDuty::count(GroupId group, const Vote& vote, Counter now) {
  for (LineWriter& writer : writers_) {
    if (writer.group() == group) writer.count(vote, now);
  }
}

void DatumDuty::resign(Counter now) {
  writers_.clear();
  next_founding_ = now;
}

}  // namespace meshtime
