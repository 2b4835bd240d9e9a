#include "device/wire/beacon.h"

#include "common/base/random.h"

namespace meshtime {
namespace {

enum Flag : unsigned {
  kHasFirstSent = 1,
  kHasSecondSent = 2,
};
constexpr Nanos kEchoUnit = 4;
constexpr Nanos kMaxOffset = Nanos{1} << 50U;  // Of any reading from the claim's instant.
constexpr std::int64_t kMaxNumber = std::int64_t{1} << 40U;

unsigned flag_if(bool set, Flag flag) { return set ? unsigned{flag} : 0U; }

void write_rest(Writer& out, const Beacon& beacon) {
  const Nanos at = beacon.statement.claim.at;
  out.varint(flag_if(beacon.sent[0].has_value(), kHasFirstSent) |
             flag_if(beacon.sent[1].has_value(), kHasSecondSent));
  out.varint(beacon.sequence);
  for (const auto& sent : beacon.sent) {
    if (sent) out.zigzag(*sent - at);
  }
  out.zigzag(beacon.composed - at);
  out.natural(beacon.depth);
  out.natural(beacon.slot + 1);
  out.zigzag(std::clamp(beacon.leans.datum, -kMaxOffset, kMaxOffset));
  out.zigzag(std::clamp(beacon.leans.truth, -kMaxOffset, kMaxOffset));
  out.sized(beacon.payload);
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
  beacon.depth = in.natural(kUnknownDepth);
  beacon.slot = in.natural(kMaxSlots) - 1;
  beacon.leans = {in.zigzag(kMaxOffset), in.zigzag(kMaxOffset)};
  const ByteView payload = in.sized();
  beacon.payload.assign(payload.begin(), payload.end());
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
