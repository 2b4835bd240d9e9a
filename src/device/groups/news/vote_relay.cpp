#include "device/groups/news/vote_relay.h"

#include "common/base/extremes.h"
#include "common/base/sorting.h"
#include "device/groups/lease/tally.h"

namespace meshtime {
namespace {

constexpr std::size_t kMostCarriers = 5;
constexpr std::size_t kMessagesAtOnce = 8;
constexpr std::size_t kSmallFramesInBatch = 6;
constexpr std::size_t kLongestBatch = 1'000;
constexpr std::size_t kFrameHeaderBytes = 7;
constexpr std::int64_t kFirstDearRound = 2;  // Most groups of a cold start are gone by then.
constexpr std::int64_t kSpreadShare = 5;
constexpr std::int64_t kGatheringHops = 6;
constexpr std::int64_t kConvoyDistance = 56 * kDistancePerHop;
constexpr std::int64_t kRoundsToAnswer = 4;
constexpr std::int64_t kRoundsAfterOneFailure = 2;
constexpr std::int64_t kRoundsAfterARelapse = 30;
constexpr std::int64_t kRoundsToRelapse = 6;
constexpr std::int64_t kFewChannels = 8;
constexpr int kMostRelapses = 5;

}  // namespace

VoteRelay::VoteRelay(const MineRules& rules, std::uint64_t seed)
    : rules_(rules), pace_(rules), random_(seed) {}

// An orphan states its distance by a way that is gone. Votes would sink there, and distances only count up.
bool VoteRelay::is_usable(const Peer& peer, Counter now) const {
  return peer.followed == group_ && !peer.vehicle && !peer.flagged && now - peer.heard < pace_.silence &&
         (adrift_ || !peer.position.orphan);
}

// One hop past the nearest neighbours that a liar cannot have made up. Averaging two of them gives each
// device along a tunnel a distance of its own.
std::int64_t VoteRelay::find_distance(const Peers& peers, Counter now) const {
  Lowest<std::int64_t, 3> lowest(kUnknownDistance);
  const auto liars = static_cast<std::size_t>(rules_.tolerated_faults);
  // One whose beacons may be relayed is a hop further, unless all links are that wide.
  const auto direct = std::ranges::count(peers.all(), false, &Peer::maybe_relayed);
  const std::int64_t relay = static_cast<std::size_t>(direct) > liars && liars > 0 ? kDistancePerHop : 0;
  for (const Peer& peer : peers.all()) {
    if (is_usable(peer, now)) lowest.add(peer.position.distance + (peer.maybe_relayed ? relay : 0));
  }
  const std::int64_t first = lowest.without(liars);
  const std::int64_t second = std::min(lowest.without(liars + 1), first + kDistancePerHop);
  return std::min((first + second) / 2 + kDistancePerHop, kUnknownDistance);
}

// The nearest first, but those whose beacons have stopped coming last. To a member, they are the other
// members.
std::vector<const Peer*> VoteRelay::nearer(const Peers& peers, Counter now) const {
  std::vector<const Peer*> found;
  for (const Peer& peer : peers.all()) {
    if (is_usable(peer, now) && peer.position.distance < std::max<std::int64_t>(distance_, 1))
      found.push_back(&peer);
  }
  sort_all(found, {}, [&](const Peer* peer) {
    return std::tuple(now - peer->heard > kRoundsToAnswer * pace_.period, peer->maybe_relayed,
                      peer->position.distance, peer->member.device);
  });
  if (packed_ && doubles_ && found.size() > 1 && round_ / 2 % 2 == 1) std::swap(found[0], found[1]);
  return found;
}

void VoteRelay::review(const Datum* datum, std::int64_t round, bool member, const Peers& peers, Counter now,
                       bool has_news) {
  const GroupId group = datum != nullptr ? datum->group : 0;
  const bool regrouped = std::exchange(group_, group) != group;
  if (regrouped) kept_.clear();
  if (kept_.empty()) due_ = Counter::never();
  gathering_ = gathering_ && !kept_.empty();
  if (std::exchange(round_, round) != round) {
    rounds_in_trouble_ = std::max<std::int64_t>(rounds_in_trouble_ - 1, 0);
    calm_rounds_ = rounds_in_trouble_ > 0 ? 0 : calm_rounds_ + 1;
    ++leased_rounds_;
  }
  if ((has_news && group != 0) || regrouped)
    distance_ = group == 0 ? kUnknownDistance : member ? 0 : find_distance(peers, now);
  std::erase_if(kept_, [&](const Kept& kept) { return kept.vote.round / 2 < round / 2 - 1; });
  if (!kept_.empty() && due_ == Counter::never()) due_ = now + random_.below(pace_.period);
}

// A group that never gets a lease, as on the small side of a split, takes the dearer way every other round.
void VoteRelay::note_lease(const Summary& lines, MeshTime time, MeshTime born, Nanos delay, Counter now) {
  const std::optional<MeshTime> until = lines.leased_until;
  const bool leased = until > time;
  const Nanos gap = vote_gap(rules_);
  const MeshTime round_began{time.ns / gap * gap};
  // Word of a renewal takes as long as other news does. One that has not come must still be missed in time.
  const Nanos due_after = std::clamp(gap / 2 + delay, gap / 2, std::max(gap / 2, gap - 3 * pace_.period));
  // Only the members can tell that a round has failed: their piece then outlasts its lease. Lines that are
  // late say nothing of the votes.
  const bool failed =
      until <= lines.knee + gap + kLeaseOverhang && until < time + gap - due_after + kLeaseOverhang;
  // The first leases of a group are often short, for reasons that are no liar's doing.
  if (failed && time - born > 4 * gap && leased_rounds_ > 2) {
    // Each return to one carrier risks a lease while the liar lasts, so they come ever more seldom.
    if (rounds_in_trouble_ == 0)
      relapses_ = calm_rounds_ <= kRoundsToRelapse ? std::min(relapses_ + 1, kMostRelapses) : 0;
    rounds_in_trouble_ =
        relapses_ == 0 ? kRoundsAfterOneFailure : kRoundsAfterARelapse << 2 * (relapses_ - 1);
  }
  leased_rounds_ = leased ? leased_rounds_ : 0;
  const bool is_dear = round_ / 2 >= kFirstDearRound && (round_ / 2 - kFirstDearRound) % 2 == 0;
  // Votes that hurry on a few slow channels drown the news of the group that they are for.
  const bool scant_air = pace_.cramped && rules_.ratings.channels <= kFewChannels;
  // The last round was late, or a thin datum's short lease leaves no round to spare.
  const bool last_chance = leased && until < round_began + 2 * gap;
  unhurried_ = ((leased && time - born > 2 * gap) || scant_air) && !pace_.slow && !last_chance;
  // Finding a carrier costs more frames than a vote does. So the furthest set out first, and each device
  // waits for those behind it. All are in by half of the gap.
  const std::int64_t to_come = std::max<std::int64_t>(kConvoyDistance - distance_, 0);
  convoy_at_ = unhurried_ && pace_.cramped
                   ? now - (time - round_began) + 2 * pace_.period + gap * 3 / 10 * to_come / kConvoyDistance
                   : now;
  doubles_ = rules_.tolerated_faults > 0 && (rounds_in_trouble_ > 0 || (!leased && is_dear));
}

bool VoteRelay::gathers() const {
  return (pace_.cramped ? unhurried_ : !pace_.slow) && distance_ < kGatheringHops * kDistancePerHop;
}

// Those near the datum wait for the votes behind them, the nearest longest.
void VoteRelay::hold(Counter now) {
  if (now < convoy_at_) {
    gathering_ = true;
    due_ = convoy_at_;
  } else if (gathers() && !gathering_) {
    gathering_ = true;
    due_ = now + pace_.period / 4 * (kGatheringHops * kDistancePerHop - distance_) / kDistancePerHop;
  }
  if (!gathering_) due_ = std::min(due_, now);
}

VoteRelay::Kept* VoteRelay::find(const Vote& vote) {
  const auto found = std::ranges::find_if(kept_, [&](const Kept& kept) {
    return kept.vote.seat == vote.seat && kept.vote.seating == vote.seating;
  });
  return found == kept_.end() ? nullptr : &*found;
}

VoteRelay::Kept& VoteRelay::keep(const Vote& vote) {
  Kept* kept = find(vote);
  return (kept != nullptr ? *kept : kept_.emplace_back()) = {vote};
}

std::vector<Vote> VoteRelay::receive(ByteView body, const Datum& datum, const Roster& roster, Counter now) {
  std::vector<Vote> fresh;
  const auto batch = datum.group == group_ ? decode_votes(body, datum) : std::nullopt;
  if (!batch) return fresh;
  for (const Vote& vote : batch->votes) {
    if (const Kept* kept = find(vote); kept != nullptr && kept->vote.round >= vote.round) continue;
    const Seats* seats = countable_seats(roster, vote.seating);
    if (seats == nullptr || vote.seat >= seats->voters.size() || std::abs(vote.round / 2 - round_ / 2) > 1)
      continue;
    // A sound carrier has checked them all. The device's beacons wait for each check.
    if (!roster.verify(seats->voters[vote.seat], signed_bytes(vote, datum), vote.signature)) break;
    keep(vote).from_member = batch->distance == 0;
    fresh.push_back(vote);
    hold(now);
  }
  return fresh;
}

void VoteRelay::add_own(const Vote& vote, Counter now) {
  keep(vote);
  if (gathers() || now < convoy_at_) return hold(now);
  // Votes that set out together would crowd each other where they meet.
  const Nanos spread = unhurried_ ? std::max(pace_.period, vote_gap(rules_) / kSpreadShare) : pace_.period;
  due_ = now + random_.below(spread);
}

// A carrier that has gone silent counts for nothing. Every member needs every vote.
const Peer* VoteRelay::next_carrier(const Kept& kept, std::span<const Peer* const> nearest) const {
  const auto handed_to = [&](const Peer* peer) {
    return std::ranges::find(kept.handed, peer->member.device) != kept.handed.end();
  };
  const std::size_t wanted = distance_ > 0                                ? (doubles_ && !packed_ ? 2 : 1)
                             : kept.from_member && (!doubles_ || packed_) ? 0
                                                                          : kMaxMembers - 1;
  const auto carrying = static_cast<std::size_t>(std::ranges::count_if(nearest, handed_to));
  if (carrying >= wanted || kept.handed.size() >= kMostCarriers) return nullptr;
  const auto next = std::ranges::find_if_not(nearest, handed_to);
  return next == nearest.end() ? nullptr : *next;
}

void VoteRelay::poll(const Datum& datum, const Peers& peers, std::vector<Message>& out, Counter now) {
  if (now < due_) return;
  due_ = Counter::never();
  gathering_ = false;
  if (datum.group != group_) return;
  const std::vector<const Peer*> nearest = nearer(peers, now);
  const std::size_t frame = static_cast<std::size_t>(rules_.ratings.max_frame_bytes) - kFrameHeaderBytes;
  const std::size_t room = std::min((pace_.cramped ? kSmallFramesInBatch : 1) * frame, kLongestBatch);
  for (std::size_t sent = 0; sent < kMessagesAtOnce;) {
    const Peer* carrier = nullptr;
    VoteBatch batch{.group = short_name(group_), .distance = distance_};
    for (Kept& kept : kept_) {
      const Peer* next = next_carrier(kept, nearest);
      if (next == nullptr || (carrier != nullptr && next != carrier)) continue;
      carrier = next;
      kept.handed.push_back(carrier->member.device);
      batch.votes.push_back(kept.vote);
    }
    if (carrier == nullptr) return;
    for (; !batch.votes.empty(); ++sent) {
      Writer body;
      const auto written = static_cast<std::ptrdiff_t>(write(body, batch, datum.charter.born, room));
      batch.votes.erase(batch.votes.begin(), batch.votes.begin() + written);
      out.push_back({.kind = MessageKind::votes, .body = body.take(), .to = carrier->member.device});
    }
  }
  due_ = now + pace_.period / 4;
}

}  // namespace meshtime
