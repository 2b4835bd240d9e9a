#include "lab/sweep/workings.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "common/base/error.h"

namespace meshtime::lab {
namespace {

/// Lengths are in steps from one device to the next.
class Digger {
 public:
  Digger(Dice& dice, int devices, int spacing_m) : dice_(dice), spacing_m_(spacing_m), left_(devices - 1) {}

  void dig_vein() {
    const int access = dig({}, dice_.whole(4, left_ / 5));
    const int drives = dice_.whole(2, std::clamp(left_ / 50, 2, 4));
    const int raise = dice_.whole(2, 3);
    const int length = left_ * 9 / 10 / drives - 2 * raise;
    int above = dig(end_of(access), length);
    for (int drive = 1; drive < drives; ++drive) {
      const int below = dig(end_of(dig({above, 0}, raise)), length);
      const int along = dice_.whole(length / 2, length);
      if (dice_.odds(0.6)) dig({above, along}, raise, Spot{below, along});
      above = below;
    }
  }

  void dig_grid() {
    const int access = dig({}, dice_.whole(4, left_ / 5));
    const int pillar = dice_.whole(2, std::clamp(left_ / 12, 2, 4));
    const int rows = dice_.whole(2, std::clamp(static_cast<int>(std::sqrt(left_ / (2 * pillar))), 2, 6));
    dig_panel(end_of(access), std::max(rows, left_ > 10 * pillar ? 3 : 2), pillar, pillar);
  }

  void dig_level() {
    const int access = dig({}, dice_.whole(4, left_ / 5));
    const int across = dice_.whole(4, std::clamp(left_ / 12, 4, 12));
    dig_panel(end_of(access), 2, across, dice_.whole(3, 5));
  }

  void dig_decline() {
    const int length = dice_.whole(left_ * 2 / 5, left_ * 7 / 10);
    const int ramp = dig({}, length);
    for (int levels = dice_.whole(2, 5); levels > 0; --levels)
      dig({ramp, dice_.whole(length / 3, length)}, std::max(1, left_ / (levels + 1)));
  }

  /// Puts the devices that are left into headings, which are dead ends.
  std::string finish() {
    while (left_ > 0) {
      const int tunnel = dice_.whole(0, static_cast<int>(lengths_.size()) - 1);
      const Spot mouth{tunnel, dice_.whole(1, end_of(tunnel).steps)};
      dig(mouth, std::min(left_, dice_.whole(3, 14)));
    }
    return csv_;
  }

 private:
  struct Spot {
    int tunnel = -1;  ///< The default is the portal.
    int steps = 0;
  };

  /// Parallel drives `across` apart, with a crosscut each `along`, as long as the devices last.
  void dig_panel(Spot corner, int drives, int across, int along) {
    const int side = dig(corner, (drives - 1) * across);
    const int cuts = left_ / (drives * along + (drives - 1) * (across - 1));
    int last = dig(corner, cuts * along);
    for (int drive = 1; drive < drives; ++drive) {
      const int next = dig({side, drive * across}, cuts * along);
      for (int cut = 1; cut <= cuts; ++cut) dig({last, cut * along}, across, Spot{next, cut * along});
      last = next;
    }
  }

  int dig(Spot from, int length, std::optional<Spot> to = std::nullopt) {
    csv_ += fmt::format("t{},{},{},{}\n", lengths_.size(), text_of(from), to ? text_of(*to) : "",
                        length * spacing_m_);
    left_ -= to ? length - 1 : length;
    ensure(length > 0 && left_ >= 0, "a shape fits its devices");
    lengths_.push_back(length);
    return static_cast<int>(lengths_.size()) - 1;
  }

  [[nodiscard]] Spot end_of(int tunnel) const { return {tunnel, lengths_[static_cast<std::size_t>(tunnel)]}; }
  [[nodiscard]] std::string text_of(Spot spot) const {
    return spot.tunnel < 0 ? "portal" : fmt::format("t{}@{}", spot.tunnel, spot.steps * spacing_m_);
  }

  Dice& dice_;
  int spacing_m_;
  int left_;
  std::vector<int> lengths_;
  std::string csv_ = "tunnel,from,to,length_m\n";
};

}  // namespace

std::string draw_workings(Dice& dice, Shape shape, int devices, int spacing_m) {
  constexpr std::array kWays{&Digger::dig_vein, &Digger::dig_grid, &Digger::dig_level, &Digger::dig_decline};
  Digger digger(dice, devices, spacing_m);
  (digger.*kWays.at(static_cast<std::size_t>(shape)))();
  return digger.finish();
}

}  // namespace meshtime::lab
