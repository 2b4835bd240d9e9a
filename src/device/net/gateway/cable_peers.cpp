#include "device/net/gateway/cable_peers.h"

#include <algorithm>

namespace meshtime::net {
namespace {

constexpr std::uint8_t kCableVersion = 3;
constexpr std::size_t kMacBytes = 8;

}  // namespace

void CablePeers::refresh() {
  std::erase_if(peers_, [&](const auto& peer) { return !context_.is_gateway(peer.first); });
  for (DeviceId device = 0; device < context_.roster().size(); ++device) {
    if (device != context_.self() && context_.is_gateway(device)) peers_.try_emplace(device);
  }
}

void CablePeers::send(DeviceId to, Topic topic, ByteView body) {
  const auto found = peers_.find(to);
  if (found == peers_.end()) return;
  Other& peer = found->second;
  // During a rotation it may hold either of two keys, so each is tried in turn until it answers.
  const std::vector<PublicKey> keys =
      context_.now < peer.in_touch_until ? std::vector<PublicKey>() : context_.live_keys(to);
  if (!keys.empty()) peer.key = keys[static_cast<std::size_t>(context_.now.ns / kPeriod) % keys.size()];
  Writer out;
  out.byte(kCableVersion);
  out.varint(context_.self());
  out.word(context_.boot());
  out.natural(context_.now.ns / kSecond);
  out.word(peer.boot);
  out.varint(peer.seconds);
  out.byte(archiving ? 1 : 0);
  out.word(edition);
  out.byte(static_cast<std::uint8_t>(topic));
  out.raw(body);
  out.word(context_.mac(peer.key, out.view()));
  context_.cable.push_back({to, out.take()});
}

void CablePeers::send_all(Topic topic, ByteView body) {
  for (const auto& [device, peer] : peers_)
    send(device, topic, context_.now < peer.in_touch_until ? body : ByteView());
}

std::optional<CablePeers::Heard> CablePeers::hear(ByteView bytes) {
  if (bytes.size() < kMacBytes) return std::nullopt;
  const ByteView covered = bytes.first(bytes.size() - kMacBytes);
  Reader in(covered);
  const std::uint8_t version = in.byte();
  const auto found = peers_.find(read_device(in));
  if (version != kCableVersion || found == peers_.end()) return std::nullopt;
  const auto key =
      context_.check_mac(found->first, covered, Reader(bytes.last(kMacBytes)).word<std::uint64_t>());
  const auto boot = in.word<BootId>();
  const std::uint64_t seconds = in.varint();
  const auto echoed_boot = in.word<BootId>();
  const Uptime echoed{in.natural(INT64_MAX / kSecond) * kSecond};
  const bool says_archiving = in.byte() != 0;
  const auto its_edition = in.word<std::uint16_t>();
  const auto topic = static_cast<Topic>(in.varint(static_cast<std::uint8_t>(Topic::echo)));
  if (!key || !in.ok()) return std::nullopt;
  Other& peer = found->second;
  const bool fresh = echoed_boot == context_.boot() && context_.now - echoed <= kFreshFor;
  if (fresh || context_.now >= peer.in_touch_until) {
    peer.seconds = boot == peer.boot ? std::max(peer.seconds, seconds) : seconds;
    peer.boot = boot;
    peer.key = *key;
  }
  if (!fresh) {
    // At once, before a replay can change what there is to echo.
    if (context_.now >= peer.in_touch_until && topic != Topic::echo) send(found->first, Topic::echo, {});
    return std::nullopt;
  }
  peer.archiving = says_archiving;
  peer.edition = its_edition;
  peer.in_touch_until = context_.now + kFreshFor;
  return Heard{found->first, topic, in.rest(), context_.now - echoed};
}

std::vector<DeviceId> CablePeers::in_touch() const {
  std::vector<DeviceId> devices;
  for (const auto& [device, peer] : peers_) {
    if (context_.now < peer.in_touch_until) devices.push_back(device);
  }
  return devices;
}

std::vector<DeviceId> CablePeers::able() const {
  std::vector<DeviceId> devices = in_touch();
  std::erase_if(devices, [&](DeviceId device) { return !peers_.at(device).archiving; });
  return devices;
}

std::vector<DeviceId> CablePeers::all() const {
  std::vector<DeviceId> devices;
  devices.reserve(peers_.size());
  for (const auto& [device, peer] : peers_) devices.push_back(device);
  return devices;
}

std::optional<DeviceId> CablePeers::partner() const {
  const std::vector<DeviceId> able = this->able();
  // The next by number, so that the work is shared out.
  const auto rank = [&](DeviceId device) {
    return std::pair(context_.now < peers_.at(device).passed_over_until, device - context_.self());
  };
  const auto best =
      std::min_element(able.begin(), able.end(), [&](DeviceId a, DeviceId b) { return rank(a) < rank(b); });
  return best == able.end() ? std::nullopt : std::optional(*best);
}

std::uint16_t CablePeers::joint_edition() const {
  std::uint16_t sum = edition;
  for (const auto& [device, peer] : peers_) sum = static_cast<std::uint16_t>(sum + peer.edition);
  return sum;
}

void CablePeers::pass_over(DeviceId peer) {
  if (peers_.contains(peer)) peers_[peer].passed_over_until = context_.now + 300 * kSecond;
}

}  // namespace meshtime::net
