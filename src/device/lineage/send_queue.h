// Hands frames to the radio, each at its time.
#pragma once

#include <vector>

#include "device/lineage/air_load.h"
#include "device/lineage/items.h"
#include "device/lineage/time_source.h"

namespace meshtime {

/// The air that a frame takes, with the usual back-off before it.
Nanos turn_of(std::size_t bytes, const Ratings& ratings);

class SendQueue {
 public:
  static constexpr std::size_t kMaxWaiting = 256;

  SendQueue(AirLoad& air_load, const TimeSource& time) : air_load_(air_load), time_(time) {}

  /// For those who are listening for it at `when`.
  void send_at(const Item& item, Counter when) { add(item, when, false); }
  /// Waits from `when` until every neighbour is listening.
  void broadcast(const Item& item, Counter when) { add(item, when, true); }

  /// Appends the frames that may go now.
  void pump(const Ratings& ratings, Counter now, std::vector<Bytes>& out);
  [[nodiscard]] Counter next_timer() const;

 private:
  struct Waiting {
    Counter when;
    bool for_all = false;
    Bytes message;
  };

  void add(const Item& item, Counter when, bool for_all);

  AirLoad& air_load_;
  const TimeSource& time_;
  std::vector<Waiting> waiting_;
};

}  // namespace meshtime
