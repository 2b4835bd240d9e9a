#include "device/net/join_relay.h"

namespace meshtime::net {
namespace {

constexpr std::size_t kMaxHeardBytes = 4 + 8 * sizeof(PublicKey);
constexpr std::size_t kMaxUntaken = 4'096;

/// No other MAC of two devices covers bytes that begin so.
Bytes covered(char part, ByteView bytes) {
  Writer out;
  for (const char letter : {'j', 'o', 'i', 'n', part}) out.byte(static_cast<std::uint8_t>(letter));
  out.raw(bytes);
  return out.take();
}

}  // namespace

bool JoinRelay::pass_on(std::span<const PublicKey> keys) {
  Writer heard;
  heard.varint(context_.self());
  for (const PublicKey& key : keys) heard.raw(key);
  if (gateway_) {
    list(heard.view());
    return true;
  }
  const std::vector<const Route*> routes = routes_.ranked();
  if (routes.empty()) return false;
  // Every other message takes a way of its own, in case a liar sits on the best.
  strays_ = !strays_;
  const auto choose = [&](std::size_t among) {
    return static_cast<std::uint8_t>(strays_ ? context_.random.next() % among : 0);
  };
  const Route& route = *routes[choose(std::min(routes.size(), Routes::kPassedOn))];
  return forward({.gateway = route.advert.gateway,
                  .lane = {choose(Lane::kCount)},
                  .heard = heard.view(),
                  .mac = static_cast<std::uint32_t>(context_.mac(route.key, covered('g', heard.view())))},
                 context_.self());
}

bool JoinRelay::forward(const Leg& leg, DeviceId from) {
  const auto step = routes_.step(leg.gateway, leg.lane, {&from, 1});
  const std::vector<PublicKey> keys = step ? context_.live_keys(step->to) : std::vector<PublicKey>();
  if (!step || keys.empty() || leg.hops_left == 0) return false;
  Writer out;
  out.byte(static_cast<std::uint8_t>(Notice::knocks));
  out.varint(leg.gateway);
  out.varint(2U * leg.lane.number + (step->sideways ? 1 : 0));
  out.byte(leg.hops_left - 1);
  out.sized(leg.heard);
  out.word(leg.mac);
  // During a rotation it may use either.
  const PublicKey& key = keys[context_.random.next() % keys.size()];
  out.word(static_cast<std::uint32_t>(context_.mac(key, covered('h', out.view()))));
  // A full queue is no more than a loss.
  (void)context_.air.send(
      {.kind = MessageKind::uplink, .priority = Priority::health, .to = step->to, .body = out.take()});
  return true;
}

void JoinRelay::on_notice(DeviceId from, ByteView message) {
  Reader whole(message);
  const ByteView said = whole.raw(message.size() - sizeof(std::uint32_t));
  Reader in(said);
  in.byte();
  const DeviceId gateway = read_device(in);
  const std::uint64_t lane = in.varint(2 * Lane::kCount - 1);
  const Leg leg{gateway,
                {static_cast<std::uint8_t>(lane / 2), lane % 2 != 0},
                in.byte(),
                in.raw(in.varint(kMaxHeardBytes)),
                in.word<std::uint32_t>()};
  if (!in.ok() || context_.peer(from) == nullptr ||
      !context_.check_mac(from, covered('h', said), whole.word<std::uint32_t>(), UINT32_MAX))
    return;
  Reader heard(leg.heard);
  const DeviceId origin = read_device(heard);
  if (!ration_.admits(from, origin, message.size(), context_.now)) return;
  if (gateway != context_.self()) {
    forward(leg, from);
  } else if (context_.check_mac(origin, covered('g', leg.heard), leg.mac, UINT32_MAX)) {
    list(leg.heard);
  }
}

void JoinRelay::list(ByteView heard) {
  if (!gateway_) return;
  on_cable(context_.self(), heard);
  for (const DeviceId peer : gateway_->peers.in_touch())
    gateway_->peers.send(peer, CablePeers::Topic::knocks, heard);
}

void JoinRelay::on_cable(DeviceId gateway, ByteView heard) {
  Reader in(heard.first(std::min(heard.size(), kMaxHeardBytes)));
  const DeviceId origin = read_device(in);
  while (origin < context_.roster().size() && in.rest().size() >= sizeof(PublicKey) &&
         requests_.size() < kMaxUntaken)
    requests_.push_back({in.array<sizeof(PublicKey)>(), origin, gateway});
}

}  // namespace meshtime::net
