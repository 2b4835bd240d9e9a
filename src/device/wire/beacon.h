// The beacon: one broadcast that is a two-way exchange with every neighbour.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "device/roster/roster.h"
#include "device/wire/claim.h"

namespace meshtime {

inline constexpr std::size_t kMaxEchoes = 24;
inline constexpr std::int64_t kNoSlot = -1;
inline constexpr std::int64_t kMaxSlots = 4096;
inline constexpr std::int64_t kDepthPerHop = 16;
inline constexpr std::int64_t kUnknownDepth = 16'383;
inline constexpr std::size_t kMaxPayloadBytes = 1024;

/// Names one beacon of one start of one device, in 48 bits.
std::uint64_t beacon_tag(BootId boot, std::uint64_t sequence);

/// "I received that beacon no later than this reading."
struct Echo {
  std::uint64_t tag = 0;
  Nanos received = 0;
  std::int64_t slot = kNoSlot;  ///< Its sender's slot, so that devices two hops apart avoid each other.
};

struct Beacon {
  Statement statement;
  std::uint64_t sequence = 0;
  /// The transmit timestamps of the previous beacon and the one before it.
  std::array<std::optional<Nanos>, 2> sent;
  Nanos composed = 0;  ///< A reading no earlier than any echo.
  std::vector<Echo> echoes;
  std::int64_t depth = kUnknownDepth;
  std::int64_t slot = kNoSlot;
  Leans leans;
  Bytes payload;  ///< For the layers above.
};

/// Encodes and signs. The digest and signature in `beacon.statement` are ignored.
Bytes seal(const Beacon& beacon, const KeyPair& key, const Scheme& scheme);

enum class Opened : std::uint8_t {
  forged,  ///< Not signed by a device in the roster.
  absurd,  ///< Signed by `beacon.statement.claim.device`, but malformed.
  sound,
};

/// Decodes into `beacon`, whose buffers are reused, and checks the signature.
Opened open_beacon(ByteView body, const Roster& roster, Beacon& beacon);

}  // namespace meshtime
