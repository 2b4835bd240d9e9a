#include "device/groups/recovery/datum_duty.h"

#include "device/groups/recovery/datum_choice.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxWriters = 5;
constexpr std::size_t kRemembered = 64;  // Far more than fit in the life of an invitation.
constexpr std::int64_t kRoundsBetweenTries = 8;
constexpr int kLongestBackOff = 3;

}  // namespace

// A liar's invitations can push a group out of `drawn_`, and a second line would break the first one's
// notice.
bool DatumDuty::has_drawn(GroupId group) const {
  return std::ranges::count(drawn_, group) > 0 ||
         std::ranges::any_of(writers_, [&](const LineWriter& each) { return each.group() == group; });
}

bool DatumDuty::is_invited_by(const Peer& peer, const Member& self) const {
  return !peer.told.empty() && peer.told.back().datum.charter.index_of(self) &&
         !has_drawn(peer.told.back().datum.group) &&
         std::ranges::none_of(hosts_, [&](const auto& host) { return host.first == peer.member.device; });
}

void DatumDuty::begin(const Datum& datum, const Origin& start, const Situation& situation,
                      Allegiance& allegiance) {
  const auto idle = std::ranges::find_if(writers_, [&](const LineWriter& writer) {
    const auto is_it = [&](const Datum* held) { return held != nullptr && held->group == writer.group(); };
    return !is_it(allegiance.followed()) && !is_it(allegiance.former());
  });
  if (writers_.size() == kMaxWriters) writers_.erase(idle);
  writers_.emplace_back(datum, start, situation);
  drawn_.push_back(datum.group);
  if (drawn_.size() > kRemembered) drawn_.erase(drawn_.begin());
  allegiance.put_own(datum, writers_.back().line(), situation.now);
}

void DatumDuty::answer_invitations(const Situation& situation, Allegiance& allegiance) {
  const Counter now = situation.now;
  std::erase_if(
      hosts_, [&](const auto& host) { return now - host.second > (kRoundsBetweenTries - 1) * pace_.period; });
  for (const Peer& peer : situation.peers->all()) {
    if (!is_invited_by(peer, situation.self)) continue;
    Datum datum{peer.told.back().datum.group, peer.told.back().datum.charter};
    // Rivals must not starve each other, so only a better one displaces an invitation.
    if (const Datum* pending = allegiance.invitation(); pending != nullptr && merit(datum) < merit(*pending))
      continue;
    situation.peers->update(datum, std::nullopt, now);
    const auto answer = accept_invitation(datum, situation);
    const auto* start = std::get_if<Origin>(&answer);
    if (start == nullptr) continue;
    situation.peers->retake(datum, {start->course.at(now.ns)}, now);
    hosts_.emplace_back(peer.member.device, now);
    begin(datum, *start, situation, allegiance);
  }
}

void DatumDuty::found(const Situation& situation, Allegiance& allegiance) {
  const Counter now = situation.now;
  // Choosing members is the costly part, so a full datum of this device alone stands in for them at first.
  Charter wanted{std::vector<Member>(full_datum(situation.rules()), situation.self)};
  const GroupId group = situation.followed ? situation.followed->datum().group : 0;
  const Cause hoped = cause_for(wanted, situation, Party::founder);
  if (hoped != wish_.cause || group != wish_.group) wish_ = {hoped, group};
  // Its turn depends on neighbours that it has yet to meet, and introductions are cheap until it has bounds.
  if (hoped == Cause::none || (situation.meeting && !situation.followed)) return;
  wanted.members = choose_datum(situation, wish_.failures > 0, random_);
  const Cause cause = cause_for(wanted, situation, Party::founder);
  if (cause == Cause::none) return;
  wish_.since = wish_.since.value_or(now);
  if (allegiance.invitation() != nullptr || !is_its_turn(cause, now - *wish_.since, situation)) return;
  const auto draft =
      draft_charter(wanted.members, cause, static_cast<std::uint32_t>(random_.next()) | 1U, situation);
  if (!draft) return;
  begin({group_of(draft->first, *situation.roster), draft->first}, draft->second, situation, allegiance);
  const int back_off = std::min(wish_.failures++, situation.orphan_for ? 0 : kLongestBackOff);
  wish_.since = now + (kRoundsBetweenTries * pace_.period << back_off);
}

void DatumDuty::review(const Situation& situation, Allegiance& allegiance) {
  for (LineWriter& writer : writers_) {
    for (const auto* view : {&situation.followed, &situation.former}) {
      if (!*view || (*view)->datum().group != writer.group()) continue;
      // A line is steered only on fresh measures, or it could wander from a group that has gone on without
      // it.
      if ((*view)->live) writer.review(**view, situation);
      allegiance.put_own((*view)->datum(), writer.line(), situation.now);
    }
  }
  if (const auto& view = situation.followed; view && !has_drawn(view->datum().group)) {
    if (const auto start = late_start(situation)) begin(view->datum(), *start, situation, allegiance);
  }
  answer_invitations(situation, allegiance);
  found(situation, allegiance);
}

void DatumDuty::count(GroupId group, const Vote& vote, Counter now) {
  for (LineWriter& writer : writers_) {
    if (writer.group() == group) writer.count(vote, now);
  }
}

void DatumDuty::resign() {
  writers_.clear();
  hosts_.clear();
  wish_ = {};
}

}  // namespace meshtime
