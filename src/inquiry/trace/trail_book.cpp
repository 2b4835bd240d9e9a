#include "inquiry/trace/trail_book.h"

#include "common/base/wide.h"

#include <set>
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

constexpr std::int64_t kStretch = 8;
constexpr std::size_t kMaxRoundsKept = 4 * kStretch;
/// Each look at a journal says how far off the wanted round is, so that the next is much nearer.
constexpr int kMaxLooks = 6;

void keep_sound_links(SignedTrail& trail, const Roster& roster) {
  std::set<DeviceId> named{trail.member.device};
  std::vector<TrailLink> sound;
  for (TrailLink link : trail.links) {
    const auto other = roster.entry(link.neighbour.device);
    if (!other || std::abs(link.theirs) > kMaxCounter) continue;
    if (link.crossing)
      link.when = link.crossing->at(link.theirs,
                                    between_devices(roster.rules().ratings, trail.vehicle, other->vehicle));
    const bool sane =
        link.when.earliest >= -kMaxCounter && link.when.latest <= kMaxCounter && link.when.width() >= 0;
    if (sane && named.insert(link.neighbour.device).second)
      sound.push_back({link.neighbour, link.theirs, link.when});
  }
  trail.links = std::move(sound);
}

}  // namespace

std::vector<SignedTrail> linked_trails(const Entry& entry, const Roster& roster) {
  std::vector<SignedTrail> trails;
  const bool vehicle = roster.entry(entry.log.device).value_or(RosterEntry{}).vehicle;
  for (Trail& trail : trails_in(entry)) {
    trails.push_back({std::move(trail), {entry.log.device, entry.log.boot}, vehicle});
    keep_sound_links(trails.back(), roster);
  }
  return trails;
}

std::vector<SignedTrail> inherited_trails(const Entry& entry, const Roster& roster) {
  std::vector<SignedTrail> trails;
  const bool vehicle = roster.entry(entry.log.device).value_or(RosterEntry{}).vehicle;
  for (const auto& note : entry.notes) {
    if (note.kind != NoteKind::trail) continue;
    for (Trail& trail : read_trails(note.body)) {
      const Member start{entry.log.device, trail.answer.boot};
      if (start.boot == entry.log.boot) continue;
      trail.answer.era = era_beside(entry, trail.answer.era.number);
      trails.push_back({std::move(trail), start, vehicle});
      keep_sound_links(trails.back(), roster);
    }
  }
  return trails;
}

bool is_indexed(Rows& volume, const Entry& entry) {
  return std::ranges::all_of(trails_in(entry), [&](const Trail& trail) {
    const Counter reading = trail.answer.counter;
    const auto places = trails_beside(volume, {entry.log.device, entry.log.boot}, reading.ns, Side::upper, 1);
    if (places.empty() || places[0].first != reading.ns) return false;
    if (places[0].second == entry.seq) return true;
    const auto other = volume.entry(entry.log, places[0].second);
    return other && std::ranges::any_of(trails_in(*other),
                                        [&](const Trail& each) { return each.answer.counter == reading; });
  });
}

std::vector<SignedTrail> TrailBook::read(Rows& volume, const LogId& log, Seq seq,
                                         decltype(linked_trails)* which) {
  const auto entry = volume.entry(log, seq);
  const auto role = archive_.roster()->entry(log.device);
  if (!entry || !role) return {};
  std::vector<SignedTrail> trails = which(*entry, *archive_.roster());
  std::erase_if(trails, [](const SignedTrail& trail) { return trail.group == 0; });
  if (trails.empty() || !covers_.stands(*entry) || !is_signed(verifier_, *entry)) return {};
  for (SignedTrail& trail : trails) {
    if (!role->anchor) trail.pulse.reset();
  }
  return trails;
}

/// A device that was in no group logged trails with no round, for any length of time.
std::vector<SignedTrail> TrailBook::nearest_rounds(Rows& volume, const LogId& log, Nanos counter) {
  for (const Side side : {Side::lower, Side::upper}) {
    std::optional<Seq> tried;
    for (Nanos from = counter;;) {
      const auto places = trails_beside(volume, {log.device, log.boot}, from, side, kMaxTrailsInNote);
      for (const auto& [at, seq] : places) {
        if (std::exchange(tried, seq) == seq) continue;
        if (std::vector<SignedTrail> trails = read(volume, log, seq); !trails.empty()) return trails;
      }
      if (places.size() < kMaxTrailsInNote) break;
      from = places.back().first + (side == Side::lower ? -1 : 1);
    }
  }
  return {};
}

void TrailBook::keep(SignedTrail trail, std::int64_t first) {
  if (trail.round < first || trail.round >= first + kStretch) return;
  std::vector<SignedTrail>& round = rounds_[trail.round];
  for (auto own = round.rbegin(); own != round.rend() && own->member.device == trail.member.device; ++own) {
    if (own->member == trail.member) return;
  }
  round.push_back(std::move(trail));
}

std::optional<std::int64_t> TrailBook::round_at(const Member& member, Counter reading) {
  Volume volume = archive_.volume(member.device);
  for (const Side side : {Side::lower, Side::upper}) {
    for (const auto& [counter, seq] : trails_beside(volume, member, reading.ns, side, 2)) {
      for (const SignedTrail& trail : read(volume, {member.device, member.boot, Stream::journal}, seq)) {
        if (trail.answer.counter.ns == counter)
          return trail.round + divide_down(reading.ns - counter, kTrailGap);
      }
    }
  }
  return std::nullopt;
}

const std::vector<SignedTrail>& TrailBook::round(std::int64_t number) {
  if (!rounds_.contains(number)) {
    if (rounds_.size() >= kMaxRoundsKept) rounds_.clear();
    load(divide_down(number, kStretch) * kStretch);
  }
  return rounds_[number];
}

void TrailBook::load(std::int64_t first) {
  for (std::int64_t number = first; number < first + kStretch; ++number) rounds_[number] = {};
  for (const DeviceId device : archive_.devices()) {
    Volume volume = archive_.volume(device);
    for (const LogSpan& span : volume.logs(device)) {
      if (span.log.stream == Stream::journal) load(volume, span.log, first);
    }
  }
}

void TrailBook::load(Rows& volume, const LogId& log, std::int64_t first) {
  const Member member{log.device, log.boot};
  // The counter at the start of the stretch, reckoned back from the last trail.
  Nanos start = kMaxCounter;
  for (int look = 0; look < kMaxLooks; ++look) {
    const std::vector<SignedTrail> trails = nearest_rounds(volume, log, start + kTrailGap * kStretch / 2);
    if (trails.empty()) break;
    const Wide reckoned = Wide{trails[0].answer.counter.ns} + Wide{first - trails[0].round} * kTrailGap;
    const Nanos last =
        std::exchange(start, static_cast<Nanos>(std::clamp<Wide>(reckoned, -kMaxCounter, kMaxCounter)));
    if (std::abs(start - last) < kTrailGap / 2) break;
  }
  std::set<Seq> places;
  for (const auto& [counter, seq] :
       trails_beside(volume, member, start - kTrailGap, Side::upper, 2 * kStretch)) {
    if (counter < start + (kStretch + 1) * kTrailGap) places.insert(seq);
  }
  for (const Seq seq : places) {
    for (SignedTrail& trail : read(volume, log, seq)) keep(std::move(trail), first);
  }
  for (SignedTrail& trail : read(volume, log, 0, inherited_trails)) keep(std::move(trail), first);
}

}  // namespace meshtime::inquiry
