// The order of the devices along the tunnels, worked out from who hears whom.
#pragma once

#include <map>

#include "device/net/neighbour_list.h"

namespace meshtime::net {

/// Its links are the roster's survey, and those of any lists that it is taught. A link may pass over several
/// devices, so hops measure a distance only roughly. Two devices are adjacent if no third is nearer to both,
/// and the nearer two are, the more neighbours they share.
class TunnelMap {
 public:
  static constexpr std::size_t kMaxStops = 768;

  struct Stop {
    DeviceId device = 0;
    std::uint16_t distance = 0;  ///< In devices.
    std::uint16_t after = 0;     ///< The place in the walk of the stop before it.
    std::uint16_t links = 0;
  };
  /// Two adjacent devices that nothing passes between.
  using Gap = std::pair<DeviceId, DeviceId>;

  /// What the lists of some devices show.
  struct Lists {
    bool are_known = true;
    /// When the oldest was learned. Absent if any is unknown, partial, or at odds with another.
    std::optional<Uptime> whole_at = Uptime::never();

    void add(const Lists& more);
  };
  /// Of the devices that a walk rests on.
  struct Evidence {
    Lists of_all;
    Lists of_the_unsurveyed;

    void add(const Evidence& more);
  };
  struct Walk {
    std::vector<Stop> stops;  ///< The nearest first.
    /// By how many devices a distance may be too long. It is 0 in one plain tunnel.
    std::size_t doubt = 0;
    Evidence evidence;

    /// Null if it was not reached.
    [[nodiscard]] const Stop* find(DeviceId device) const;
    /// The devices after the start, up to and including that stop.
    [[nodiscard]] Path path_to(const Stop& stop) const;
    [[nodiscard]] bool is_cut_short() const { return stops.size() == kMaxStops; }
  };

  explicit TunnelMap(const Context& context) : context_(context) {}

  /// Takes an untrusted list. True if the map is the better for it.
  bool learn(const SignedList& list);
  /// When that device's list was learned, if it was, and whether it was whole.
  [[nodiscard]] std::optional<std::pair<Uptime, bool>> learned(DeviceId device) const;
  /// It changes whenever any answer may.
  [[nodiscard]] std::uint64_t edition() const { return edition_ + context_.roster().version(); }

  /// In rising order.
  [[nodiscard]] Path links(DeviceId device) const;
  [[nodiscard]] bool is_surveyed(DeviceId device) const { return !surveyed_links(device).empty(); }
  /// Whether the survey or the device itself has said where it is.
  [[nodiscard]] bool places(DeviceId device) const { return lists_.contains(device) || is_surveyed(device); }
  /// One that is retired or parked may have been taken away, so it counts for no distance.
  [[nodiscard]] bool is_out_of_use(DeviceId device) const;
  /// The devices in use that lie at most so far from `start`.
  [[nodiscard]] Walk walk(DeviceId start, std::size_t furthest, std::span<const Gap> gaps = {}) const;
  /// All that a fall on so many adjacent devices might take together with this one. It allows for the doubt.
  [[nodiscard]] Walk fall_around(DeviceId device, std::size_t devices) const;
  /// The hops from `start` to the devices around it.
  [[nodiscard]] std::map<DeviceId, int> hops_from(DeviceId start, int most = 12) const;

 private:
  struct Learned {
    Path claims;  ///< In rising order.
    BootId boot = 0;
    std::uint64_t edition = 0;
    Uptime at;
    bool is_partial = false;
  };
  struct Node {
    Path adjacent;
    std::uint16_t links = 0;
    bool is_out_of_use = false;
    Evidence evidence;  ///< Of it and its neighbours.
  };

  [[nodiscard]] Path surveyed_links(DeviceId device) const;
  /// A device and its neighbours, in rising order.
  [[nodiscard]] Path circle_of(DeviceId device) const;
  [[nodiscard]] Evidence evidence_of(DeviceId device, const Path& circle) const;
  /// Empty unless they are a roomful, and the roster has the coordinates of all.
  [[nodiscard]] std::vector<Coordinates> positions_of(const Path& circle) const;
  [[nodiscard]] const Node& node(DeviceId device) const;

  const Context& context_;
  std::map<DeviceId, Learned> lists_;
  std::uint64_t edition_ = 0;
  mutable std::map<DeviceId, Node> nodes_;   ///< What has been worked out,
  mutable std::uint64_t nodes_edition_ = 0;  ///< and from which edition.
  /// The surveyed links of devices in rooms. Reading them from the roster costs the square of their number.
  mutable std::map<DeviceId, Path> rooms_;
  mutable Digest rooms_roster_{};
};

}  // namespace meshtime::net
