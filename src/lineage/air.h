// Puts items on the air no faster than the radio can send them, so that a beacon never waits behind a long
// queue.
#pragma once

#include <list>
#include <vector>

#include "base/ratings.h"
#include "lineage/items.h"

namespace meshtime {

class Air {
 public:
  static constexpr std::size_t kMaxQueuedBytes = 128 * std::size_t{1024};

  /// Queues items, in order and in as few frames as they fit. Returns when the last should have arrived if
  /// the air is clear. Drops them all if the queue is full.
  Counter send(const std::vector<Item>& items, const Ratings& ratings, Counter now);
  /// Sends a short answer at `when`, ahead of the queue. Answers that fall due together share a frame.
  void answer(const Item& item, Counter when);
  /// Counts a neighbour's message towards the load.
  void heard(std::size_t bytes, const Ratings& ratings, Counter now);

  /// Appends the frames that may go now.
  void pump(const Ratings& ratings, Counter now, std::vector<Bytes>& out);
  [[nodiscard]] Counter next_timer() const;
  /// The share of the last quarter second or so that records have taken within earshot.
  [[nodiscard]] double load(Counter now) const;

 private:
  struct Answer {
    Counter when;
    Bytes item;
  };

  void transmit(Bytes frame, const Ratings& ratings, Counter now, std::vector<Bytes>& out);

  std::list<Bytes> queue_;
  std::size_t queued_bytes_ = 0;
  Nanos queued_time_ = 0;
  std::vector<Answer> answers_;
  Counter clear_at_;  ///< When the radio should have sent all that it has been given.
  double load_ = 0;
  Counter load_at_;
};

}  // namespace meshtime
