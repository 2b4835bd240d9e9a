// Air that belongs to time alone. A device's slot comes again at each quarter of the round, on the beacons'
// channels. What it would otherwise send to several neighbours one by one goes there, once and unanswered.
// So however much goes wrong, that traffic is at most three frames a round.
#pragma once

#include <vector>

#include "device/mac/neighbour_table.h"

namespace meshtime {

class Encores {
 public:
  /// One attempt at a frame.
  struct Attempt {
    Bytes frame;
    Uptime at;
    std::uint8_t channel = 0;
  };

  explicit Encores(const MacContext& context) : context_(context) {}

  /// Call at each turn.
  void begin_round(Uptime turn);
  /// Takes a beacon that is written by `ready`. It may run on into the next round, where it leaves one
  /// encore for the sequel. False if it does not fit.
  bool add(ByteView beacon, Uptime ready, bool with_spare, bool for_vehicles = false);
  /// Gives up what is left of beacons that are only for vehicles.
  void drop_vehicles_news();
  /// Replaces the bytes of the last one taken, which had no spare, with as many others.
  void reword(ByteView beacon);
  /// The frame to hand to the radio now, if any.
  std::optional<Attempt> poll(Uptime now);
  /// The last one found the air busy, so it is tried on the next channel.
  void on_dropped();

  [[nodiscard]] Deadline next_timer() const;
  /// When those that are in use begin.
  [[nodiscard]] std::vector<Uptime> in_use() const;

 private:
  struct Encore {
    Bytes frame;
    std::int64_t number = 0;  ///< From 1. The next round's count on.
    bool for_vehicles = false;
    std::int64_t attempt = 0;
  };

  [[nodiscard]] Uptime time_of(std::int64_t number) const {
    return turn_ + number * context_.pace.encore_gap;
  }

  [[nodiscard]] std::int64_t parts_of(ByteView beacon) const;

  const MacContext& context_;
  Uptime turn_;
  std::int64_t taken_ = 0;  ///< The number of the last that is in use.
  std::uint8_t serial_ = 0;
  std::vector<Encore> waiting_;
  std::optional<Encore> sent_;
};

/// Adds a frame to what has come of its sender's beacon, and returns the beacon that it completes.
std::optional<Bytes> take_encore(const EncoreFrame& frame, EncoreParts& held, const Pace& pace, Uptime now);

}  // namespace meshtime
