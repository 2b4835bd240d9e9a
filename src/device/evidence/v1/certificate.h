// Certificates, which map the raw counters of a datum's members to mesh time, and the signatures on them.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "device/wire/datum.h"

namespace meshtime::v1 {

/// What never changes in a group. Its digest is the group's name.
struct Charter {
  std::vector<Member> members;  ///< One to `kMaxMembers` mutual neighbours.
  std::uint64_t birth = 0;      ///< See `birth_of`.
  std::uint32_t map = 0;        ///< Names the landmark map, which a successor inherits.
  std::int64_t generation = 0;  ///< One more than its parent's, or 0.
  std::uint8_t reach = kUnknownReach;
  friend bool operator==(const Charter&, const Charter&) = default;
};

/// A member's counter when mesh time is `from`, and when it is `until`.
struct Line {
  Nanos from = 0;
  Nanos until = 0;
};

struct Certificate {
  Charter charter;
  std::int64_t number = 0;  ///< Counts the group's certificates from 0.
  MeshTime from;
  MeshTime until;
  std::vector<Line> lines;  ///< One for each member.
  /// Votes on it make it mine-wide. Otherwise they are a poll, which only counts the voters in reach.
  bool binding = false;
  /// Set if an anchor is admitted: devices may say `anchored` from this time on.
  std::optional<MeshTime> anchored_from;
  bool tracking = false;  ///< Steered to true time, not to the ensemble.
  std::uint32_t seating = 0;
  std::int64_t support = 0;   ///< Votes that the group lately won, up to the quorum.
  std::int64_t slew_ppb = 0;  ///< The part of the lines' slope that corrects an offset from true time.
  std::int64_t turn_ppb = 0;  ///< The sum of the changes of rate that the ensemble has asked for.
  std::uint8_t reach = kUnknownReach;  ///< The datum's present reach; 0 beside a live feed.

  [[nodiscard]] Nanos span() const { return until - from; }
};

void write(Writer& out, const Charter& charter);
Charter read_charter(Reader& in);
GroupId group_of(const Charter& charter, const Scheme& scheme);

void write(Writer& out, const Certificate& certificate);
Certificate read_certificate(Reader& in);
Digest digest_of(const Certificate& certificate, const Scheme& scheme);

/// A member's signature.
struct Endorsement {
  std::size_t member = 0;
  Signature signature{};
};

/// A voter's signature, with news from its part of the mine.
struct Vote {
  std::size_t seat = 0;
  std::optional<std::int64_t> regional_ppb;
  std::int64_t half_width_us = 0;
  Signature signature{};
};

inline constexpr std::int64_t kMaxVoteHalfWidthUs = 1'000'000;

Bytes endorsement_bytes(const Digest& certificate);
Bytes vote_bytes(const Digest& certificate, const Vote& vote);

/// Lists are in ascending order of member or seat, with none twice.
std::vector<Endorsement> read_endorsements(Reader& in, std::size_t members);
std::vector<Vote> read_votes(Reader& in);

/// How many members must endorse, so that any two such sets share a sound one.
constexpr std::size_t endorsements_needed(std::size_t members, int tolerated_faults) {
  return (members + static_cast<std::size_t>(tolerated_faults)) / 2 + 1;
}

}  // namespace meshtime::v1
