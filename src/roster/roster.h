// The signed list of a mine's devices, and the rules that they share.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/ratings.h"
#include "crypto/crypto.h"

namespace meshtime {

struct RosterEntry {
  PublicKey key{};
  bool vehicle = false;  ///< Moves, so it never vouches, votes or joins a datum.
  bool anchor = false;   ///< Has a feed of true time.
  bool revoked = false;
};

/// What every device in a mine must agree on.
struct MineRules {
  Ratings ratings;
  int tolerated_faults = 1;  ///< In each neighbourhood: 0 or 1.
  /// The budget of time frames for each device, in frames per 1,000 s.
  std::int64_t frames_per_ks = 2'000;
};

inline constexpr std::size_t kMaxVoters = 31;
inline constexpr DeviceId kMaxDevices = 1'000'000;

/// One version of a roster. Immutable, and safe to share between threads.
class Roster {
 public:
  virtual ~Roster() = default;

  [[nodiscard]] virtual const PublicKey& authority() const = 0;
  [[nodiscard]] virtual std::uint32_t version() const = 0;
  [[nodiscard]] virtual const MineRules& rules() const = 0;
  /// Devices are numbered from 0. A number is never reused.
  [[nodiscard]] virtual DeviceId size() const = 0;
  /// Absent for a number that is not in the roster.
  [[nodiscard]] virtual std::optional<RosterEntry> entry(DeviceId device) const = 0;
  [[nodiscard]] virtual bool has_anchors() const = 0;

  /// Up to `kMaxVoters` fixed devices, drawn by hash. A voter's seat is its index here.
  [[nodiscard]] virtual std::span<const DeviceId> voters() const = 0;
  /// The most faulty voters that the mine-wide interval allows for.
  [[nodiscard]] virtual std::size_t faulty_voters() const = 0;
  [[nodiscard]] std::size_t quorum() const { return (voters().size() + faulty_voters()) / 2 + 1; }

  [[nodiscard]] virtual const Scheme& scheme() const = 0;
  /// True if `device` is in good standing and signed `message`.
  [[nodiscard]] virtual bool verify(DeviceId device, ByteView message, const Signature& signature) const = 0;
};

using RosterPtr = std::shared_ptr<const Roster>;

}  // namespace meshtime
