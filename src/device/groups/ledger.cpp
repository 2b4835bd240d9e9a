#include "device/groups/ledger.h"

#include <bit>

#include "device/bounds/timeline.h"

namespace meshtime {
namespace {

constexpr std::size_t kKeptOwn = 6;  // Of the followed group, and of the mine: enough for `kHistory`.
constexpr std::size_t kKeptOthers = 8;

}  // namespace

std::vector<Vote> Filing::votes_of(std::uint32_t wanted) const {
  std::vector<Vote> found;
  std::copy_if(votes.begin(), votes.end(), std::back_inserter(found),
               [&](const Vote& vote) { return (wanted >> vote.seat & 1U) != 0; });
  return found;
}

SharedBytes Filing::part(bool for_mine) const {
  SharedBytes& part = parts_[for_mine ? 1 : 0];
  if (!part) {
    part = std::make_shared<const Bytes>(
        encode_part(ProvenCertificate{certificate, group, votes_of(for_mine ? bundle : 0), endorsements}));
  }
  return part;
}

bool vet(Announcement& announcement, const Digest& digest, const Roster& roster) {
  const std::vector<Member>& members = announcement.certificate.charter.members;
  const bool all_fixed = std::all_of(members.begin(), members.end(), [&](const Member& member) {
    const auto entry = roster.entry(member.device);
    return entry && !entry->vehicle;
  });
  if (!all_fixed || !well_formed(announcement.certificate, roster.rules())) return false;
  const Bytes message = endorsement_bytes(digest);
  std::erase_if(announcement.endorsements, [&](const Endorsement& endorsement) {
    return !roster.verify(members[endorsement.member].device, message, endorsement.signature);
  });
  return true;
}

Filing& Ledger::admit(Announcement announcement, const Digest& digest, const Roster& roster, Counter now) {
  if (Filing* known = find(short_name(digest))) return *known;
  prune();
  Filing& entry = *entries_.emplace_back(std::make_unique<Filing>());
  entry.certificate = std::move(announcement.certificate);
  entry.digest = digest;
  entry.quorate = static_cast<std::size_t>(entry.certificate.support) >= roster.quorum();
  entry.group = group_of(entry.certificate.charter, roster.scheme());
  entry.endorsements = std::move(announcement.endorsements);
  entry.endorsements.resize(
      endorsements_needed(entry.certificate.lines.size(), roster.rules().tolerated_faults));
  entry.arrived = entry.last_vote = now;
  return entry;
}

std::uint32_t Ledger::add_votes(Filing& entry, std::span<const Vote> votes, const Roster& roster,
                                Counter now) {
  const Seats* seats = roster.seats(entry.certificate.seating);
  std::uint32_t added = 0;
  for (const Vote& vote : votes) {
    if (seats == nullptr || vote.seat >= seats->voters.size() || (entry.seats >> vote.seat & 1U) != 0)
      continue;
    if (!roster.verify(seats->voters[vote.seat], vote_bytes(entry.digest, vote), vote.signature)) continue;
    const std::uint32_t bit = 1U << vote.seat;
    entry.votes.insert(entry.votes.begin() + std::popcount(entry.seats & (bit - 1)), vote);
    entry.seats |= bit;
    entry.last_vote = now;
    added |= bit;
    if (entry.votes.size() == seats->quorum()) entry.quorum_after = now - entry.arrived;
  }
  return added;
}

bool Ledger::close(Filing& entry, std::uint32_t bundle, const Roster& roster) {
  const Certificate& certificate = entry.certificate;
  const Seats* seats = roster.seats(certificate.seating);
  // Only the quorums of consecutive seatings are sure to share a sound voter.
  if (entry.mine_wide() || !certificate.binding || seats == nullptr ||
      certificate.seating + 1 < roster.seating()) {
    return false;
  }
  if ((bundle & ~entry.seats) != 0 || static_cast<std::size_t>(std::popcount(bundle)) != seats->quorum())
    return false;
  entry.bundle = bundle;
  entry.bundle_due = Counter::never();
  return true;
}

Filing* Ledger::find(std::uint64_t name) const {
  for (const auto& entry : entries_) {
    if (short_name(entry->digest) == name) return entry.get();
  }
  return nullptr;
}

Filing* Ledger::find(GroupId group, std::int64_t number) const {
  for (const auto& entry : entries_) {
    if (entry->group == group && entry->certificate.number == number) return entry.get();
  }
  return nullptr;
}

Filing* Ledger::newest(GroupId group) const {
  Filing* found = nullptr;
  for (const auto& entry : entries_) {
    if (entry->group != group) continue;
    if (found == nullptr || entry->certificate.number > found->certificate.number) found = entry.get();
  }
  return found;
}

Filing* Ledger::newest_mine_wide(MeshTime before) const {
  Filing* found = nullptr;
  for (const auto& entry : entries_) {
    if (!entry->mine_wide() || entry->certificate.until >= before) continue;
    if (found == nullptr || entry->certificate.until > found->certificate.until) found = entry.get();
  }
  return found;
}

void Ledger::prune() {
  const auto among_latest = [&](const Filing& entry, const auto& alike) {
    const auto later = std::count_if(entries_.begin(), entries_.end(), [&](const auto& other) {
      return other && alike(*other) && other->certificate.until > entry.certificate.until;
    });
    return alike(entry) && static_cast<std::size_t>(later) < kKeptOwn;
  };
  const auto followed = [&](const Filing& entry) { return entry.group == followed_; };
  const auto mine_wide = [](const Filing& entry) { return entry.mine_wide(); };
  std::size_t others = 0;
  for (std::size_t e = entries_.size(); e-- > 0;) {
    const Filing& entry = *entries_[e];
    if (among_latest(entry, followed) || among_latest(entry, mine_wide)) continue;
    if (followed(entry) || mine_wide(entry) || ++others >= kKeptOthers) entries_[e].reset();
  }
  std::erase(entries_, nullptr);
}

}  // namespace meshtime
