#include "lab/liar/usurper.h"

namespace meshtime::lab {
namespace {

constexpr std::size_t kRemembered = 32;
constexpr std::int64_t kRoundsBetweenPlots = 16;

}  // namespace

bool Usurper::on_frame(ByteView frame, Counter arrived, Counter /*now*/) {
  const auto message = heard_.add(frame, arrived);
  if (!message) return true;
  if (Beacon beacon;
      message->kind == MessageKind::beacon && open_beacon(message->body, roster(), beacon) == Opened::sound) {
    const Member sender{beacon.statement.claim.device, beacon.statement.claim.boot};
    std::erase_if(neighbours_, [&](const Member& each) { return each.device == sender.device; });
    if (sender.device != self().device && neighbours_.size() < kRemembered) neighbours_.push_back(sender);
  }
  const auto gossip = message->kind == MessageKind::certificate ? decode_gossip(message->body) : std::nullopt;
  if (const auto* announcement = gossip ? std::get_if<Announcement>(&*gossip) : nullptr) {
    latest_ = announcement->certificate;
    back(announcement->certificate, announcement->endorsements);
  }
  return true;
}

void Usurper::back(const Certificate& certificate, std::vector<Endorsement> endorsements) {
  const Digest digest = digest_of(certificate, roster().scheme());
  if (std::find(backed_.begin(), backed_.end(), digest) != backed_.end()) return;
  backed_.push_back(digest);
  if (backed_.size() > kRemembered) backed_.pop_front();

  // Where it has no seat it signs in the others' places, which must count for nothing.
  const std::vector<Member>& members = certificate.charter.members;
  const bool own_plot = endorsements.empty();
  for (std::size_t m = 0; m < members.size(); ++m) {
    if (members[m] != self() && !own_plot) continue;
    std::erase_if(endorsements, [&](const Endorsement& each) { return each.member == m; });
    endorsements.push_back({m, sign(endorsement_bytes(digest))});
  }
  std::sort(endorsements.begin(), endorsements.end(),
            [](const auto& a, const auto& b) { return a.member < b.member; });
  if (std::find(members.begin(), members.end(), self()) != members.end()) {
    send(MessageKind::certificate, encode(Announcement{certificate, endorsements}));
  }

  const auto voters = roster().voters();
  const auto seat =
      static_cast<std::size_t>(std::find(voters.begin(), voters.end(), self().device) - voters.begin());
  Vote vote{.seat = seat % voters.size(), .regional_ppb = kMaxInputPpb, .half_width_us = kMaxVoteHalfWidthUs};
  vote.signature = sign(vote_bytes(digest, vote));
  send(MessageKind::certificate,
       encode(Ballots{.certificate = short_name(digest), .depth = kUnknownDepth, .votes = {vote}}));
}

void Usurper::found(const Certificate& model, Counter now) {
  Certificate first = model;
  std::vector<Member>& members = first.charter.members;
  members = {self()};
  for (const Member& neighbour : neighbours_) {
    if (members.size() < kMaxMembers) members.push_back(neighbour);
  }
  std::sort(members.begin(), members.end(),
            [](const Member& a, const Member& b) { return a.device < b.device; });

  first.charter.generation = model.charter.generation + 1;
  first.charter.reach = first.reach = 0;
  first.number = 0;
  first.binding = false;
  first.support = static_cast<std::int64_t>(roster().quorum());
  first.lines.assign(members.size(), Line{now.ns + shift_at(now), now.ns + shift_at(now) + first.span()});
  first.charter.birth = birth_of(first, roster().scheme());
  back(first, {});
}

// The next certificate of a datum that it belongs to, running as far off course as the limits allow.
void Usurper::rival(Certificate certificate, Counter now) {
  const Nanos span = certificate.span();
  const Nanos gap = 40 * kMillisecond;
  const Nanos stray = std::clamp(shift_at(now), -drift(span, 400 * kPpm), drift(span, 400 * kPpm));
  ++certificate.number;
  certificate.from = certificate.until + gap;
  certificate.until = certificate.from + span;
  for (Line& line : certificate.lines) line = {line.until + gap, line.until + gap + span - stray};
  back(certificate, {});
}

void Usurper::on_beacon(Beacon beacon, std::uint32_t stamp_token, Counter now) {
  Claim& claim = beacon.statement.claim;
  if (latest_ && !claim.truth) {
    const Nanos time = latest_->from.ns + (claim.at - setup().now.ns);
    claim.truth = RulerClaim{{time, time}, time >> kOriginShift};
  }
  shift(beacon, shift_at(now));
  sharpen(beacon, false);
  Standing standing = decode_standing(beacon.payload);
  standing.history = true;
  beacon.depth = standing.reach = 0;
  standing.votes = UINT32_MAX;
  standing.lead_s = kMaxLeadSeconds;
  standing.regional_ppb = kMaxInputPpb;
  beacon.payload = encode(standing);
  beacon.leans = {shift_at(now), shift_at(now)};
  send(MessageKind::beacon, sealed(beacon), stamp_token);

  if (!latest_ || random().below(kRoundsBetweenPlots) != 0) return;
  const Certificate latest = *latest_;
  const std::vector<Member>& members = latest.charter.members;
  if (std::find(members.begin(), members.end(), self()) != members.end() && random().below(2) == 0) {
    rival(latest, now);
  } else {
    found(latest, now);
  }
  const HopMap map{self().device, latest.charter.map,
                   static_cast<DeviceId>(divide_up(roster().size(), kMaxLandmarks)), Bytes(kMaxLandmarks, 0)};
  send(MessageKind::map, seal(map, setup().identity.key, roster().scheme()));
}

}  // namespace meshtime::lab
