// Where the ways from this device end, and which of them an entry must take to get beyond a fall.
#pragma once

#include "device/log/copies/poles.h"
#include "device/log/store/log_state.h"
#include "device/net/surroundings.h"

namespace meshtime {

/// One function, `share_out`, gives each entry a way or calls it hemmed in. So no entry can be owed a copy
/// that is never sent, and none rests while a known way would get it clear.
class FarWays {
 public:
  /// How many devices off a far holder lies.
  static constexpr std::size_t kDistance = Poles::kDistance;

  struct Way {
    DeviceId first_hop = 0;
    std::uint8_t detour = 0;
    std::optional<DeviceId> pole;  ///< In place of those, it follows the survey to this device.

    friend bool operator==(Way, Way) = default;
  };
  struct Leg {
    Way way;
    RangeSet places;
  };
  struct Shares {
    std::vector<Leg> legs;  ///< None is empty. The first should go first.
    RangeSet hemmed_in;     ///< These are at the furthest ends already, which one fall could still take.
  };

  FarWays(net::Context& context, const net::Surroundings& surroundings, Poles& poles)
      : context_(context), surroundings_(surroundings), poles_(poles) {}

  /// The neighbours' places must be known. Uploads begin at `inward`, so that side is tried last.
  [[nodiscard]] Shares share_out(const LogState& state, const RangeSet& places,
                                 std::optional<DeviceId> inward = {}) const;
  /// A way to try for the sake of what is hemmed in. Turns go to each side, by the best relays and by others.
  std::optional<Way> to_explore(int turn);
  /// Where a way has ended, unless it failed.
  void learn(Way way, const std::optional<Copy>& end);
  /// The next entries find their way afresh.
  void forget();
  /// About how many devices the furthest known ends lie apart, and whether a few more might be enough.
  [[nodiscard]] std::size_t span() const;
  [[nodiscard]] bool is_nearly_enough() const;
  /// The relays that a way must begin with.
  [[nodiscard]] net::Path start_of(Way way) const;

  /// How far to send along a way,
  [[nodiscard]] std::size_t onward(DeviceId first_hop) const;
  /// and the distance from which `Copy::short_by` counts. Both allow for errors of reckoning.
  [[nodiscard]] std::size_t whole_distance() const;
  /// Whether two holders at the ends of short ways lie further apart than a fall reaches.
  [[nodiscard]] bool are_mates(const Copy& one, const Copy& other) const;
  /// The same holder, by the best way to it that is known now.
  [[nodiscard]] const Copy& at_best(const Copy& copy) const;
  /// Whether the ways on both sides were too short, when that was last known.
  [[nodiscard]] std::optional<bool> is_enclosed() const {
    return poles_.seem_enough() ? !poles_.are_enough() : enclosed_;
  }

 private:
  struct End {
    Way way;
    Copy at;
  };

  [[nodiscard]] bool moves() const { return context_.is_vehicle(context_.self()); }
  [[nodiscard]] bool are_opposite(const End& one, const End& other) const {
    return surroundings_.are_opposite(one.way.first_hop, other.way.first_hop);
  }
  [[nodiscard]] bool lead_apart(const net::Path& one, const net::Path& other) const;
  /// The first hop of a way that leads off on the other side, if there is one.
  [[nodiscard]] std::optional<DeviceId> opposite(DeviceId first_hop, std::uint8_t detour = 0) const;
  /// The furthest neighbour on the other side, where the tunnel ends within reach, if so little may matter.
  [[nodiscard]] std::optional<DeviceId> dead_end_behind(DeviceId first_hop) const;
  [[nodiscard]] bool is_in_reach(Way way) const;
  [[nodiscard]] bool is_tried(DeviceId first_hop) const;
  [[nodiscard]] std::optional<DeviceId> untried(std::optional<DeviceId> inward) const;
  void add(End end);
  void choose();

  net::Context& context_;
  const net::Surroundings& surroundings_;
  Poles& poles_;
  std::vector<End> ends_;    ///< The furthest first.
  std::vector<End> chosen_;  ///< The one or two of them that lie furthest apart,
  bool enough_ = false;      ///< and whether that is beyond a fall.
  std::size_t widest_ = 0;   ///< The greatest `span` so far. A vehicle seldom knows both sides at once.
  std::optional<bool> enclosed_;
  std::optional<DeviceId> avoided_;  ///< The first hop of the last way that failed or ended short.
  std::uint8_t detour_ = 0;
};

}  // namespace meshtime
