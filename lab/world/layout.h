// The tunnels of a mine and the places of its fixed devices. Evenly spaced devices take no memory.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace meshtime::lab {

/// A device's number in the layout. Its `DeviceId` in the roster is unrelated: see cast.h.
using DeviceNumber = std::uint32_t;

/// The default is the portal. A junction has one such name for each tunnel that meets there.
struct Place {
  std::uint32_t tunnel = 0;
  double metres = 0;
};

struct Tunnel {
  std::string name;
  Place from;
  std::optional<Place> to;
  double length_m = 0;            ///< On the grid of devices,
  double given_m = 0;             ///< and as the file has it.
  DeviceNumber first_device = 0;  ///< The first beyond `from`.
  DeviceNumber devices = 0;
  std::vector<double> devices_at_m;  ///< Empty if they are on the grid.
};

struct Nearby {
  DeviceNumber device = 0;
  double distance_m = 0;
};

/// A piece of one tunnel, walked from `from_m` to `to_m`.
struct Stretch {
  std::uint32_t tunnel = 0;
  double from_m = 0;
  double to_m = 0;
  double distance_m = 0;       ///< Walked before `from_m`.
  std::int32_t previous = -1;  ///< The stretch that led here.

  /// The distance walked on reaching the place, if it lies on this stretch.
  [[nodiscard]] std::optional<double> distance_to(Place place) const;
};

/// Everywhere that a walk from one place can get to.
using Reach = std::vector<Stretch>;

/// The length of the shortest way to a place, if it is in reach.
std::optional<double> distance_to(const Reach& reach, Place place);

/// Immutable once built, and then safe to share between threads.
class Layout {
 public:
  Layout() = default;
  explicit Layout(double spacing_m) : spacing_m_(spacing_m) {}

  /// Appends a row of the layout file; `to` is empty for a dead end. Its length and junctions are moved to
  /// the nearest device. With `devices_at_m`, it keeps its length. Throws BadInput.
  void add_tunnel(std::string_view name, std::string_view from, std::string_view to, double length_m,
                  std::optional<std::vector<double>> devices_at_m = std::nullopt);

  [[nodiscard]] const std::vector<Tunnel>& tunnels() const { return tunnels_; }
  [[nodiscard]] double spacing_m() const { return spacing_m_; }
  /// The furthest that a length or a junction was moved.
  [[nodiscard]] double moved_m() const { return moved_m_; }
  [[nodiscard]] DeviceNumber fixed_devices() const { return fixed_devices_; }
  [[nodiscard]] Place place_of(DeviceNumber fixed_device) const;
  /// Reads `portal` or `tunnel@metres`. Throws BadInput.
  [[nodiscard]] Place parse_place(std::string_view text) const;
  /// Where a collapse at this place blocks the way: just before it, or just inside a tunnel's mouth.
  [[nodiscard]] static Place blockage_at(Place place);

  /// Walks up to `radius_m` without passing a blockage. Costs what it covers.
  [[nodiscard]] Reach reach(Place from, double radius_m, std::span<const Place> blockages = {}) const;
  /// The fixed devices in reach, by number.
  [[nodiscard]] std::vector<Nearby> devices_in(const Reach& reach) const;

 private:
  /// A junction, as met along one tunnel.
  struct Stop {
    double metres = 0;
    std::uint32_t junction = 0;
  };
  class Walk;

  std::uint32_t junction_at(Place place);
  [[nodiscard]] Place on_grid(std::string_view text);

  double spacing_m_ = 30;
  double moved_m_ = 0;
  DeviceNumber fixed_devices_ = 1;
  std::vector<Tunnel> tunnels_;
  std::vector<std::vector<Stop>> stops_;       ///< For each tunnel, in order.
  std::vector<std::vector<Place>> junctions_;  ///< For each junction, all its names.
};

/// Reads a layout CSV. Throws BadInput, naming `file_name`, the line and the cause.
Layout parse_layout(std::string_view text, const std::string& file_name, double spacing_m);

}  // namespace meshtime::lab
