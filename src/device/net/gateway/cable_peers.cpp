#include "device/net/gateway/cable_peers.h"

#include <algorithm>

#include "device/net/advert.h"

namespace meshtime::net {
namespace {

constexpr std::uint8_t kCableVersion = 6;
constexpr unsigned kArchiving = 1;
constexpr unsigned kHasListedIssuers = 2;
constexpr std::size_t kNextInLine = 3;
constexpr std::size_t kIssuersAtOnce = 400;
constexpr std::size_t kMacBytes = 8;

}  // namespace

void CablePeers::refresh() {
  std::erase_if(peers_, [&](const auto& peer) { return !context_.is_gateway(peer.first); });
  for (DeviceId device = 0; device < context_.roster().size(); ++device) {
    if (device != context_.self() && context_.is_gateway(device))
      peers_.try_emplace(device).first->second.guest_key.reset();
  }
}

void CablePeers::send(DeviceId to, Topic topic, ByteView body) {
  const auto found = peers_.find(to);
  if (found == peers_.end()) return;
  Other& peer = found->second;
  // During a rotation it may hold either of two keys, so each is tried in turn until it answers.
  const bool is_settled = context_.now < peer.in_touch_until || (peer.is_guest && peer.guest_key);
  const std::vector<PublicKey> keys = is_settled ? std::vector<PublicKey>() : context_.live_keys(to);
  if (!keys.empty()) peer.key = keys[static_cast<std::size_t>(context_.now.ns / kPeriod) % keys.size()];
  if (contains(barred, peer.key)) return;
  Writer out;
  out.byte(kCableVersion);
  out.varint(context_.self());
  out.word(context_.boot());
  out.natural(context_.now.ns / kSecond);
  out.word(peer.boot);
  out.varint(peer.seconds);
  out.varint((archiving ? kArchiving : 0) | (has_listed_issuers ? kHasListedIssuers : 0));
  out.word(edition);
  out.varint(issuers_.size());
  out.varint(peer.issuers_known);
  out.byte(static_cast<std::uint8_t>(topic));
  out.raw(body);
  out.word(context_.mac(peer.key, out.view()));
  context_.cable.push_back({to, out.take(), body.empty()});
}

void CablePeers::tell_all(const std::vector<Bytes>& news) {
  for (auto& [device, peer] : peers_) {
    const bool was_in_touch = std::exchange(peer.was_in_touch, context_.now < peer.in_touch_until);
    if (!peer.was_in_touch) {
      // Devices that do not hear that gateway count on its archive for as long as the edition stays. The two
      // sides of a cut must not come to the same one.
      if (was_in_touch) edition = static_cast<std::uint16_t>(edition + 1 + context_.random.below(UINT16_MAX));
      send(device, Topic::health, {});
      continue;
    }
    if (peer.issuers_told < issuers_.size()) tell_issuers(device, peer.issuers_told);
    for (const Bytes& piece : news) send(device, Topic::health, piece);
  }
}

void CablePeers::note_issuer(DeviceId issuer) {
  if (listed_.insert(issuer).second) issuers_.push_back(issuer);
}

void CablePeers::tell_issuers(DeviceId to, std::size_t from) {
  Writer out;
  out.varint(from);
  for (std::size_t each = from; each < std::min(from + kIssuersAtOnce, issuers_.size()); ++each)
    out.varint(issuers_[each]);
  send(to, Topic::issuers, out.view());
}

void CablePeers::take_issuers(Other& peer, Reader in) {
  peer.issuers.resize(context_.roster().size());
  for (std::size_t place = in.varint(kMaxDevices); place <= peer.issuers_known && !in.rest().empty();) {
    const DeviceId issuer = read_device(in);
    // It is sent again until this gateway's roster has caught up.
    if (!in.ok() || issuer >= peer.issuers.size()) return;
    peer.issuers[issuer] = true;
    peer.issuers_known = std::max(peer.issuers_known, ++place);
  }
}

bool CablePeers::has_held(DeviceId peer, DeviceId issuer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && issuer < found->second.issuers.size() && found->second.issuers[issuer];
}

bool CablePeers::may_hold(DeviceId peer, DeviceId issuer) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return true;
  // A list that has just grown is not waited for. At worst, an entry goes to one archive more than it need.
  const Other& other = found->second;
  return !other.all_issuers || other.issuers_known < *other.all_issuers || has_held(peer, issuer);
}

