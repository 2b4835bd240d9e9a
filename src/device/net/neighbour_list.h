// What a device tells its neighbours of those that it hears. See docs/formats-gateways.md.
#pragma once

#include "device/net/context.h"

namespace meshtime::net {

inline constexpr std::size_t kMaxListed = 64;
inline constexpr std::size_t kMaxLost = 16;
/// A way that opens matters to the devices within so many hops.
inline constexpr std::uint8_t kHopsOfAnOpening = 10;

/// A fixed device signs it for its present start, so a liar can falsify only its own, and anybody can pass it
/// on.
struct NeighbourList {
  /// What the survey would say. A device leaves it out while the survey around it is in no doubt.
  struct Unsurveyed {
    bool is_partial = false;  ///< It may be in range of others: it has just started, or is in a crowd.
    Path lost;                ///< It has heard these, and does no more.
    /// The last way that opened nearby: how many hops further that matters, and how long ago it was.
    std::uint8_t opening_hops = 0;
    Nanos opening_age = 0;
  };

  Path hears;
  std::uint64_t lacked = 0;   ///< A bit for each of those whose own list it wants.
  std::uint64_t edition = 0;  ///< Grows with each change. A vehicle's is 0, and says no more.
  std::size_t doubt = 0;      ///< How many devices further a doubt of the survey reaches.
  std::optional<Unsurveyed> unsurveyed;
};

/// A list as it is sent, with whose it is.
struct SignedList {
  DeviceId device = 0;
  BootId boot = 0;
  Bytes bytes;

  static SignedList of(const NeighbourList& list, const Context& signer);
  /// Absent if it is malformed. This checks no signature.
  [[nodiscard]] std::optional<NeighbourList> read() const;
  [[nodiscard]] bool is_signed(const Roster& roster) const;
};

/// The later field of a request whose receiver is to answer with all the lists that it has, but for those of
/// some devices.
Bytes ask_for_lists(const Path& but_for);
/// Absent if it asks for none.
std::optional<Path> read_ask_for_lists(ByteView later);

void write_signed_list(Writer& out, const SignedList& list);
/// Stops at the first that is malformed.
std::vector<SignedList> read_signed_lists(ByteView bytes);

}  // namespace meshtime::net
