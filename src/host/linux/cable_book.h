// Finds where each other gateway is, from the address of any one. The bytes are in docs/formats-gateways.md.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "common/base/codec.h"
#include "common/base/ids.h"
#include "host/os/address.h"
#include "host/os/host_clock.h"

namespace meshtime {

/// Nothing that it is told is trusted: that only suggests where to try. An address is proven by a fresh
/// message under its gateway's key. Anybody can pass one of those on, so a host that has merely called gets
/// only greetings, and is believed only once the addresses that were set, saved or told have had their turn.
///
/// A datagram for a dark host waits seconds for ARP, in the same buffer as all others. So each call is told
/// how many `probes` there is room for, and an unproven address gets only one a round.
class CableBook {
 public:
  static constexpr Nanos kRound = 1'500 * kMillisecond;
  /// A gateway that has been silent for this long may be dark, or have moved.
  static constexpr Nanos kProofLasts = 10 * kSecond;

  struct Datagram {
    Address to;
    Bytes bytes;
  };

  /// `saved` is what `text` gave at an earlier start. Its bad lines are passed over.
  CableBook(DeviceId self, const Address& own, std::vector<Address> seeds, std::string_view saved = {});

  /// Where to send a message for that gateway now.
  std::vector<Address> route(DeviceId gateway, std::size_t probes, HostTime now, bool is_greeting = false);
  /// The gateway is not proven, and this address was set, saved or told for it.
  [[nodiscard]] bool is_sought_at(DeviceId gateway, const Address& address, HostTime now) const;
  /// Call once a round, with a number that nobody can guess. Asks who is at each seed that is nobody's, and
  /// one known gateway where the others are.
  std::vector<Datagram> ask(std::uint64_t nonce, std::size_t probes, HostTime now);
  /// Gives the replies, or nothing if the datagram is for the device.
  std::optional<std::vector<Datagram>> take(const Address& from, ByteView bytes, HostTime now);
  /// The device has found the datagram to be a fresh one of that gateway's.
  void on_proof(const Address& from, DeviceId gateway, HostTime now);

  /// The last proven address of each gateway, a line for each.
  [[nodiscard]] std::string text() const;

 private:
  struct Entry {
    std::optional<Address> last;
    HostTime proven_until;
    std::deque<Address> hints;      ///< Two, so that a liar's does not push out the last sound one.
    std::optional<Address> caller;  ///< Whence a message in its name has just come. That earns one reply.
    HostTime probe_from;
    int rounds_sought = 0;                    ///< In which the seeds have been asked for it.
    std::optional<HostTime> elsewhere_since;  ///< Its fresh messages have come only from strange addresses.
  };

  [[nodiscard]] bool is_proven(const Address& address, HostTime now) const;
  /// Whether a fresh message from there shows where the gateway is.
  bool believes(Entry& entry, const Address& from, HostTime now) const;
  [[nodiscard]] Writer start(std::uint8_t kind, std::uint64_t nonce) const;
  [[nodiscard]] std::vector<Datagram> answer(const Address& asker, std::uint64_t nonce, Reader wanted,
                                             HostTime now) const;
  void suggest(DeviceId gateway, const Address& address);

  DeviceId self_;
  std::vector<Address> seeds_;
  std::size_t next_seed_ = 0;
  std::map<DeviceId, Entry> gateways_;  ///< Those that were saved, or that the device has sent to.
  std::vector<Address> asked_;
  std::uint64_t nonce_ = 0;
};

}  // namespace meshtime
