#include "device/net/advert.h"

#include "common/base/text.h"

namespace meshtime::net {

namespace {

constexpr unsigned kAlive = 1;
constexpr unsigned kSeveral = 2;
constexpr std::size_t kBareAdvertBytes = 86;
constexpr std::size_t kMostLaterBytes = 64;

void write_tail(Writer& out, const Advert& advert) {
  write_missing(out, advert.missing);
  out.raw(advert.later);
}

std::vector<Missing> read_missing(Reader& in) {
  std::vector<Missing> runs;
  DeviceId end = 0;
  for (std::size_t left = in.varint(kMostBytesForMissing); left > 0; --left) {
    const std::uint64_t head = in.varint(4 * std::uint64_t{kMaxDevices});
    const DeviceId first = end + static_cast<DeviceId>(head / 4);
    end = first + ((head & kSeveral) != 0 ? 2 + static_cast<DeviceId>(in.varint(kMaxDevices)) : 1);
    runs.push_back({first, end, (head & kAlive) != 0});
    if (end > kMaxDevices) in.fail();
  }
  return runs;
}

}  // namespace

std::size_t usual_bytes_for_missing(const Air& air) {
  return std::clamp<std::size_t>(std::max(air.frame_payload(), kBareAdvertBytes) - kBareAdvertBytes, 16,
                                 kMostBytesForMissing);
}

void write_missing(Writer& out, std::span<const Missing> runs) {
  out.varint(runs.size());
  DeviceId end = 0;
  for (const Missing& run : runs) {
    const bool several = run.end - run.first > 1;
    out.varint(4 * (run.first - std::exchange(end, run.end)) + (several ? kSeveral : 0) +
               (run.alive ? kAlive : 0));
    if (several) out.varint(run.end - run.first - 2);
  }
}

ChainLink advance(ChainLink link, int hops, const Scheme& scheme) {
  for (; hops > 0; --hops) std::copy_n(scheme.digest(link).begin(), link.size(), link.begin());
  return link;
}

Bytes signed_bytes(const Advert& advert, const Scheme& scheme) {
  Writer out;
  out.raw(bytes_of("meshtime gateway"));
  out.varint(advert.gateway);
  out.varint(advert.round);
  out.byte(advert.archiving ? 1 : 0);
  out.byte(advert.depth);
  out.word(advert.edition);
  out.raw(advance(advert.link, kMaxHops - advert.hops, scheme));
  write_tail(out, advert);
  return out.take();
}

std::optional<PublicKey> signer_of(const Advert& advert, const Context& context) {
  const Bytes message = signed_bytes(advert, context.scheme());
  for (const PublicKey& key : context.live_keys(advert.gateway)) {
    if (context.scheme().verify(key, message, advert.signature)) return key;
  }
  return std::nullopt;
}

Bytes encode_advert(const Advert& advert) {
  Writer out;
  out.byte(static_cast<std::uint8_t>(Notice::advert));
  out.varint(advert.gateway);
  out.varint(advert.round);
  out.byte(advert.hops);
  out.byte(static_cast<std::uint8_t>(advert.parents * 2 + (advert.archiving ? 1 : 0)));
  out.byte(advert.depth);
  out.word(advert.edition);
  out.raw(advert.link);
  out.raw(advert.signature);
  write_tail(out, advert);
  return out.take();
}

std::optional<Advert> decode_advert(ByteView bytes) {
  Reader in(bytes);
  Advert advert{.gateway = read_device(in), .round = in.varint()};
  advert.hops = static_cast<std::uint8_t>(in.varint(kMaxHops - 1));
  const std::uint64_t flags = in.varint(15);
  advert.archiving = flags % 2 != 0;
  advert.parents = static_cast<std::uint8_t>(flags / 2);
  advert.depth = static_cast<std::uint8_t>(in.varint(kUsualDepth));
  advert.edition = in.word<std::uint16_t>();
  advert.link = in.array<8>();
  advert.signature = in.array<64>();
  advert.missing = read_missing(in);
  advert.later.assign(in.rest().begin(), in.rest().end());
  return in.ok() && advert.later.size() <= kMostLaterBytes ? std::optional(std::move(advert)) : std::nullopt;
}

}  // namespace meshtime::net
