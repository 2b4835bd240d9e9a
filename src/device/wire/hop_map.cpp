#include "device/wire/hop_map.h"

namespace meshtime {
namespace {

Bytes map_signed_bytes(ByteView encoded) {
  Writer out;
  out.raw(bytes_of("meshtime map"));
  out.raw(encoded);
  return out.take();
}

}  // namespace

Bytes seal(const HopMap& map, const KeyPair& key, const Scheme& scheme) {
  Writer out;
  out.varint(map.device);
  out.word(map.map);
  out.varint(2 * map.stride + (map.fresh ? 1 : 0));
  out.varint(map.counts.size());
  for (const auto& [landmark, hops] : map.counts) {
    out.byte(landmark);
    out.byte(hops);
  }
  out.raw(scheme.sign(key, map_signed_bytes(out.view())));
  return out.take();
}

std::optional<HopMap> open_hop_map(ByteView body, const Roster& roster) {
  Reader in(body);
  HopMap map{.device = static_cast<DeviceId>(in.varint(kMaxDevices)), .map = in.word<std::uint32_t>()};
  const std::uint64_t stride = in.varint(2 * kMaxDevices);
  map.stride = static_cast<DeviceId>(stride / 2);
  map.fresh = stride % 2 != 0;
  map.counts.resize(in.varint(kMaxLandmarks));
  for (auto& [landmark, hops] : map.counts) {
    landmark = in.byte();
    hops = in.byte();
    if (landmark >= kMaxLandmarks) in.fail();
  }
  // A later release may add fields.
  while (in.rest().size() > sizeof(Signature)) in.byte();
  const ByteView signed_part = body.first(body.size() - in.rest().size());
  const Signature signature = in.array<sizeof(Signature)>();
  if (!in.done() || !roster.verify(map.device, map_signed_bytes(signed_part), signature)) return std::nullopt;
  return map;
}

}  // namespace meshtime
