// Puts items on the air no faster than the radio can send them, so that a beacon never waits behind a long
// queue.
#pragma once

#include <list>
#include <vector>

#include "common/base/ratings.h"
#include "device/lineage/air_load.h"
#include "device/lineage/items.h"

namespace meshtime {

/// The air that a frame takes, with the usual back-off before it.
Nanos turn_of(std::size_t bytes, const Ratings& ratings);

/// Under heavy load it also falls silent around each of the device's beacons, when its neighbours send
/// theirs.
class SendQueue {
 public:
  static constexpr std::size_t kMaxQueuedBytes = 128 * std::size_t{1024};

  explicit SendQueue(AirLoad& air_load) : air_load_(air_load) {}

  /// Queues items, in order and in as few frames as they fit. Returns when the last should have arrived if
  /// the air is clear. Drops them all if the queue is full.
  Counter send(const std::vector<Item>& items, const Ratings& ratings, Counter now);
  /// Sends a short answer at `when`, ahead of the queue. Answers that fall due together share a frame.
  void answer(const Item& item, Counter when);
  void on_beacon(Counter now);

  /// Appends the frames that may go now.
  void pump(const Ratings& ratings, Counter now, std::vector<Bytes>& out);
  [[nodiscard]] Counter next_timer() const;

 private:
  struct Answer {
    Counter when;
    Bytes item;
  };

  /// The silence that is in force or comes next, if the load calls for one.
  [[nodiscard]] std::optional<Interval<Counter>> silence(const Ratings& ratings, Counter now) const;
  void transmit(Bytes frame, const Ratings& ratings, Counter now, std::vector<Bytes>& out);

  AirLoad& air_load_;
  std::list<Bytes> queue_;
  std::size_t queued_bytes_ = 0;
  Nanos queued_time_ = 0;
  std::vector<Answer> answers_;
  Counter clear_at_;  ///< When the radio should have sent all that it has been given.
  Counter silent_until_;
  Counter beacon_at_;
  Nanos beacon_period_ = 0;
};

}  // namespace meshtime