std::optional<CablePeers::Heard> CablePeers::hear(ByteView bytes) {
  if (bytes.size() < kMacBytes) return std::nullopt;
  const ByteView covered = bytes.first(bytes.size() - kMacBytes);
  Reader in(covered);
  const std::uint8_t version = in.byte();
  const auto found = peers_.find(read_device(in));
  if (version != kCableVersion || found == peers_.end()) return std::nullopt;
  Other& peer = found->second;
  const auto mac = Reader(bytes.last(kMacBytes)).word<std::uint64_t>();
  const bool is_guest = peer.guest_key && context_.macs.make(*peer.guest_key, covered) == mac;
  if (!is_guest && !context_.is_gateway(found->first)) return std::nullopt;
  const auto key = is_guest ? peer.guest_key : context_.check_mac(found->first, covered, mac);
  const auto boot = in.word<BootId>();
  const std::uint64_t seconds = in.varint();
  const auto echoed_boot = in.word<BootId>();
  const Uptime echoed{in.natural(INT64_MAX / kSecond) * kSecond};
  const std::uint64_t flags = in.varint();
  const auto its_edition = in.word<std::uint16_t>();
  const std::size_t its_issuers = in.varint(kMaxDevices);
  const std::size_t issuers_told = in.varint(kMaxDevices);
  const auto topic = static_cast<Topic>(in.byte());
  if (!key || !in.ok() || contains(barred, *key)) return std::nullopt;
  const bool fresh = echoed_boot == context_.boot() && context_.now - echoed <= kFreshFor;
  if (fresh || context_.now >= peer.in_touch_until) {
    peer.seconds = boot == peer.boot ? std::max(peer.seconds, seconds) : seconds;
    if (peer.boot != boot) {
      peer.restarted = std::exchange(peer.boot, boot) != 0;
      peer.issuers_known = 0;
      peer.all_issuers.reset();
    }
    peer.key = *key;
    peer.is_guest = is_guest;
  }
  if (!fresh) {
    // At once, before a replay can change what there is to echo.
    if (context_.now >= peer.in_touch_until && topic != Topic::echo) send(found->first, Topic::echo, {});
    return std::nullopt;
  }
  peer.archiving = (flags & kArchiving) != 0;
  if ((flags & kHasListedIssuers) == 0) {
    peer.all_issuers.reset();
  } else if (!peer.all_issuers || peer.edition != its_edition) {
    peer.all_issuers = its_issuers;
  }
  peer.issuers_told = issuers_told;
  if (topic == Topic::issuers) take_issuers(peer, in);
  peer.edition = its_edition;
  peer.in_touch_until = context_.now + kFreshFor;
  if (topic == Topic::probe) send(found->first, Topic::echo, {});
  // Those would put a number that this roster may lack before the control room.
  const bool is_heeded = !is_guest || (topic != Topic::health && topic != Topic::knocks);
  return Heard{found->first, is_heeded ? topic : Topic::echo, in.rest(), context_.now - echoed};
}

std::vector<DeviceId> CablePeers::in_touch(bool with_guests) const {
  std::vector<DeviceId> devices;
  for (const auto& [device, peer] : peers_) {
    if (context_.now < peer.in_touch_until && (with_guests || !peer.is_guest)) devices.push_back(device);
  }
  return devices;
}

std::uint8_t CablePeers::side() const {
  const std::vector<DeviceId> others = in_touch();
  // Alarms go to two gateways in any case, and one that has just started has yet to meet the rest.
  if (peers_.size() < 2 || context_.now.ns < 2 * kFreshFor || 2 * others.size() >= peers_.size()) return 0;
  const DeviceId lowest = others.empty() ? context_.self() : std::min(others[0], context_.self());
  return static_cast<std::uint8_t>(1 + std::distance(peers_.begin(), peers_.lower_bound(lowest)) % 255);
}

std::optional<Nanos> CablePeers::fresh_silence(Uptime since, bool probe) {
  // Alarms go to two gateways in any case.
  if (peers_.size() < 2) return std::nullopt;
  const Nanos longest = cuts_are_heard_in(context_.roster());
  Nanos least = longest;
  for (const auto& [device, peer] : peers_) {
    // One that has never been heard is silent since the start.
    const Uptime heard = std::max(peer.in_touch_until - kFreshFor, Uptime{});
    if (heard >= since) continue;
    least = std::min(least, context_.now - heard);
    if (probe && context_.now < peer.in_touch_until) send(device, Topic::probe, {});
  }
  return least < longest ? std::optional(least) : std::nullopt;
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

bool CablePeers::is_next_in_line(DeviceId peer) const {
  auto next = peers_.upper_bound(context_.self());
  for (std::size_t left = std::min(kNextInLine, peers_.size()); left > 0; --left, ++next) {
    if (next == peers_.end()) next = peers_.begin();
    if (next->first == peer) return true;
  }
  return false;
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
