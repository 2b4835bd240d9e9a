#include "device/timekeeper/politics.h"

#include "device/evidence/grounds.h"
#include "device/timekeeper/allegiance.h"
#include "device/timekeeper/briefing.h"

namespace meshtime {
namespace {

bool take_in(KeeperState& state, Endorsed endorsed, Counter now) {
  state.council.settle(endorsed.digest);
  Filing& entry = state.ledger.admit(std::move(endorsed.announcement), endorsed.digest, state.roster(), now);
  if (entry.group == state.allegiance.group)
    entry.regional_ppb = state.ensemble.regional_ppb(entry.certificate.charter);
  if (entry.certificate.binding && !state.saved.history) state.saved.history = state.unsaved = true;
  if (entry.group != state.allegiance.group) return join_better_group(state, now);
  if (&entry == state.ledger.newest(entry.group)) state.courier.announce(entry, now);
  return false;
}

bool on_announcement(KeeperState& state, Announcement announcement, Counter now) {
  const Roster& roster = state.roster();
  const std::vector<Member>& members = announcement.certificate.charter.members;
  const std::size_t needed = endorsements_needed(members.size(), state.rules.tolerated_faults);
  const bool member = std::find(members.begin(), members.end(), state.self()) != members.end();
  if (announcement.endorsements.size() < needed && !member) return false;

  const Digest digest = digest_of(announcement.certificate, roster.scheme());
  if (Filing* known = state.ledger.find(short_name(digest))) {
    if (announcement.endorsements.size() >= needed) {
      Courier::overhear(known->announce);
    } else {
      state.courier.announce(*known, now);  // A member is still asking.
    }
    return false;
  }
  if (!vet(announcement, digest, roster)) return false;
  state.output.roster_doubt =
      state.output.roster_doubt || announcement.certificate.seating > roster.seating();
  if (announcement.endorsements.size() >= needed)
    return take_in(state, {std::move(announcement), digest}, now);
  if (!member || !state.restored || state.distrusts_own_clock(now)) return false;
  auto endorsed =
      state.council.consider(std::move(announcement), digest, brief(state, now), state.identity.key);
  return endorsed && take_in(state, std::move(*endorsed), now);
}

void keep_pledge_current(KeeperState& state, Counter now) {
  const auto observe = [&](const Filing* entry) {
    const Watch* watch = entry != nullptr ? state.surveyor.find(entry->group) : nullptr;
    if (watch != nullptr) state.voter.observe(*entry, *watch->survey.fix(), now);
  };
  if (const auto& pledge = state.voter.pledge()) observe(state.ledger.find(pledge->group, pledge->number));
  observe(state.ledger.newest_mine_wide());
}

}  // namespace

bool on_gossip(KeeperState& state, ByteView body, Counter now) {
  auto gossip = decode_gossip(body);
  if (!gossip) return false;
  if (auto* announcement = std::get_if<Announcement>(&*gossip))
    return on_announcement(state, std::move(*announcement), now);
  if (state.courier.on_ballots(std::get<Ballots>(*gossip), state.ledger, place_of(state, now), state.roster(),
                               now)) {
    choose_surveys(state, now);
  }
  return false;
}

bool deliberate(KeeperState& state, Counter now) {
  if (state.vehicle || !state.restored || state.distrusts_own_clock(now)) return false;
  auto endorsed = state.council.deliberate(brief(state, now), state.identity.key);
  return endorsed && take_in(state, std::move(*endorsed), now);
}

void vote(KeeperState& state, Counter now) {
  if (!state.restored) return;
  if (!state.allegiance.orphaned && !knows_of_history(state, now)) state.voter.note_cold_start();
  const Roster& roster = state.roster();
  Filing* entry = state.ledger.newest(state.allegiance.group);
  const bool outgoing = entry != nullptr && entry->certificate.seating == state.outgoing_seating;
  const std::uint32_t seating = outgoing ? entry->certificate.seating : roster.seating();
  const std::vector<DeviceId>& voters = roster.seats(seating)->voters;
  const auto seat = static_cast<std::size_t>(std::find(voters.begin(), voters.end(), state.identity.device) -
                                             voters.begin());
  if (seat == voters.size()) return;
  keep_pledge_current(state, now);

  const Watch* watch = state.surveyor.find(state.allegiance.group);
  if (entry == nullptr || watch == nullptr || state.allegiance.orphaned || state.held_vote) return;
  if ((entry->seats >> seat & 1U) != 0 || entry->certificate.seating != seating) return;
  const Fix& fix = *watch->survey.fix();
  // A mine's first rate is the plain mean of the oscillators around its voters.
  const bool first = !knows_of_history(state, now);
  const auto natural = natural_ppb(entry->certificate, watch->consensus.trends());
  // Rival groups sort themselves out within a round or two.
  if (!natural || now - state.allegiance.joined < (first ? state.pace.lead / 3 : 2 * state.pace.period))
    return;
  if (!state.voter.agree(*entry, fix, now)) return;
  if (!outgoing) state.outgoing_seating.reset();

  Vote cast{.seat = seat,
            .regional_ppb = state.ensemble.regional_ppb(entry->certificate.charter),
            .half_width_us = std::min(usual_half_width(fix) / kMicrosecond, kMaxVoteHalfWidthUs)};
  if (first) {
    const std::int64_t turn =
        entry->certificate.turn_ppb + std::llround(local_rate_ppb(state, now) - *natural);
    cast.regional_ppb = std::clamp(turn, -kMaxInputPpb, kMaxInputPpb);
  }
  cast.signature = roster.scheme().sign(state.identity.key, vote_bytes(entry->digest, cast));
  state.held_vote = {short_name(entry->digest), cast};
  if (entry->certificate.binding) {
    state.unsaved = true;
  } else {
    release_vote(state, now);
  }
}

void release_vote(KeeperState& state, Counter now) {
  const auto held = std::exchange(state.held_vote, std::nullopt);
  Filing* entry = held ? state.ledger.find(held->certificate) : nullptr;
  if (held && entry != nullptr)
    state.courier.on_own_vote(*entry, held->vote, place_of(state, now), state.roster(), now);
}

}  // namespace meshtime
