#include "device/wire/gossip.h"

namespace meshtime {
namespace {

// The first byte: the format's version, then the kind.
constexpr std::uint8_t kAnnouncement = 0x10, kBallots = 0x11, kHopMap = 0x12;

Bytes map_signed_bytes(ByteView encoded) {
  Writer out;
  out.raw(bytes_of("meshtime map"));
  out.raw(encoded);
  return out.take();
}

}  // namespace

std::uint64_t short_name(const Digest& certificate) { return Reader(certificate).word<std::uint64_t>(); }

Bytes encode(const Announcement& announcement) {
  Writer out;
  out.byte(kAnnouncement);
  write(out, announcement.certificate);
  write(out, announcement.endorsements);
  return out.take();
}

Bytes encode(const Ballots& ballots) {
  Writer out;
  out.byte(kBallots);
  out.word(ballots.certificate);
  out.varint(ballots.bundle);
  out.natural(ballots.depth);
  write(out, ballots.votes);
  return out.take();
}

std::optional<Gossip> decode_gossip(ByteView body) {
  Reader in(body);
  const std::uint8_t kind = in.byte();
  if (kind == kAnnouncement) {
    Announcement announcement{.certificate = read_certificate(in)};
    announcement.endorsements = read_endorsements(in, announcement.certificate.lines.size());
    if (in.done()) return announcement;
  } else if (kind == kBallots) {
    Ballots ballots{.certificate = in.word<std::uint64_t>(),
                    .bundle = static_cast<std::uint32_t>(in.varint((1ULL << kMaxVoters) - 1)),
                    .depth = in.natural(kUnknownDepth),
                    .votes = read_votes(in)};
    if (in.done()) return ballots;
  }
  return std::nullopt;
}

Bytes seal(const HopMap& map, const KeyPair& key, const Scheme& scheme) {
  Writer out;
  out.byte(kHopMap);
  out.varint(map.device);
  out.word(map.map);
  out.varint(map.stride);
  out.sized(map.hops);
  out.raw(scheme.sign(key, map_signed_bytes(out.view())));
  return out.take();
}

std::optional<HopMap> open_hop_map(ByteView body, const Roster& roster) {
  Reader in(body);
  if (in.byte() != kHopMap) return std::nullopt;
  HopMap map{.device = static_cast<DeviceId>(in.varint(kMaxDevices)),
             .map = in.word<std::uint32_t>(),
             .stride = static_cast<DeviceId>(in.varint(kMaxDevices))};
  const ByteView hops = in.sized();
  const ByteView signed_part = body.first(body.size() - in.rest().size());
  const Signature signature = in.array<64>();
  if (!in.done() || hops.size() > kMaxLandmarks) return std::nullopt;
  if (!roster.verify(map.device, map_signed_bytes(signed_part), signature)) return std::nullopt;
  map.hops.assign(hops.begin(), hops.end());
  return map;
}

}  // namespace meshtime
