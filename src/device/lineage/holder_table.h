// Which neighbours are in reach, where they lie, and so which of them make the best holders of copies.
#pragma once

#include <vector>

#include "device/lineage/context.h"

namespace meshtime {

/// No device knows where it is. But the fewer of this device's neighbours another one hears, the further away
/// it is, and two that hear different ones lie on different sides. So each tells the others whom it hears.
class HolderTable {
 public:
  static constexpr std::size_t kMaxKnown = kMaxListedNeighbours;
  /// A set of this device's neighbours: a bit for each place in the table.
  using Surroundings = std::uint64_t;
  static constexpr Surroundings kAllRound = ~Surroundings{0};

  struct Holder {
    DeviceId device = 0;
    bool poor = false;  ///< A vehicle, which will drive off with its copy, or flagged.
    Counter heard;
    BootId boot = 0;                      ///< 0 until it is known.
    double success = 1;                   ///< Roughly the chance that it answers when asked.
    Counter declined = Counter::never();  ///< When it said that it has no room, unless it has signed since.
    Counter mute_until;                   ///< It never answers, so no stamp waits long for it.
    std::optional<std::vector<DeviceId>> hears;
    std::uint8_t has_list = 0;        ///< The checksum of this device's list, as it has that.
    Surroundings shared = kAllRound;  ///< The neighbours that it hears too, and itself.
    int beyond = 0;                   ///< How many of its neighbours cannot be heard here.
  };

  explicit HolderTable(Context& context) : context_(context), listening_since_(context.now) {}

  /// Called at least once for each beacon, which shows whether the device has been frozen.
  void on_awake();
  /// Takes the latest word on the neighbours, before they are chosen among.
  void freshen();
  /// Those lately heard. The pointers last until the next call that is not const.
  [[nodiscard]] std::vector<const Holder*> in_reach() const;
  /// False after a start or a freeze, until any neighbour would have been heard.
  [[nodiscard]] bool knows_all() const;
  /// False after a start or a freeze, until it has also had time to learn where they lie.
  [[nodiscard]] bool knows_surroundings() const;
  /// How long a neighbour has not been heard, counting only the time since the last start or freeze.
  [[nodiscard]] Nanos silence(DeviceId device) const;
  [[nodiscard]] const Holder* find(DeviceId device) const;

  /// How many neighbours lie in these surroundings and in the holder's too. An accident that takes them all
  /// is the least that could take this device and its holders.
  [[nodiscard]] int overlap(const Holder& holder, Surroundings others) const;
  /// A pair of holders will do if its overlap is within this of the best: three of eight neighbours.
  [[nodiscard]] int tolerance() const;
  /// About how far away it is, in quarters of the range. At the end of a tunnel the answer is too small.
  [[nodiscard]] std::size_t distance(const Holder& holder) const;
  /// This device is a vehicle, and has missed that one's last beacon.
  [[nodiscard]] bool may_be_left_behind(const Holder& holder) const;
  /// Whether it is unlikely to answer, or to keep a copy safe.
  [[nodiscard]] bool is_poor(const Holder& holder) const;
  /// Its overlap, and more for a holder that is unlikely to answer or to stay.
  [[nodiscard]] double cost(const Holder& holder, Surroundings others) const;

  void on_neighbour_list(const NeighbourListItem& item);
  /// `boot` is 0 if it is not known.
  void heard(DeviceId device, BootId boot = 0);
  /// How a neighbour answered when it was asked to hold an entry.
  void on_signed(DeviceId device, int stalls);
  void on_stalled(DeviceId device, int stalls);
  void on_declined(DeviceId device);
  void on_mute(DeviceId device);

  /// Tells the neighbours whom this device hears, until each has shown that it knows. With a stale list, a
  /// near neighbour can pass for a far one.
  void on_timer();
  [[nodiscard]] Counter next_timer() const { return tell_at_; }

 private:
  void refresh();
  void locate_all();
  [[nodiscard]] NeighbourListItem own_list() const;
  void tell_soon();
  Holder* edit(DeviceId device);
  Holder* admit(DeviceId device);
  [[nodiscard]] bool is_silent(const Holder& holder) const;

  Context& context_;
  std::vector<Holder> known_;
  Surroundings landmarks_ = 0;  ///< The fixed neighbours in reach.
  Counter refreshed_;
  Counter refresh_at_;
  Counter awake_at_ = context_.now;
  Counter listening_since_;
  std::vector<DeviceId> told_;
  int tellings_ = 0;  ///< Of the same list.
  bool answer_owed_ = false;
  Counter tell_at_ = Counter::never();
};

}  // namespace meshtime
