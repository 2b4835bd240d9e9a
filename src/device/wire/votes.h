// Votes, and the message that carries them towards the datum.
#pragma once

#include <optional>
#include <vector>

#include "device/wire/datum.h"

namespace meshtime {

/// How a voter stands to leases that have ended. Where enough others have joined all that bind it, members
/// count its vote with no margin.
struct EarlierLeases {
  std::optional<MeshTime> bind_until;    ///< All of its margin is for leases that had ended by then.
  std::optional<MeshTime> joined_until;  ///< The group's time is within reach of any that had ended by then.
};

struct Vote {
  std::uint32_t seating = 0;
  std::size_t seat = 0;
  /// Twice the number of the gap between votes, counted from the group's birth, plus 1 if votes bind.
  std::int64_t round = 0;
  /// Absent in a poll, which only shows that the voter is in reach.
  std::optional<Grant> grant;
  Obstacle obstacle = Obstacle::none;  ///< In a poll, why a grant that was asked for is refused.
  /// Set if all of the margin is for a pledge to the group's parent, which ended then. Members that know the
  /// parent's time better may put their own margin in its place.
  std::optional<MeshTime> parent_until;
  EarlierLeases earlier;  ///< Only with a grant.
  /// The mean input of the oscillators around the voter.
  std::optional<std::int64_t> regional_ppb;
  bool plain_rate = false;  ///< Before the mine has a time, it is their plain mean rate against the group's.
  Bytes later_fields;       ///< Those that a later release adds. They are signed, and passed on.
  Signature signature{};
};

struct VoteBatch {
  std::uint32_t group = 0;    ///< See `short_name`.
  std::int64_t distance = 0;  ///< The sender's, from the datum.
  std::vector<Vote> votes;
};

/// Only sorts messages. Signatures cover the whole name.
constexpr std::uint32_t short_name(GroupId group) { return static_cast<std::uint32_t>(group.high >> 48U); }

Bytes signed_bytes(const Vote& vote, const Datum& datum);
/// Appends as many votes as fit `room` bytes, and at least one. Returns how many.
std::size_t write(Writer& out, const VoteBatch& batch, MeshTime born, std::size_t room);
/// Absent if it is malformed, or for another group.
std::optional<VoteBatch> decode_votes(ByteView body, const Datum& datum);

}  // namespace meshtime
