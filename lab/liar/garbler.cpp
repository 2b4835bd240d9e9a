#include "lab/liar/garbler.h"

#include "device/wire/standing.h"

namespace meshtime::lab {

void Garbler::mangle(Bytes& bytes) {
  for (std::int64_t flips = 1 + random().below(4); flips > 0 && !bytes.empty(); --flips) {
    bytes[static_cast<std::size_t>(random().below(std::ssize(bytes)))] =
        static_cast<std::uint8_t>(random().next());
  }
  if (random().below(4) == 0)
    bytes.resize(static_cast<std::size_t>(1 + random().below(std::ssize(bytes) + 1)));
}

std::int64_t Garbler::wild(std::int64_t most) {
  const std::int64_t kind = random().below(4);
  return kind == 0 ? 0 : kind == 1 ? most : random().below(most) >> random().below(60);
}

void Garbler::make_absurd(Beacon& beacon) {
  Claim& claim = beacon.statement.claim;
  const auto wild_ruler = [&] {
    const Nanos earliest = wild(kMaxTime - kMaxCounter) - wild(kMaxCounter);
    return RulerClaim{{earliest, earliest + wild(kMaxCounter)}, (earliest >> kOriginShift) + wild(1 << 30)};
  };
  if (claim.followed) std::generate(claim.followed->rulers.begin(), claim.followed->rulers.end(), wild_ruler);
  claim.truth = wild_ruler();
  beacon.payload = encode(Standing{.orphan = wild(1) != 0,
                                   .history = wild(1) != 0,
                                   .lacks_time = wild(1) != 0,
                                   .newest = wild(std::int64_t{1} << 40U),
                                   .votes = static_cast<std::uint32_t>(random().next()),
                                   .mine_until = wild(std::int64_t{1} << 40U),
                                   .reach = static_cast<std::uint8_t>(random().next()),
                                   .lead_s = wild(kMaxLeadSeconds),
                                   .regional_ppb = wild(kMaxInputPpb) - wild(kMaxInputPpb)});
  beacon.depth = wild(kUnknownDepth);
  beacon.slot = wild(kMaxSlots) - 1;
  beacon.leans = {wild(kMaxCounter) - wild(kMaxCounter), wild(kMaxCounter) - wild(kMaxCounter)};
  if (random().below(4) != 0) return;
  shift(beacon, random().below(2) == 0 ? wild(kMaxCounter / 2) : -wild(kMaxCounter / 2));
  for (Echo& echo : beacon.echoes) echo.received -= wild(Nanos{1} << 50U);
}

Bytes Garbler::with_signed_noise(const Claim& claim) {
  Bytes noise(static_cast<std::size_t>(random().below(100)));
  std::generate(noise.begin(), noise.end(), [&] { return static_cast<std::uint8_t>(random().next()); });
  const Digest digest = roster().scheme().digest(noise);
  Writer out;
  out.raw(sign(signed_bytes({.claim = claim, .rest = Reader(digest).array<16>()})));
  write(out, claim);
  out.raw(noise);
  return out.take();
}

void Garbler::on_beacon(Beacon beacon, std::uint32_t stamp_token, Counter /*now*/) {
  const std::int64_t kind = random().below(4);
  if (kind < 2) make_absurd(beacon);
  Bytes body = kind == 2 ? with_signed_noise(beacon.statement.claim) : sealed(beacon);
  if (kind == 3) mangle(body);
  send(MessageKind::beacon, body, stamp_token);
}

void Garbler::on_outgoing(OutgoingFrame frame, Counter now) {
  if (frame.kind != MessageKind::beacon) {
    mangle(frame.bytes);
    frame.bytes.resize(
        std::min(frame.bytes.size(), static_cast<std::size_t>(roster().rules().ratings.max_frame_bytes)));
  }
  Forger::on_outgoing(std::move(frame), now);
}

}  // namespace meshtime::lab
