// What the parts of a device's network share: who it is, the time, its radio and its keys.
#pragma once

#include <map>

#include "common/base/codec.h"
#include "common/base/random.h"
#include "device/mac/air.h"
#include "device/net/cable_message.h"
#include "device/roster/identity.h"

namespace meshtime::net {

/// MACs that only the holders of two keys can make.
class Macs {
 public:
  /// A gateway keeps a key for each device that it serves, and other devices one for each that they ask.
  static constexpr std::size_t kMaxKeys = 32'768;

  Macs(const KeyPair& own, const Scheme& scheme) : own_(own), scheme_(&scheme) {}

  /// Absent if `theirs` is no valid key.
  std::optional<std::uint64_t> make(const PublicKey& theirs, ByteView message);

 private:
  KeyPair own_;
  const Scheme* scheme_;
  std::map<PublicKey, std::optional<SharedKey>> shared_;
};

class Context {
 public:
  Context(Identity identity, Air& radio, Uptime start);

  /// Begins each call.
  void enter(Uptime at) {
    now = at;
    peers_known_ = false;
  }
  /// Takes a newer roster, and the key to sign with under it.
  void set_credentials(RosterPtr roster, const KeyPair& key);

  [[nodiscard]] DeviceId self() const { return identity_.device; }
  [[nodiscard]] BootId boot() const { return identity_.boot; }
  [[nodiscard]] bool is_new() const { return identity_.is_new; }
  [[nodiscard]] bool on_battery() const { return identity_.on_battery; }
  [[nodiscard]] const PublicKey& public_key() const { return identity_.key.public_key; }
  [[nodiscard]] const Roster& roster() const { return *identity_.roster; }
  [[nodiscard]] const Scheme& scheme() const { return roster().scheme(); }
  [[nodiscard]] bool is_gateway(DeviceId device) const;
  [[nodiscard]] bool is_vehicle(DeviceId device) const;
  [[nodiscard]] Signature sign(ByteView message) const { return scheme().sign(identity_.key, message); }
  [[nodiscard]] std::optional<SharedKey> agree(const PublicKey& theirs) const {
    return scheme().agree(identity_.key, theirs);
  }
  [[nodiscard]] std::vector<PublicKey> live_keys(DeviceId device) const;
  /// The neighbours in reach, which stay the same for the whole of a call.
  [[nodiscard]] const std::vector<RadioPeer>& peers() const;
  /// Null unless the device is in reach.
  [[nodiscard]] const RadioPeer* peer(DeviceId device) const;
  /// How long a message should grow. Each costs an answer over every hop, and holds up those behind it.
  [[nodiscard]] std::size_t usual_bytes() const;

  std::uint64_t mac(const PublicKey& theirs, ByteView message) {
    return macs.make(theirs, message).value_or(0);
  }
  /// The live key of `device` with which the MAC was made, if any. Only the bits of `mask` are compared.
  std::optional<PublicKey> check_mac(DeviceId device, ByteView message, std::uint64_t claimed,
                                     std::uint64_t mask = ~0ULL);

  Air& air;
  Uptime now;  ///< Of the call in progress.
  Random random;
  Macs macs;
  std::vector<CableMessage> cable;

 private:
  Identity identity_;
  mutable std::vector<RadioPeer> peers_;
  mutable bool peers_known_ = false;
};

/// Devices, each a neighbour of the one before.
using Path = std::vector<DeviceId>;

inline DeviceId read_device(Reader& in) { return static_cast<DeviceId>(in.varint(kMaxDevices)); }
void write_devices(Writer& out, const std::vector<DeviceId>& devices);
std::vector<DeviceId> read_devices(Reader& in, std::size_t most);

template <class Range, class Value>
bool contains(const Range& range, const Value& value) {
  return std::find(range.begin(), range.end(), value) != range.end();
}

/// The first byte of a message for every neighbour.
enum class Notice : std::uint8_t { advert, neighbours, opening, knocks, call, answer, strays };

}  // namespace meshtime::net
