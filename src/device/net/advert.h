// A gateway's signed call, which spreads outward hop by hop and so shows each device the way back.
#pragma once

#include <array>
#include <optional>

#include "device/net/context.h"

namespace meshtime::net {

inline constexpr std::uint8_t kMaxHops = 100;
/// Assumed until reports have come, and the most that a wave of them waits for.
inline constexpr std::uint8_t kUsualDepth = 44;

/// Each hop hashes the link that it heard, and the gateway signs the last, so nobody can claim to be nearer
/// than its nearest neighbour.
using ChainLink = std::array<std::uint8_t, 8>;

/// A run of devices, by number, whose holders should send up their copies.
struct Missing {
  DeviceId first = 0;
  DeviceId end = 0;
  bool alive = false;  ///< They are not silent, but have lost entries that no archive has.

  [[nodiscard]] bool has(DeviceId device) const { return first <= device && device < end; }
};

inline constexpr Nanos kRoundUnit = kSecond / 2;

struct Advert {
  DeviceId gateway = 0;
  std::uint64_t round = 0;           ///< About the gateway's time, in `kRoundUnit`. It grows, by an odd step.
  bool archiving = false;            ///< The gateway can take records.
  std::uint8_t depth = kUsualDepth;  ///< The most hops that reports have lately come, and a few more.
  std::uint16_t edition = 0;     ///< Changes whenever an archive that it knows of may have lost something.
  std::vector<Missing> missing;  ///< In rising order, and apart.
  Signature signature{};
  // The rest are the sender's.
  std::uint8_t hops = 0;
  std::uint8_t parents = 0;  ///< How many neighbours it has that are nearer still, up to 7.
  ChainLink link{};
  Bytes later;  ///< Fields of a later version, which the gateway has signed too.

  /// The first of those: it is not archiving because its archive's disk has failed, and not just its link.
  [[nodiscard]] bool archive_failed() const { return !later.empty() && later[0] == 1; }
  /// See `CablePeers::side`.
  [[nodiscard]] std::uint8_t side() const { return later.size() < 2 ? 0 : later[1]; }
  /// Its archive has failed, and it has a cable to none that works. So alarms can reach it only by radio.
  [[nodiscard]] bool has_failed_alone() const { return side() != 0 && later[0] == 1; }
  /// Each hop's share of the time that a wave of reports may take.
  [[nodiscard]] Nanos turn() const { return 15 * kSecond / std::max<int>(depth, 11); }
};

/// Gateways notice a cut in their cable, and begin a round to say so. That soon crosses a small mine.
inline Nanos cuts_are_heard_in(const Roster& roster) {
  return std::min(60 * kSecond, 16 * kSecond + static_cast<Nanos>(roster.size()) * kSecond / 2);
}

/// What an advert can spend on the missing, and still go in one frame on most radios.
std::size_t usual_bytes_for_missing(const Air& air);
inline constexpr std::size_t kMostBytesForMissing = 240;
void write_missing(Writer& out, std::span<const Missing> runs);

ChainLink advance(ChainLink link, int hops, const Scheme& scheme);
/// What the gateway's signature covers.
Bytes signed_bytes(const Advert& advert, const Scheme& scheme);

/// The live key of its gateway that signed it, if one did.
std::optional<PublicKey> signer_of(const Advert& advert, const Context& context);

/// With its first byte, which `decode_advert` is not given.
Bytes encode_advert(const Advert& advert);
std::optional<Advert> decode_advert(ByteView bytes);

}  // namespace meshtime::net
