#include "device/net/advert.h"

#include "common/base/text.h"

namespace meshtime::net {

namespace {

constexpr std::size_t kMostMissing = 48;
constexpr std::size_t kBareAdvertBytes = 86;
constexpr std::size_t kMostLaterBytes = 64;

void write_tail(Writer& out, const Advert& advert) {
  out.varint(advert.missing.size());
  for (const Missing& each : advert.missing) out.varint(2 * each.device + (each.alive ? 1 : 0));
  out.raw(advert.later);
}

}  // namespace

std::size_t room_for_missing(const Air& air) {
  return std::clamp<std::size_t>((std::max(air.frame_payload(), kBareAdvertBytes) - kBareAdvertBytes) / 2, 8,
                                 kMostMissing);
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
  for (std::size_t left = in.varint(kMostMissing); left > 0; --left) {
    const std::uint64_t named = in.varint(2 * std::uint64_t{kMaxDevices});
    advert.missing.push_back({static_cast<DeviceId>(named / 2), named % 2 != 0});
  }
  advert.later.assign(in.rest().begin(), in.rest().end());
  return in.ok() && advert.later.size() <= kMostLaterBytes ? std::optional(std::move(advert)) : std::nullopt;
}

}  // namespace meshtime::net
