#include "device/lineage/send_queue.h"

#include <algorithm>

#include "device/transport/transport.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxAnswers = 256;
/// The radio is given its next frame this long before it should be free.
constexpr Nanos kLead = 2 * kMillisecond;
/// A frame that follows another backs off for about this long.
constexpr Nanos kBackOff = 500 * kMicrosecond;

constexpr double kLoadForSilence = 0.2;
/// Many devices that all held back would all start again together, which does more harm than good.
constexpr double kMostRivalsForSilence = 2;
/// The silence reaches this far each side of a beacon: the slots of two hops of neighbours.
constexpr std::size_t kSilentBytes = 6000;

/// Items share a frame where they fit. One that fits in no frame is a message of its own, so that sending it
/// again fills the gaps of the first try.
std::vector<Bytes> frames_of(const std::vector<Bytes>& items, const Ratings& ratings) {
  const auto limit = static_cast<std::size_t>(ratings.max_frame_bytes);
  std::vector<Bytes> frames;
  Bytes body;
  const auto finish = [&] {
    if (body.empty()) return;
    for (Bytes& frame : split_message(MessageKind::record, body, limit)) frames.push_back(std::move(frame));
    body.clear();
  };
  for (const Bytes& item : items) {
    if (body.size() + item.size() >= limit) finish();
    body.insert(body.end(), item.begin(), item.end());
  }
  finish();
  return frames;
}

}  // namespace

Nanos turn_of(std::size_t bytes, const Ratings& ratings) {
  return ratings.bit_rate == 0 ? 0 : ratings.air_time(bytes) + kBackOff;
}

Counter SendQueue::send(const std::vector<Item>& items, const Ratings& ratings, Counter now) {
  if (queued_bytes_ < kMaxQueuedBytes) {
    std::vector<Bytes> encoded(items.size());
    std::transform(items.begin(), items.end(), encoded.begin(), encode_item);
    for (Bytes& frame : frames_of(encoded, ratings)) {
      queued_bytes_ += frame.size();
      queued_time_ += turn_of(frame.size(), ratings);
      queue_.push_back(std::move(frame));
    }
  }
  const Counter start = std::max({clear_at_, silent_until_, now});
  const auto quiet = silence(ratings, start);
  const bool held = quiet && start + queued_time_ > quiet->earliest;
  const Nanos pause = held ? quiet->latest - std::max(start, quiet->earliest) : 0;
  return start + queued_time_ + pause + ratings.fixed_delay_ns;
}

void SendQueue::answer(const Item& item, Counter when) {
  if (answers_.size() < kMaxAnswers) answers_.push_back({when, encode_item(item)});
}

void SendQueue::on_beacon(Counter now) {
  beacon_period_ = now - beacon_at_;
  beacon_at_ = now;
}

std::optional<Interval<Counter>> SendQueue::silence(const Ratings& ratings, Counter now) const {
  const Nanos reach = std::min(ratings.air_time(kSilentBytes), beacon_period_ / 8);
  if (reach <= 0 || air_load_.load(now) < kLoadForSilence || air_load_.rivals(now) > kMostRivalsForSilence)
    return std::nullopt;
  for (const Counter beacon : {beacon_at_, beacon_at_ + beacon_period_}) {
    if (now < beacon + reach) return Interval<Counter>{beacon - reach, beacon + reach};
  }
  return std::nullopt;
}

void SendQueue::transmit(Bytes frame, const Ratings& ratings, Counter now, std::vector<Bytes>& out) {
  clear_at_ = std::max(clear_at_, now) + turn_of(frame.size(), ratings);
  air_load_.on_frame(turn_of(frame.size(), ratings), now);
  out.push_back(std::move(frame));
}

void SendQueue::pump(const Ratings& ratings, Counter now, std::vector<Bytes>& out) {
  if (now < next_timer()) return;
  std::vector<Bytes> due;
  for (Answer& answer : answers_) {
    if (answer.when <= now) due.push_back(std::move(answer.item));
  }
  std::erase_if(answers_, [&](const Answer& answer) { return answer.when <= now; });
  for (Bytes& frame : frames_of(due, ratings)) transmit(std::move(frame), ratings, now, out);

  for (; !queue_.empty() && std::max(clear_at_ - kLead, silent_until_) <= now; queue_.pop_front()) {
    const auto quiet = silence(ratings, now);
    if (quiet && now + turn_of(queue_.front().size(), ratings) > quiet->earliest) {
      silent_until_ = quiet->latest;
      break;
    }
    queued_bytes_ -= queue_.front().size();
    queued_time_ -= turn_of(queue_.front().size(), ratings);
    transmit(std::move(queue_.front()), ratings, now, out);
  }
  if (queue_.empty()) queued_time_ = 0;
}

Counter SendQueue::next_timer() const {
  Counter wanted = queue_.empty() ? Counter::never() : silent_until_;
  for (const Answer& answer : answers_) wanted = std::min(wanted, answer.when);
  return std::max(wanted, clear_at_ - kLead);
}

}  // namespace meshtime
