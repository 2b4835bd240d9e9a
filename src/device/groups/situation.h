// What a device knows when it drafts a certificate, or weighs another's draft.
#pragma once

#include <optional>

#include "device/groups/courier.h"
#include "device/steering/consensus.h"

namespace meshtime {

struct Situation {
  const Roster* roster = nullptr;
  const Neighbourhood* neighbourhood = nullptr;
  Member self;
  Counter now;
  Nanos uptime = 0;
  Place place;
  Nanos orphan_for = 0;

  const Filing* newest = nullptr;  ///< The followed group's newest certificate, and the one before.
  const Filing* previous = nullptr;
  RulerTrends rulers;
  Nanos ruler_half_width = 0;
  Nanos member_failing_for = 0;  ///< How long some member has been silent, flagged or far off its line.
  std::optional<DeviceId> failing_member;

  /// How far the regional mean here has moved since the newest certificate came, which is when votes were
  /// cast.
  std::int64_t regional_change_ppb = 0;

  bool history = false;  ///< The mine may have had a time already, so a new group must carry it on.
  /// The time and natural rate that a new group would start from, and how far another sound device's may be.
  Trend course;
  Nanos course_doubt = 0;
  /// The followed group has no quorum, and keeps another time than the mine had. Voters could not sign it for
  /// minutes, so it is to be replaced by one on `course`.
  bool stranger = false;

  std::optional<Trend> truth;  ///< While feeds are live.
  Nanos truth_half_width = 0;
  Nanos truth_silence = 0;
  bool own_feed = false;

  std::optional<std::uint8_t> reach;
  std::uint8_t last_reach = kUnknownReach;
};

}  // namespace meshtime
