#include "device/net/alarm_ration.h"

namespace meshtime::net {
namespace {

/// So one neighbour cannot take all the accounts.
constexpr std::size_t kLeastBytes = 200;
constexpr Nanos kWarrantLasts = 5 * kHealthPeriod / 2;

Bytes warranted(const Packet& packet, std::uint64_t round, const Scheme& scheme) {
  Writer out;
  out.raw(bytes_of("meshtime alarm"));
  out.varint(packet.heading.gateway);
  out.varint(round);
  out.byte(packet.serial);
  out.raw(scheme.digest(packet.body));
  return out.take();
}

}  // namespace

Bytes AlarmRation::warrant_for(const Packet& own, const Route& route, const Context& context) {
  Writer out;
  out.varint(route.advert.round);
  out.raw(context.sign(warranted(own, route.advert.round, context.scheme())));
  return out.take();
}

bool AlarmRation::admits(DeviceId neighbour, DeviceId origin, std::size_t bytes, Uptime now) {
  std::erase_if(paid_at_, [&](const auto& account) { return account.second <= now; });
  if (paid_at_.size() >= kMaxAccounts) return false;
  Uptime& of_origin = paid_at_.try_emplace({neighbour, origin}, now).first->second;
  Uptime& of_neighbour = paid_at_.try_emplace({neighbour, std::nullopt}, now).first->second;
  if (std::max(of_origin, of_neighbour) - now >= kCredit) return false;
  of_origin = of_origin + kPacketOfAnOrigin;
  of_neighbour = of_neighbour + static_cast<Nanos>(std::max(bytes, kLeastBytes)) * kByteOfANeighbour;
  return true;
}

bool AlarmRation::honours(const Packet& packet, const Route& route, const Context& context) {
  std::erase_if(honoured_,
                [&](const Honoured& old) { return context.now - old.paid_at > 2 * kWarrantLasts; });
  Reader in(packet.warrant);
  const std::uint64_t round = in.varint();
  const Signature signature = in.array<sizeof(Signature)>();
  const auto [older, newer] = std::minmax(round, route.advert.round);
  if (!in.done() || packet.behind.empty() || newer - older > kWarrantLasts / kRoundUnit ||
      honoured_.size() == kMaxAccounts)
    return false;
  Honoured next{packet.behind.front(), Reader(signature).word<std::uint32_t>(), context.now};
  for (const Honoured& old : honoured_) {
    if (old.origin != next.origin) continue;
    if (old.signature == next.signature) return false;
    next.paid_at = std::max(next.paid_at, old.paid_at);
  }
  if (next.paid_at - context.now >= kCredit ||
      !context.roster().verify(next.origin, warranted(packet, round, context.scheme()), signature))
    return false;
  next.paid_at = next.paid_at + std::max(kPacketOfAnOrigin, 2 * kByteOfANeighbour * std::ssize(packet.body));
  honoured_.push_back(next);
  return true;
}

}  // namespace meshtime::net
