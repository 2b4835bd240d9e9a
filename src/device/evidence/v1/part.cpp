#include "device/evidence/v1/part.h"

#include <fmt/format.h>

#include "common/base/error.h"
#include "device/evidence/v1/timeline.h"

namespace meshtime::v1 {
namespace {

// The first byte: the format's version, then the kind.
constexpr std::uint8_t kTrueFix = 0x12, kFollowedFix = 0x13, kFormerFix = 0x14;
constexpr Nanos kOldestBaseline = 54 * kSecond;
constexpr std::size_t kMaxWitnesses = 16;
constexpr std::size_t kMaxLeftOut = 64;

Nanos read_counter(Reader& in, Nanos near) {
  const Nanos value = near + in.zigzag(4 * kMaxCounter);
  if (value >= -2 * kMaxCounter && value <= 2 * kMaxCounter) return value;
  in.fail();
  return 0;
}

Point read_point(Reader& in, Nanos theirs, Nanos mine) {
  const Nanos x = read_counter(in, theirs);
  return {x, read_counter(in, mine + (x - theirs))};
}

Interval<Nanos> read_bounds(Reader& in) {
  Interval<Nanos> bounds{.earliest = in.zigzag(kMaxTime)};
  bounds.latest = bounds.earliest + in.natural(kMaxCounter);
  if (!RulerClaim::fits(bounds)) in.fail();
  return bounds;
}

void require(bool holds, std::string_view otherwise) {
  if (!holds) throw NotProven(std::string(otherwise));
}

void require_signature(const Roster& roster, DeviceId signer, ByteView message, const Signature& signature,
                       std::string_view what) {
  if (roster.verify_evidence(signer, message, signature)) return;
  throw NotProven(fmt::format("the {} of device {} is not signed by its key in the roster", what, signer));
}

void require_fixed(const Roster& roster, DeviceId device) {
  const auto entry = roster.entry(device);
  if (!entry || entry->vehicle)
    throw NotProven(fmt::format("device {} is not a fixed device of the mine", device));
}

ProvenCertificate open_certificate(Reader& in, bool mine_wide, const Roster& roster) {
  ProvenCertificate proven{.certificate = read_certificate(in)};
  const Certificate& certificate = proven.certificate;
  const std::vector<Member>& members = certificate.charter.members;
  if (mine_wide) {
    proven.votes = read_votes(in);
  } else {
    proven.endorsements = read_endorsements(in, members.size());
  }
  require(in.done(), "a certificate is malformed");
  require(well_formed(certificate, roster.rules()),
          "a certificate breaks the limits on its lines or its datum");
  for (const Member& member : members) require_fixed(roster, member.device);
  proven.group = group_of(certificate.charter, roster.scheme());

  const Digest digest = digest_of(certificate, roster.scheme());
  if (!mine_wide) {
    require(
        proven.endorsements.size() >= endorsements_needed(members.size(), roster.rules().tolerated_faults),
        "too few members endorse a certificate");
    for (const Endorsement& endorsement : proven.endorsements) {
      require_signature(roster, members[endorsement.member].device, endorsement_bytes(digest),
                        endorsement.signature, "endorsement");
    }
    return proven;
  }
  const Seats* seats = roster.seats(certificate.seating);
  if (seats == nullptr) throw NotProven("a certificate names voters that the roster does not have");
  require(certificate.binding && proven.votes.size() >= seats->quorum(),
          "a certificate has no binding quorum");
  for (const Vote& vote : proven.votes) {
    require(vote.seat < seats->voters.size(), "a vote is from a seat that does not exist");
    require_signature(roster, seats->voters[vote.seat], vote_bytes(digest, vote), vote.signature, "vote");
  }
  return proven;
}

void read_measurements(Reader& in, Fix& fix) {
  fix.at = in.zigzag(kMaxCounter);
  const std::uint64_t has_baseline = in.varint((1U << fix.view.rulers()) - 1);
  for (std::size_t r = 0; r < fix.view.rulers(); ++r) {
    if ((has_baseline >> r & 1U) != 0)
      fix.baselines[r] = {fix.at - in.natural(kOldestBaseline), read_bounds(in)};
  }
  if (!fix.view.charter && in.varint(1) == 1) fix.pulse = read_pulse(in, fix.at);
  fix.witnesses.resize(in.varint(kMaxWitnesses));
  for (Witness& witness : fix.witnesses) {
    witness.rulers = static_cast<unsigned>(in.varint((1U << fix.view.rulers()) - 1));
    witness.statement = v1::read_statement(in);
    witness.crossing = read_crossing(in, witness.statement.claim.at, fix.at);
  }
}

StatedFix open_fix(Reader& in, std::uint8_t kind, const Roster& roster) {
  StatedFix stated{.followed = kind == kFollowedFix};
  Fix& fix = stated.fix;
  Viewpoint& view = fix.view;
  view.rules = roster.rules();
  view.self = {.device = static_cast<DeviceId>(in.varint(kMaxDevices)), .boot = in.word<BootId>()};
  if (kind != kTrueFix) {
    const Charter charter = v1::read_charter(in);
    view.charter = {charter.members};
    view.subject = group_of(charter, roster.scheme());
  }
  read_measurements(in, fix);
  stated.left_out.resize(in.varint(kMaxLeftOut));
  for (LeftOut& left : stated.left_out) left = {static_cast<DeviceId>(in.varint(kMaxDevices)), in.byte()};
  require(in.done(), "a fix is malformed");

  const auto owner = roster.entry(view.self.device);
  if (!owner) throw NotProven("a fix is by a device that is not in the roster");
  view.vehicle = owner->vehicle;
  require(!fix.pulse || owner->anchor, "a fix uses a feed that the roster does not list");
  std::optional<DeviceId> previous;
  for (const Witness& witness : fix.witnesses) {
    const DeviceId device = witness.statement.claim.device;
    require(device != view.self.device && device > previous,
            "the witnesses of a fix are not distinct and in order");
    require_fixed(roster, device);
    require_signature(roster, device, signed_bytes(witness.statement), witness.statement.signature, "claim");
    previous = device;
  }
  fix.bounds = evaluate(fix);
  return stated;
}

}  // namespace

Crossing read_crossing(Reader& in, Nanos theirs, Nanos mine) {
  Crossing crossing;
  std::uint64_t has_far = in.varint(3);
  for (Edge* edge : {&crossing.lower, &crossing.upper}) {
    edge->near = read_point(in, theirs, mine);
    if ((has_far & 1U) != 0) edge->far = read_point(in, edge->near.x, edge->near.y);
    has_far >>= 1U;
  }
  return crossing;
}

Pulse read_pulse(Reader& in, Nanos at) { return {read_counter(in, at), read_bounds(in)}; }

std::variant<ProvenCertificate, StatedFix> open_part(ByteView bytes, const Roster& roster) {
  Reader in(bytes);
  const std::uint8_t kind = in.byte();
  require(kind >= kMineCertificate && kind <= kFormerFix,
          "a part of the evidence is of an unknown kind or version");
  if (kind >= kTrueFix) return open_fix(in, kind, roster);
  return open_certificate(in, kind == kMineCertificate, roster);
}

}  // namespace meshtime::v1
