// Which neighbours are in reach, and which of them make the best holders of copies.
#pragma once

#include <vector>

#include "device/lineage/context.h"

namespace meshtime {

class HolderTable {
 public:
  static constexpr std::size_t kMaxKnown = kMaxListedNeighbours;
  static constexpr int kUnknownHidden = 3;

  struct Holder {
    DeviceId device = 0;
    bool poor = false;  ///< A vehicle, which will drive off with its copy, or flagged.
    Counter heard;
    Counter excused_until;  ///< It has no room or never answers, so no stamp waits for it.
    double success = 0;     ///< Roughly the chance that it answers when asked.
    /// How many of its neighbours cannot hear this device, and so will talk over it. Few for a near holder.
    int hidden = kUnknownHidden;
    int misses = 0;   ///< Asks in a row that brought no receipt.
    BootId boot = 0;  ///< 0 until it is known.
  };

  explicit HolderTable(Context& context) : context_(context) {}

  /// Those in reach and not excused, best first.
  std::vector<Holder> in_reach();

  /// Whether a neighbour that was once in reach is now silent or excused.
  [[nodiscard]] bool has_lost_any() const;
  /// The fixed devices in reach, in order of number.
  [[nodiscard]] std::vector<DeviceId> earshot() const;

  void on_neighbour_list(const NeighbourListItem& item);
  /// `boot` is 0 if it is not known.
  void heard(DeviceId device, BootId boot = 0);
  [[nodiscard]] BootId boot_of(DeviceId device);
  /// Whether a holder that was asked sent its receipt in time.
  void rate(DeviceId device, bool answered);
  void excuse(DeviceId device, Nanos span);

 private:
  void refresh();
  Holder* find(DeviceId device);
  Holder* admit(DeviceId device, double success);
  [[nodiscard]] bool is_silent(const Holder& holder) const;

  Context& context_;
  std::vector<Holder> known_;
  Counter refresh_at_;
};

}  // namespace meshtime
