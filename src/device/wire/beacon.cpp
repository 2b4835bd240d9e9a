#include "device/wire/beacon.h"

#include "common/base/random.h"

namespace meshtime {
namespace {

enum Flag : unsigned {
  kOrphan = 1,
  kHistory = 2,
  kLacksTime = 4,
  kHasRegional = 8,
  kHasFirstSent = 16,
  kHasSecondSent = 32,
};
constexpr Nanos kEchoUnit = 4;
constexpr Nanos kMaxOffset = Nanos{1} << 50U;  // Of any reading from the claim's instant.
constexpr std::int64_t kMaxNumber = std::int64_t{1} << 40U;

unsigned flag_if(bool set, Flag flag) { return set ? unsigned{flag} : 0U; }

void write_standing(Writer& out, const Standing& standing) {
  out.natural(standing.newest);
  out.word(standing.votes);
  out.natural(standing.mine_until);
  out.natural(standing.depth);
  out.natural(standing.slot + 1);
  out.byte(standing.reach);
  out.natural(standing.lead_s);
  if (standing.regional_ppb) out.zigzag(*standing.regional_ppb);
  out.zigzag(std::clamp(standing.datum_lean, -kMaxOffset, kMaxOffset));
  out.zigzag(std::clamp(standing.truth_lean, -kMaxOffset, kMaxOffset));
}

Standing read_standing(Reader& in, unsigned flags) {
  Standing standing{.orphan = (flags & kOrphan) != 0,
                    .history = (flags & kHistory) != 0,
                    .lacks_time = (flags & kLacksTime) != 0,
                    .newest = in.natural(kMaxNumber),
                    .votes = in.word<std::uint32_t>(),
                    .mine_until = in.natural(kMaxNumber),
                    .depth = in.natural(kUnknownDepth),
                    .slot = in.natural(kMaxSlots) - 1,
                    .reach = in.byte(),
                    .lead_s = in.natural(kMaxLeadSeconds)};
  if ((flags & kHasRegional) != 0) standing.regional_ppb = in.zigzag(kMaxInputPpb);
  standing.datum_lean = in.zigzag(kMaxOffset);
  standing.truth_lean = in.zigzag(kMaxOffset);
  return standing;
}

void write_rest(Writer& out, const Beacon& beacon) {
  const Standing& standing = beacon.standing;
  const Nanos at = beacon.statement.claim.at;
  out.varint(flag_if(standing.orphan, kOrphan) | flag_if(standing.history, kHistory) |
             flag_if(standing.lacks_time, kLacksTime) |
             flag_if(standing.regional_ppb.has_value(), kHasRegional) |
             flag_if(beacon.sent[0].has_value(), kHasFirstSent) |
             flag_if(beacon.sent[1].has_value(), kHasSecondSent));
  out.varint(beacon.sequence);
  for (const auto& sent : beacon.sent) {
    if (sent) out.zigzag(*sent - at);
  }
  out.zigzag(beacon.composed - at);
  write_standing(out, standing);
  out.varint(beacon.echoes.size());
  for (const Echo& echo : beacon.echoes) {
    out.word(static_cast<std::uint16_t>(echo.tag >> 32U));
    out.word(static_cast<std::uint32_t>(echo.tag));
    out.natural((beacon.composed - echo.received) / kEchoUnit);  // Rounds the reading up.
    out.natural(echo.slot + 1);
  }
}

void read_rest(Reader& in, Beacon& beacon) {
  const Nanos at = beacon.statement.claim.at;
  const auto flags = static_cast<unsigned>(in.varint(2 * kHasSecondSent - 1));
  beacon.sequence = in.varint(kMaxNumber);
  beacon.sent = {};
  if ((flags & kHasFirstSent) != 0) beacon.sent[0] = at + in.zigzag(kMaxOffset);
  if ((flags & kHasSecondSent) != 0) beacon.sent[1] = at + in.zigzag(kMaxOffset);
  beacon.composed = at + in.zigzag(kMaxOffset);
  beacon.standing = read_standing(in, flags);
  beacon.echoes.resize(in.varint(kMaxEchoes));
  for (Echo& echo : beacon.echoes) {
    echo.tag = std::uint64_t{in.word<std::uint16_t>()} << 32U;
    echo.tag |= in.word<std::uint32_t>();
    echo.received = beacon.composed - kEchoUnit * in.natural(kMaxOffset);
    echo.slot = in.natural(kMaxSlots) - 1;
  }
}

std::array<std::uint8_t, 16> short_digest(ByteView bytes, const Scheme& scheme) {
  const Digest digest = scheme.digest(bytes);
  return Reader(digest).array<16>();
}

}  // namespace

std::uint64_t beacon_tag(BootId boot, std::uint64_t sequence) { return mix(boot + mix(sequence)) >> 16U; }

// The signature comes first, so that nobody can send the first fragment before its author does.
Bytes seal(const Beacon& beacon, const KeyPair& key, const Scheme& scheme) {
  Writer out;
  out.reserve(384);
  out.raw(Signature{});
  write(out, beacon.statement.claim);
  const std::size_t claim_end = out.view().size();
  write_rest(out, beacon);
  const ByteView claim = out.view().first(claim_end).subspan(sizeof(Signature));
  const Signature signature =
      scheme.sign(key, beacon_signed_bytes(claim, short_digest(out.view().subspan(claim_end), scheme)));
  Bytes body = out.take();
  std::copy(signature.begin(), signature.end(), body.begin());
  return body;
}

Opened open_beacon(ByteView body, const Roster& roster, Beacon& beacon) {
  Statement& statement = beacon.statement;
  Reader in(body);
  statement.signature = in.array<64>();
  const ByteView signed_part = in.rest();
  statement.claim = read_claim(in);
  if (!in.ok()) return Opened::forged;
  statement.rest = short_digest(in.rest(), roster.scheme());
  const ByteView claim = signed_part.first(signed_part.size() - in.rest().size());
  if (!roster.verify(statement.claim.device, beacon_signed_bytes(claim, statement.rest),
                     statement.signature)) {
    return Opened::forged;
  }
  read_rest(in, beacon);
  return in.done() ? Opened::sound : Opened::absurd;
}

}  // namespace meshtime
