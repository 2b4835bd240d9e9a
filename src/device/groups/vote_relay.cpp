#include "device/groups/vote_relay.h"

#include "common/base/extremes.h"
#include "device/groups/tally.h"

namespace meshtime {
namespace {

constexpr int kPromptSends = 4;
constexpr int kMaxSends = 10;
constexpr std::size_t kLongestBatch = 1'000;

}  // namespace

VoteRelay::VoteRelay(DeviceId self, const MineRules& rules, std::uint64_t seed)
    : self_(self), rules_(rules), pace_(rules), random_(seed) {}

// Members must all have every vote, so to a member the other members count as nearer.
bool VoteRelay::is_nearer(const Peer& peer, Counter now) const {
  return peer.followed == group_ && !peer.vehicle && !peer.flagged && now - peer.heard < pace_.silence &&
         (peer.position.distance < distance_ || peer.position.distance == 0);
}

bool VoteRelay::keeps(const Peer& peer, const Vote& vote) {
  return peer.position.vote_round == static_cast<std::uint8_t>(vote.round) &&
         (peer.position.votes >> vote.seat & 1U) != 0;
}

// One hop past the nearest neighbours that a liar cannot have made up. Averaging two of them gives each
// device along a tunnel a distance of its own.
std::int64_t VoteRelay::find_distance(const Peers& peers, Counter now) const {
  Lowest<std::int64_t, 3> lowest(kUnknownDistance);
  for (const Peer& peer : peers.all()) {
    if (peer.followed == group_ && !peer.vehicle && !peer.flagged && now - peer.heard < pace_.silence)
      lowest.add(peer.position.distance);
  }
  const auto liars = static_cast<std::size_t>(rules_.tolerated_faults);
  const std::int64_t first = lowest.without(liars);
  const std::int64_t second = std::min(lowest.without(liars + 1), first + kDistancePerHop);
  return std::min((first + second) / 2 + kDistancePerHop, kUnknownDistance);
}

void VoteRelay::review(const Datum* datum, std::int64_t round, bool member, const Peers& peers, Counter now) {
  const GroupId group = datum != nullptr ? datum->group : 0;
  if (std::exchange(group_, group) != group) kept_.clear();
  if (std::exchange(round_, round) != round) round_began_ = now;
  distance_ = group == 0 ? kUnknownDistance : member ? 0 : find_distance(peers, now);
  std::erase_if(kept_, [&](const Kept& kept) { return kept.vote.round / 2 < round / 2 - 1; });
  for (Kept& kept : kept_) {
    if (kept.safe || kept.vote.round != round || kept.sends >= kMaxSends) continue;
    // Only a beacon from after the vote had time to arrive says anything.
    std::size_t nearer = 0;
    std::size_t keeping = 0;
    std::size_t lacking = 0;
    for (const Peer& peer : peers.all()) {
      if (!is_nearer(peer, now)) continue;
      ++nearer;
      keeping += keeps(peer, kept.vote) ? 1U : 0U;
      lacking += !keeps(peer, kept.vote) && peer.heard > kept.last + pace_.period / 2 ? 1U : 0U;
    }
    const std::size_t wanted =
        member ? nearer : std::min(nearer, static_cast<std::size_t>(rules_.tolerated_faults) + 1);
    kept.safe = nearer > 0 && keeping >= wanted;
    if (kept.safe) kept.due = Counter::never();
    const bool overdue = now - kept.last > 4 * pace_.period && nearer > 0;
    if (!kept.safe && (lacking > nearer - wanted || overdue))
      kept.due = std::min(kept.due, now + random_.below(pace_.period / 2));
  }
}

VoteRelay::Kept* VoteRelay::find(const Vote& vote) {
  const auto found = std::find_if(kept_.begin(), kept_.end(), [&](const Kept& kept) {
    return kept.vote.seat == vote.seat && kept.vote.seating == vote.seating;
  });
  return found == kept_.end() ? nullptr : &*found;
}

VoteRelay::Kept& VoteRelay::keep(const Vote& vote, Counter now) {
  Kept* kept = find(vote);
  return (kept != nullptr ? *kept : kept_.emplace_back()) = {.vote = vote, .last = now};
}

std::vector<Vote> VoteRelay::receive(ByteView body, const Datum& datum, const Roster& roster, Counter now) {
  std::vector<Vote> fresh;
  const auto batch = datum.group == group_ ? decode_votes(body, datum) : std::nullopt;
  if (!batch) return fresh;
  const bool named = batch->carrier == self_;
  for (const Vote& vote : batch->votes) {
    Kept* kept = find(vote);
    if (kept == nullptr || kept->vote.round < vote.round) {
      const Seats* seats = countable_seats(roster, vote.seating);
      const bool mine = named || batch->distance > distance_ || distance_ == 0;
      if (!mine || seats == nullptr || vote.seat >= seats->voters.size() ||
          std::abs(vote.round / 2 - round_ / 2) > 1 ||
          !roster.verify(seats->voters[vote.seat], signed_bytes(vote, datum), vote.signature)) {
        continue;
      }
      kept = &keep(vote, now);
      fresh.push_back(vote);
    }
    if (kept->vote.round != vote.round) continue;
    if (batch->distance < distance_) {
      kept->carried = true;
      kept->due = Counter::never();
    } else if (!named && kept->due > now) {
      // Somebody beside it has tried, and beacons will show whether that was enough.
      kept->due = Counter::never();
      kept->last = now;
    } else if (named && !kept->carried && kept->sends == 0 && distance_ > 0) {
      kept->due = now;
    }
  }
  return fresh;
}

void VoteRelay::add_own(const Vote& vote, Counter now) {
  keep(vote, now).due = now + random_.below(pace_.period);
}

Counter VoteRelay::next_timer() const {
  Counter next = Counter::never();
  for (const Kept& kept : kept_) next = std::min(next, kept.due);
  return next;
}

// At first the nearest. If that has not worked, any that lacks the vote.
DeviceId VoteRelay::choose_carrier(const Kept& kept, const Peers& peers, Counter now) {
  DeviceId carrier = self_;
  std::int64_t least = std::numeric_limits<std::int64_t>::max();
  for (const Peer& peer : peers.all()) {
    if (!is_nearer(peer, now)) continue;
    const std::int64_t chance = random_.below(kept.sends == 0 ? 2 : 4 * kDistancePerHop);
    const std::int64_t cost =
        peer.position.distance + chance + (keeps(peer, kept.vote) ? kUnknownDistance : 0);
    if (cost < least) carrier = peer.member.device;
    least = std::min(least, cost);
  }
  return carrier;
}

void VoteRelay::poll(const Datum& datum, const Peers& peers, std::vector<Message>& out, Counter now) {
  VoteBatch batch{.group = short_name(group_), .distance = distance_};
  const bool passing = next_timer() <= now;
  for (Kept& kept : kept_) {
    // A vote that is waiting to go for the first time shares a frame with any that passes.
    const bool rides = passing && kept.sends == 0 && kept.due != Counter::never();
    if (kept.due > now && !rides) continue;
    if (batch.votes.empty()) batch.carrier = choose_carrier(kept, peers, now);
    batch.votes.push_back(kept.vote);
    kept.last = now;
    // A vote that is running late goes again unless its carrier is heard to pass it on. Members pass none on.
    const Peer* carrier = peers.find(batch.carrier);
    const bool awaited = !kept.carried && carrier != nullptr && carrier->position.distance > 0;
    const bool again = ++kept.sends < kPromptSends && awaited && now - round_began_ > vote_gap(rules_) / 6;
    kept.due = again ? now + pace_.period / 3 + random_.below(pace_.period / 4) : Counter::never();
  }
  const std::size_t room =
      std::min(static_cast<std::size_t>(rules_.ratings.max_frame_bytes) - 1, kLongestBatch);
  while (!batch.votes.empty() && datum.group == group_) {
    Writer body;
    const std::size_t written = write(body, batch, datum.charter.born, room);
    batch.votes.erase(batch.votes.begin(), batch.votes.begin() + static_cast<std::ptrdiff_t>(written));
    out.push_back({.kind = MessageKind::votes, .body = body.take(), .to = batch.carrier});
  }
}

void VoteRelay::describe(Position& position) const {
  position.distance = distance_;
  position.vote_round = static_cast<std::uint8_t>(round_);
  for (const Kept& kept : kept_) {
    if (kept.vote.round >= round_) position.votes |= 1U << kept.vote.seat;
  }
}

}  // namespace meshtime
