#include "device/lineage/send_queue.h"

#include <algorithm>

#include "device/transport/transport.h"

namespace meshtime {
namespace {

/// A frame that follows another backs off for about this long.
constexpr Nanos kBackOff = 500 * kMicrosecond;

}  // namespace

Nanos turn_of(std::size_t bytes, const Ratings& ratings) {
  return ratings.bit_rate == 0 ? 0 : ratings.floor(bytes) + kBackOff;
}

void SendQueue::add(const Item& item, Counter when, bool for_all) {
  if (waiting_.size() < kMaxWaiting) waiting_.push_back({when, for_all, encode_item(item)});
}

void SendQueue::pump(const Ratings& ratings, Counter now, std::vector<Bytes>& out) {
  const auto limit = static_cast<std::size_t>(ratings.max_frame_bytes);
  for (Waiting& one : waiting_) {
    if (one.when > now) continue;
    const Nanos air = turn_of(one.message.size(), ratings);
    if (one.for_all) one.when = time_.send_time(now, air, false);
    if (one.when > now) continue;
    air_load_.on_frame(air, now);
    for (Bytes& frame : split_message(MessageKind::record, one.message, limit))
      out.push_back(std::move(frame));
  }
  std::erase_if(waiting_, [&](const Waiting& one) { return one.when <= now; });
}

Counter SendQueue::next_timer() const {
  Counter next = Counter::never();
  for (const Waiting& one : waiting_) next = std::min(next, one.when);
  return next;
}

}  // namespace meshtime
