#include "device/uplink/batch_packet.h"

#include <algorithm>

#include "device/uplink/batch.h"

namespace meshtime::uplink {
namespace {

Bytes covered_batch(ByteView batch) {
  Writer out;
  out.byte('B');
  out.raw(batch);
  return out.take();
}

}  // namespace

Packet batch_packet(Context& context, Packet::Kind kind, const Route& route, unsigned attempt,
                    ByteView batch) {
  Writer body;
  body.word(context.mac(route.key, covered_batch(batch)));
  body.raw(batch);
  const auto lane = static_cast<std::uint8_t>(attempt == 0 ? 0 : 1 + (attempt - 1) % (Lane::kCount - 1));
  return {.kind = kind, .gateway = route.advert.gateway, .lane = {lane}, .body = body.take()};
}

std::optional<SentBatch> check_batch_packet(Context& context, const Packet& packet) {
  Reader in(packet.body);
  const auto mac = in.word<std::uint64_t>();
  const auto key =
      packet.path.empty() ? std::nullopt : context.check_mac(packet.path[0], covered_batch(in.rest()), mac);
  return key ? std::optional(SentBatch{*key, in.rest()}) : std::nullopt;
}

Bytes seal_wanted(Context& context, const PublicKey& holder, const Wanted& wanted) {
  Writer out;
  write_acknowledgements(out, {});
  write_log_id(out, wanted.log);
  out.varint(wanted.after);
  out.varint(wanted.next);
  out.word(context.mac(holder, out.view()));
  return out.take();
}

std::optional<Wanted> open_wanted(Context& context, const PublicKey& gateway, ByteView body) {
  Reader in(body);
  if (in.byte() != 0) return std::nullopt;
  const Wanted wanted{read_log_id(in), in.varint(), in.varint()};
  return std::ranges::equal(seal_wanted(context, gateway, wanted), body) ? std::optional(wanted)
                                                                         : std::nullopt;
}

Nanos answer_patience(const Context& context, int hops) {
  return kGatewayPatience + hops * (200 * kMillisecond + 16 * context.ratings().air_time(kUsualBatchBytes));
}

}  // namespace meshtime::uplink
