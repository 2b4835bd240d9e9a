#include "device/groups/council.h"

#include "device/groups/founding.h"
#include "device/groups/renewal.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxMotions = 4;
constexpr std::size_t kRememberedRenewals = 64;  // Far more than fit in the life of one certificate.
constexpr int kRenewalSends = 12;
constexpr int kFoundingSends = 3;

void merge(std::vector<Endorsement>& into, const Endorsement& endorsement) {
  const auto place = std::find_if(into.begin(), into.end(),
                                  [&](const Endorsement& each) { return each.member >= endorsement.member; });
  if (place == into.end() || place->member != endorsement.member) into.insert(place, endorsement);
}

Nanos wait_for_turn(std::size_t member, const Certificate& last, const Pace& pace) {
  return (static_cast<std::int64_t>(member) + last.number) % std::ssize(last.lines) * (pace.period * 3 / 2);
}

}  // namespace

// A liar that could propose every renewal would push the rate a little each time.
bool Council::in_turn(const Announcement& proposal, const Situation& situation) const {
  if (proposal.certificate.number == 0) return true;
  const Nanos due_for = due_after_ == situation.newest->digest ? situation.now - due_since_ : 0;
  return std::any_of(
      proposal.endorsements.begin(), proposal.endorsements.end(), [&](const Endorsement& each) {
        return wait_for_turn(each.member, situation.newest->certificate, pace_) <= due_for + pace_.period / 2;
      });
}

bool Council::has_endorsed(GroupId group, std::int64_t number) const {
  return std::any_of(renewed_.begin(), renewed_.end(),
                     [&](const auto& each) { return each.first == group && each.second >= number; });
}

bool Council::may_endorse(const Certificate& proposal, const Situation& situation) const {
  if (proposal.number == 0) return acceptable_founding(proposal, situation);
  if (!situation.place.member || situation.newest == nullptr) return false;
  if (has_endorsed(situation.place.group, proposal.number)) return false;
  return acceptable_renewal(proposal, situation);
}

std::optional<Endorsed> Council::conclude(const Motion& motion, const Situation& situation) {
  const Announcement& announcement = motion.announcement;
  const int tolerated = situation.roster->rules().tolerated_faults;
  if (announcement.endorsements.size() <
      endorsements_needed(announcement.certificate.lines.size(), tolerated)) {
    return std::nullopt;
  }
  Endorsed endorsed{announcement, motion.digest};
  settle(endorsed.digest);
  return endorsed;
}

std::optional<Endorsed> Council::endorse(Announcement proposal, const Digest& digest,
                                         const Situation& situation, const KeyPair& key) {
  const Certificate& certificate = proposal.certificate;
  const std::vector<Member>& members = certificate.charter.members;
  const auto self =
      static_cast<std::size_t>(std::find(members.begin(), members.end(), situation.self) - members.begin());
  const Nanos wait = proposal.endorsements.empty() ? 0 : random_.below(8 * pace_.slot);
  merge(proposal.endorsements, {self, situation.roster->scheme().sign(key, endorsement_bytes(digest))});
  if (certificate.number == 0) {
    next_founding_ = situation.now + 4 * pace_.period;
  } else {
    renewed_.emplace_back(situation.place.group, certificate.number);
    if (renewed_.size() > kRememberedRenewals) renewed_.pop_front();
  }
  if (motions_.size() == kMaxMotions) motions_.erase(motions_.begin());
  const int sends = certificate.number == 0 ? kFoundingSends : kRenewalSends;
  motions_.push_back({std::move(proposal), digest, situation.now + wait + 2 * pace_.slot, sends});
  return conclude(motions_.back(), situation);
}

// Members take turns, and each steps in a little later if those before it have not. Two that proposed at once
// could split the endorsements, so each counts from when it first saw the renewal due.
bool Council::my_turn(const Situation& situation) {
  if (!situation.place.member || situation.newest == nullptr) return false;
  if (renewal_lateness(situation) < 0) return false;
  const Certificate& last = situation.newest->certificate;
  if (due_after_ != situation.newest->digest) {
    due_after_ = situation.newest->digest;
    due_since_ = situation.now;
  }

  return !has_endorsed(situation.place.group, last.number + 1) &&
         situation.now - due_since_ >= wait_for_turn(*situation.place.member, last, pace_);
}

std::optional<Endorsed> Council::deliberate(const Situation& situation, const KeyPair& key) {
  std::optional<Certificate> draft = my_turn(situation) ? draft_renewal(situation) : std::nullopt;
  if (!draft && situation.now >= next_founding_) draft = draft_founding(situation, random_);
  if (!draft) return std::nullopt;
  const Digest digest = digest_of(*draft, situation.roster->scheme());
  return endorse({std::move(*draft), {}}, digest, situation, key);
}

std::optional<Endorsed> Council::consider(Announcement proposal, const Digest& digest,
                                          const Situation& situation, const KeyPair& key) {
  for (Motion& motion : motions_) {
    if (motion.digest != digest) continue;
    for (const Endorsement& endorsement : proposal.endorsements)
      merge(motion.announcement.endorsements, endorsement);
    return conclude(motion, situation);
  }
  if (proposal.endorsements.empty() || !may_endorse(proposal.certificate, situation)) return std::nullopt;
  if (!in_turn(proposal, situation)) return std::nullopt;
  return endorse(std::move(proposal), digest, situation, key);
}

void Council::settle(const Digest& digest) {
  std::erase_if(motions_, [&](const Motion& motion) { return motion.digest == digest; });
}

void Council::restart_timers(Counter now) {
  motions_.clear();
  next_founding_ = due_since_ = now;
}

Counter Council::next_timer() const {
  Counter next = Counter::never();
  for (const Motion& motion : motions_) next = std::min(next, motion.due);
  return next;
}

void Council::poll(std::vector<Message>& out, Counter now) {
  for (Motion& motion : motions_) {
    if (now < motion.due) continue;
    out.push_back({MessageKind::certificate, encode(motion.announcement)});
    motion.due =
        --motion.sends_left > 0 ? now + 40 * pace_.slot + random_.below(80 * pace_.slot) : Counter::never();
  }
}

}  // namespace meshtime
