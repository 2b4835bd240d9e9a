#include "device/wire/hop_map.h"

namespace meshtime {
namespace {

// The first byte: the format's version, then the kind.
constexpr std::uint8_t kHopMap = 0x12;

Bytes map_signed_bytes(ByteView encoded) {
  Writer out;
  out.raw(bytes_of("meshtime map"));
  out.raw(encoded);
  return out.take();
}

}  // namespace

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
