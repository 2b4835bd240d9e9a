// Everything that a timekeeper holds. The files beside this one each do one job on it.
#pragma once

#include <cmath>
#include <deque>
#include <optional>

#include "device/groups/council.h"
#include "device/links/landmarks.h"
#include "device/links/links.h"
#include "device/steering/mesh_clock.h"
#include "device/steering/rate_ensemble.h"
#include "device/timekeeper/saved.h"
#include "device/timekeeper/surveyor.h"
#include "device/timekeeper/timekeeper.h"

namespace meshtime {

/// A group that the device has left, and how recent its news of it was.
struct LeftGroup {
  GroupId group = 0;
  Origins origins{};
};

struct Allegiance {
  GroupId group = 0;
  std::optional<std::size_t> member;
  Counter joined;
  std::optional<Counter> orphaned;                      ///< Since when it has had no live group.
  std::optional<std::pair<DeviceId, Counter>> failing;  ///< A member that is of no use, and since when.
  std::deque<LeftGroup> left;
};

/// A binding vote, held back until the pledge behind it is on disk.
struct HeldVote {
  std::uint64_t certificate = 0;
  Vote vote;
  bool saving = false;
};

struct KeeperState {
  KeeperState(Identity who, Counter now, CalendarTime calendar);

  [[nodiscard]] const Roster& roster() const { return *identity.roster; }
  [[nodiscard]] Member self() const { return {identity.device, identity.boot}; }
  [[nodiscard]] bool distrusts_own_clock(Counter now) const {
    return clock_fault && now - *clock_fault < pace.probation();
  }

  /// Whether no neighbour has seen the counter for so long that it could have broken and mended meanwhile.
  /// The device would then be held to its promises again, on fixes from before the fault.
  [[nodiscard]] bool unwitnessed(Counter now) const {
    return rules.tolerated_faults > 0 && now - witnessed > kMemory;
  }

  /// Mesh time is an average of oscillators, or true time. Any other rate was measured over bad links.
  [[nodiscard]] bool plausible_rate(double ppb) const {
    return std::abs(ppb) <= static_cast<double>(2 * rules.ratings.offset_ppb + 10 * kPpm);
  }

  Identity identity;
  MineRules rules;
  bool vehicle;
  Pace pace;
  Counter started;
  CalendarTime counter_zero;
  Random random;

  Links links;
  Landmarks landmarks;
  Surveyor surveyor;
  Ledger ledger;
  Courier courier;
  Council council;
  Voter voter;
  Allegiance allegiance;
  RateEnsemble ensemble;
  MeshClock clock;
  Floor floor;

  std::optional<double> natural_ppb;  ///< The last good measure of mesh time's rate against the counter.
  /// The furthest that the clock can have been from mesh time, and when.
  std::optional<std::pair<Nanos, Counter>> clock_error;
  std::optional<Counter> clock_fault;  ///< When its own clock last broke the ratings.

  Counter witnessed = started;  ///< When a link last bore its clock out.

  bool clock_unchecked = false;  ///< It was unwitnessed, and gives no time until the clock has met a new fix.

  bool restored = false;
  Saved saved;
  bool unsaved = false;
  std::optional<std::int64_t> saving_lead_s;  ///< Set while a write is under way.
  std::optional<HeldVote> held_vote;
  /// The seating before the roster's, until this device first votes in the new one. Without it, a certificate
  /// proposed just before a change of seats would find no quorum.
  std::optional<std::uint32_t> outgoing_seating;

  KeeperOutput output;
};

}  // namespace meshtime
