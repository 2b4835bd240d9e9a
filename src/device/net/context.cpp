#include "device/net/context.h"

#include <algorithm>

namespace meshtime::net {

std::optional<std::uint64_t> Macs::make(const PublicKey& theirs, ByteView message) {
  if (shared_.size() >= kMaxKeys && !shared_.contains(theirs)) shared_.clear();
  const auto [known, added] = shared_.try_emplace(theirs);
  std::optional<SharedKey>& key = known->second;
  if (added) key = scheme_->agree(own_, theirs);
  if (!key) return std::nullopt;
  if (added) {
    // Beacons use the agreed key itself, so no MAC made here can pass for one of theirs.
    Writer seed;
    seed.raw(bytes_of("meshtime uplink"));
    seed.raw(*key);
    std::copy_n(scheme_->digest(seed.view()).begin(), key->size(), key->begin());
  }
  return scheme_->mac(*key, message);
}

Context::Context(Identity identity, Air& radio, Uptime start)
    : air(radio),
      now(start),
      random(~identity.boot),
      macs(identity.key, identity.roster->scheme()),
      identity_(std::move(identity)) {}

void Context::set_credentials(RosterPtr roster, const KeyPair& key) {
  if (key.public_key != identity_.key.public_key) macs = Macs(key, roster->scheme());
  identity_.roster = std::move(roster);
  identity_.key = key;
}

bool Context::is_gateway(DeviceId device) const {
  const auto entry = roster().entry(device);
  return entry && entry->gateway && !entry->revoked;
}

bool Context::is_vehicle(DeviceId device) const {
  const auto entry = roster().entry(device);
  return !entry || entry->vehicle;
}

std::vector<PublicKey> Context::live_keys(DeviceId device) const {
  std::vector<PublicKey> live;
  if (device >= roster().size()) return live;
  for (const KeyTerm& term : roster().keys(device)) {
    if (!term.ended) live.push_back(term.key);
  }
  return live;
}

const std::vector<RadioPeer>& Context::peers() const {
  if (!std::exchange(peers_known_, true)) {
    const std::span<const RadioPeer> heard = air.peers();
    peers_.assign(heard.begin(), heard.end());
  }
  return peers_;
}

const RadioPeer* Context::peer(DeviceId device) const {
  const auto found = std::ranges::find(peers(), device, &RadioPeer::device);
  return found == peers_.end() ? nullptr : &*found;
}

std::size_t Context::usual_bytes() const {
  return std::min<std::size_t>({24 * air.frame_payload(), 4000, kMaxMessageBytes * 3 / 4});
}

std::optional<PublicKey> Context::check_mac(DeviceId device, ByteView message, std::uint64_t claimed,
                                            std::uint64_t mask) {
  for (const PublicKey& key : live_keys(device)) {
    if (const auto made = macs.make(key, message); made && ((*made ^ claimed) & mask) == 0) return key;
  }
  return std::nullopt;
}

void write_devices(Writer& out, const std::vector<DeviceId>& devices) {
  out.varint(devices.size());
  for (const DeviceId device : devices) out.varint(device);
}

std::vector<DeviceId> read_devices(Reader& in, std::size_t most) {
  std::vector<DeviceId> devices(in.varint(most));
  for (DeviceId& device : devices) device = read_device(in);
  return devices;
}

}  // namespace meshtime::net
