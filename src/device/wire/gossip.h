// The messages that carry certificates, votes and landmark maps. Any device may relay the first two.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "device/wire/certificate.h"

namespace meshtime {

/// A certificate with its endorsements so far. Short of enough, it is a proposal to the other members.
struct Announcement {
  Certificate certificate;
  std::vector<Endorsement> endorsements;
};

/// Votes on their way in to the datum, or part of a quorum on its way out.
struct Ballots {
  std::uint64_t certificate = 0;  ///< See `short_name`.
  std::uint32_t bundle = 0;       ///< The seats of the quorum; 0 on the way in.
  std::int64_t depth = 0;         ///< The sender's.
  std::vector<Vote> votes;
};

using Gossip = std::variant<Announcement, Ballots>;

std::uint64_t short_name(const Digest& certificate);
Bytes encode(const Announcement& announcement);
Bytes encode(const Ballots& ballots);
std::optional<Gossip> decode_gossip(ByteView body);

inline constexpr std::size_t kMaxLandmarks = 240;

/// A device's hop count to each landmark, or `kUnknownReach`.
struct HopMap {
  DeviceId device = 0;
  std::uint32_t map = 0;
  DeviceId stride = 1;  ///< Landmark i is device i * stride.
  Bytes hops;
};

Bytes seal(const HopMap& map, const KeyPair& key, const Scheme& scheme);
std::optional<HopMap> open_hop_map(ByteView body, const Roster& roster);

}  // namespace meshtime
