#include "lineage/air.h"

#include <algorithm>

#include "transport/transport.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxAnswers = 256;
constexpr Nanos kLoadWindow = 250 * kMillisecond;
/// The radio is given its next frame this long before it should be free.
constexpr Nanos kLead = 2 * kMillisecond;
/// A frame that follows another backs off for about this long.
constexpr Nanos kBackOff = 500 * kMicrosecond;

Nanos turn_of(std::size_t bytes, const Ratings& ratings) {
  return ratings.bit_rate == 0 ? 0 : ratings.air_time(bytes) + kBackOff;
}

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

Counter Air::send(const std::vector<Item>& items, const Ratings& ratings, Counter now) {
  if (queued_bytes_ < kMaxQueuedBytes) {
    std::vector<Bytes> encoded(items.size());
    std::transform(items.begin(), items.end(), encoded.begin(), encode_item);
    for (Bytes& frame : frames_of(encoded, ratings)) {
      queued_bytes_ += frame.size();
      queued_time_ += turn_of(frame.size(), ratings);
      queue_.push_back(std::move(frame));
    }
  }
  return std::max(clear_at_, now) + queued_time_ + ratings.fixed_delay_ns;
}

void Air::answer(const Item& item, Counter when) {
  if (answers_.size() < kMaxAnswers) answers_.push_back({when, encode_item(item)});
}

void Air::heard(std::size_t bytes, const Ratings& ratings, Counter now) {
  load_ = load(now) + static_cast<double>(turn_of(bytes, ratings)) / kLoadWindow;
  load_at_ = now;
}

double Air::load(Counter now) const {
  // Close to an exponential decay, and the same on every platform.
  const double age = static_cast<double>(std::max<Nanos>(0, now - load_at_)) / kLoadWindow;
  return load_ / (1 + age * (1 + age / 2 * (1 + age / 3)));
}

void Air::transmit(Bytes frame, const Ratings& ratings, Counter now, std::vector<Bytes>& out) {
  clear_at_ = std::max(clear_at_, now) + turn_of(frame.size(), ratings);
  heard(frame.size(), ratings, now);
  out.push_back(std::move(frame));
}

void Air::pump(const Ratings& ratings, Counter now, std::vector<Bytes>& out) {
  if (now < next_timer()) return;
  std::vector<Bytes> due;
  for (Answer& answer : answers_) {
    if (answer.when <= now) due.push_back(std::move(answer.item));
  }
  std::erase_if(answers_, [&](const Answer& answer) { return answer.when <= now; });
  for (Bytes& frame : frames_of(due, ratings)) transmit(std::move(frame), ratings, now, out);

  for (; !queue_.empty() && clear_at_ - kLead <= now; queue_.pop_front()) {
    queued_bytes_ -= queue_.front().size();
    queued_time_ -= turn_of(queue_.front().size(), ratings);
    transmit(std::move(queue_.front()), ratings, now, out);
  }
  if (queue_.empty()) queued_time_ = 0;
}

Counter Air::next_timer() const {
  Counter wanted = queue_.empty() ? Counter::never() : Counter{};
  for (const Answer& answer : answers_) wanted = std::min(wanted, answer.when);
  return std::max(wanted, clear_at_ - kLead);
}

}  // namespace meshtime
