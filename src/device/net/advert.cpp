#include "device/net/advert.h"

#include "common/base/text.h"

namespace meshtime::net {

namespace {

constexpr std::int64_t kMostMissing = 48;
constexpr std::int64_t kBareAdvertBytes = 90;

}  // namespace

std::size_t room_for_missing(const Ratings& ratings) {
  return static_cast<std::size_t>(
      std::clamp<std::int64_t>((ratings.max_frame_bytes - kBareAdvertBytes) / 2, 8, kMostMissing));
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
  out.raw(advance(advert.link, kMaxHops - advert.hops, scheme));
  for (const DeviceId device : advert.missing) out.varint(device);
  return out.take();
}

Bytes encode_advert(const Advert& advert) {
  Writer out;
  out.varint(advert.gateway);
  out.varint(advert.round);
  out.varint(advert.sender);
  out.byte(advert.hops);
  out.byte(static_cast<std::uint8_t>(advert.parents * 2 + (advert.archiving ? 1 : 0)));
  out.byte(advert.depth);
  out.raw(advert.link);
  out.raw(advert.signature);
  for (const DeviceId device : advert.missing) out.varint(device);
  return out.take();
}

std::optional<Advert> decode_advert(ByteView bytes) {
  Reader in(bytes);
  Advert advert{.gateway = read_device(in), .round = in.varint(), .sender = read_device(in)};
  advert.hops = static_cast<std::uint8_t>(in.varint(kMaxHops - 1));
  const std::uint64_t flags = in.varint(15);
  advert.archiving = flags % 2 != 0;
  advert.parents = static_cast<std::uint8_t>(flags / 2);
  advert.depth = static_cast<std::uint8_t>(in.varint(kUsualDepth));
  advert.link = in.array<8>();
  advert.signature = in.array<64>();
  while (!in.rest().empty() && std::ssize(advert.missing) < kMostMissing)
    advert.missing.push_back(read_device(in));
  return in.done() ? std::optional(std::move(advert)) : std::nullopt;
}

}  // namespace meshtime::net
