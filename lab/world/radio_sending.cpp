// The part of a radio that sends: its queue, timed frames and answers.
#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/wide.h"
#include "lab/world/chance.h"
#include "lab/world/radio.h"

namespace meshtime::lab {
namespace {

constexpr Nanos kLongestBackOff = kMillisecond;
constexpr double kOtherTrafficNanos = 2e6;

template <class Waiting>
void insert_in_order(std::vector<Waiting>& list, Waiting item) {
  const auto place = std::ranges::upper_bound(list, item.at, {}, &Waiting::at);
  list.insert(place, std::move(item));
}

template <class T>
T take_first(std::vector<T>& list) {
  T first = std::move(list.front());
  list.erase(list.begin());
  return first;
}

}  // namespace

Nanos Radio::air_time(const AirFrame& frame) const {
  return divide_up(Wide{frame.air_bytes() + settings_.overhead_bytes} * 8 * kSecond, settings_.bit_rate);
}

bool Radio::drop(const AirFrame& frame, Drop why, Nanos now) {
  if (counting(now)) ++counts_[why];
  if (frame.stamp_token != 0 && frame.departure != Departure::queued) reports_.push_back({frame.stamp_token});
  return false;
}

bool Radio::enqueue(AirFrame frame, Nanos now, const Question* question) {
  const bool answer = frame.departure == Departure::answer;
  const bool answerable = question != nullptr && question->transmission.departure != Departure::answer;
  if (answer && answerable) frame.channel = question->transmission.channel;
  if (frame.air_bytes() > settings_.max_frame_bytes || frame.channel >= settings_.channels ||
      (answer && !answerable) || (frame.departure == Departure::timed && !settings_.mac_timestamps)) {
    return drop(frame, Drop::impossible, now);
  }
  bool accepted = false;
  if (answer) {
    accepted = accept_answer(std::move(frame), now, *question);
  } else if (frame.departure == Departure::timed) {
    accepted = accept_timed(std::move(frame), now);
  } else {
    accepted = accept_queued(std::move(frame), now);
  }
  plan();
  return accepted;
}

bool Radio::accept_queued(AirFrame frame, Nanos now) {
  if (held_.size() + queue_.size() >= kQueueFrames) return drop(frame, Drop::queue_full, now);
  const Nanos ready = frame.not_before == Counter{} ? now : tuner_.instant_of(frame.not_before, now);
  if (ready > now || (!held_.empty() && held_.front().at <= now)) {
    insert_in_order(held_, {std::move(frame), ready});
  } else {
    join_queue(std::move(frame), now);
  }
  return true;
}

bool Radio::accept_timed(AirFrame frame, Nanos now) {
  const Nanos notice = kTimedNotice + settings_.detect_ns + settings_.switch_ns;
  if (frame.at < tuner_.reading(now) + notice) return drop(frame, Drop::too_soon, now);
  if (frame.at < frame.not_before) return drop(frame, Drop::work_not_done, now);
  if (timed_.size() >= kQueueFrames) return drop(frame, Drop::queue_full, now);
  const Nanos start = tuner_.instant_of(frame.at, now);
  insert_in_order(timed_, {std::move(frame), start});
  tuned_from_ = now;
  return true;
}

bool Radio::accept_answer(AirFrame frame, Nanos now, const Question& question) {
  const Nanos start = std::max(question.arrived + settings_.switch_ns + kAnswerGap, question.earliest);
  const Nanos made = std::max(start, now);
  if (frame.not_before != Counter{} && tuner_.instant_of(frame.not_before, now) > made)
    return drop(frame, Drop::work_not_done, now);
  const Nanos end = start + air_time(frame);
  const bool sending = std::ranges::any_of(air_, [&](const OnAir& other) {
    return other.source == Source::own && other.start < end &&
           other.to - settings_.switch_ns > question.arrived;
  });
  if (sending || leaving_) return drop(frame, Drop::radio_busy, now);
  if (frame.stamp_token != 0 && !settings_.mac_timestamps)
    reports_.push_back({frame.stamp_token, std::min(start, now), frame.bytes.size()});
  catch_frames(now);
  commit(std::move(frame), start, now);
  rest(now);
  return true;
}

void Radio::join_queue(AirFrame frame, Nanos now) {
  // Reported at once, so that the device learns nothing of the wait.
  if (frame.stamp_token != 0 && !settings_.mac_timestamps)
    reports_.push_back({frame.stamp_token, now, frame.bytes.size()});
  queue_.push_back(std::move(frame));
  if (queue_.size() > 1) return;
  catch_frames(now);
  ready_head(now, now < sending_until_);
}

void Radio::ready_head(Nanos now, bool waited) {
  const std::uint8_t channel = queue_.front().channel;
  head_due_ = tuner_.free_for(channel, now);
  if (channel != tuner_.channel() && !timed_.empty() && timed_.front().tuned)
    head_due_ = std::max(head_due_, timed_.front().at);
  head_tuned_ = head_due_ == now;
  if (!head_tuned_) return;
  const Nanos ready = std::max({now, hold(channel, now), sending_until_ + settings_.switch_ns});
  head_due_ = ready + settings_.detect_ns + (waited ? random_.below(kLongestBackOff) : 0);
  const double load = background_load(ready);
  if (random_.unit() < load) head_due_ += exponential(random_, kOtherTrafficNanos / (1 - load));
}

void Radio::attempt_head(Nanos now) {
  const Counter not_after = queue_.front().not_after;
  const Nanos expires = not_after == Counter::never() ? kForever : tuner_.instant_of(not_after, now);
  if (now >= expires) {
    drop(take_first(queue_), Drop::air_busy, now);
    return next_head(now);
  }
  const std::uint8_t channel = queue_.front().channel;
  const Nanos sensing_from = now - settings_.detect_ns;
  // A timed frame or an answer may have taken the radio away.
  if (!head_tuned_ || channel != tuner_.channel() || tuner_.ready_at() > sensing_from)
    return ready_head(now, true);
  const Nanos start = now + settings_.switch_ns;
  const Nanos end = start + air_time(queue_.front());
  std::optional<Nanos> busy = busy_until(channel, now, end);
  if (!busy && leaving_) busy = now + 1;
  if (!timed_.empty() && timed_.front().at < end + 2 * settings_.switch_ns + settings_.detect_ns)
    busy = std::max(busy.value_or(0), timed_.front().at);
  if (const Happening* jammed = busy ? nullptr : jam(channel, now)) {
    const double loss = jammed->loss.value_or(1);
    if (random_.unit() < loss) busy = loss >= 1 ? jammed->to : now + 1;
  }
  if (busy) {
    head_due_ = std::min(*busy + settings_.detect_ns + random_.below(kLongestBackOff), expires);
    return;
  }
  commit(take_first(queue_), start, now);
  next_head(now);
}

void Radio::next_head(Nanos now) {
  head_due_ = kForever;
  if (!queue_.empty()) ready_head(now, true);
  rest(now);
}

Nanos Radio::timed_due() const {
  if (timed_.empty()) return kForever;
  const Nanos sensed = timed_.front().at - settings_.switch_ns;
  if (timed_.front().tuned) return std::max(tuned_from_, sensed);
  const Nanos wanted = sensed - settings_.detect_ns - tuner_.lead();
  return std::max(tuned_from_, std::min(sensed, std::max(wanted, sending_until_)));
}

void Radio::attempt_timed(Nanos now) {
  Waiting& next = timed_.front();
  const std::uint8_t channel = next.frame.channel;
  const Nanos sensed = next.at - settings_.switch_ns;
  std::optional<Drop> why;
  if (now > sensed) {
    why = Drop::too_soon;  // A coarse or faulty counter got there before the radio could sense the air.
  } else if (leaving_ || sending_until_ + settings_.switch_ns > sensed - settings_.detect_ns) {
    why = Drop::radio_busy;
  } else {
    hold(channel, now);
    next.tuned = true;
    if (now < sensed) return;
    const Happening* jammed = jam(channel, now);
    if (busy_until(channel, now, next.at + air_time(next.frame)) ||
        (jammed != nullptr && random_.unit() < jammed->loss.value_or(1))) {
      why = Drop::air_busy;
    } else if (random_.unit() < background_load(now)) {
      why = Drop::other_traffic;
    }
  }
  Waiting taken = take_first(timed_);
  tuned_from_ = now;
  if (why) {
    drop(taken.frame, *why, now);
  } else {
    commit(std::move(taken.frame), taken.at, now);
  }
  rest(now);
}

void Radio::retime(Nanos now) {
  if (timed_.empty()) return;
  if (timed_due() >= now) tuned_from_ = now;
  for (Waiting& timed : timed_) {
    if (timed.at > now) timed.at = tuner_.instant_of(timed.frame.at, now);
  }
  plan();
}

Transmission Radio::transmit(const AirFrame& frame, Nanos start) const {
  Transmission transmission{.sender = device_,
                            .channel = frame.channel,
                            .departure = frame.departure,
                            .start = start,
                            .end = start + air_time(frame),
                            .loss = settings_.loss};
  for (const Happening& event : events_) {
    if (event.action != Action::link || !event.active(start)) continue;
    transmission.loss = event.loss.value_or(transmission.loss);
    transmission.extra_delay += std::llround(event.extra_delay_us * 1e3);
    transmission.duplicate = std::max(transmission.duplicate, event.duplicate);
    transmission.reorder = std::max(transmission.reorder, event.reorder);
  }
  return transmission;
}

void Radio::commit(AirFrame frame, Nanos start, Nanos now) {
  Transmission sent = transmit(frame, start);
  sent.drowned = frame.departure == Departure::answer && random_.unit() < background_load(start);
  if (start >= now) {
    hold(frame.channel, now);
    tuner_.send(start, sent.end);
  } else {
    sent.extra_delay += now - start;
    tuner_.charge(start, sent.end);
  }
  sending_until_ = std::max({sending_until_, sent.end, start + 1});
  occupy({.from = start - settings_.switch_ns,
          .to = sent.end + settings_.switch_ns,
          .start = start,
          .sender = device_});
  leaving_ = {sent, std::move(frame)};
  leaves_at_ = std::max(start, now);
}

void Radio::rest(Nanos now) {
  const bool head_waits = !queue_.empty() && head_tuned_;
  if (!head_waits && (timed_.empty() || !timed_.front().tuned)) tuner_.release(now);
}

void Radio::plan() {
  next_attempt_ =
      std::min({kForever, leaves_at_, timed_due(), head_due_, held_.empty() ? kForever : held_.front().at});
}

Nanos Radio::next_start() const {
  const Nanos queued = std::min(head_due_, held_.empty() ? kForever : held_.front().at);
  const Nanos timed = timed_.empty() ? kForever : std::max(timed_.front().at, tuned_from_);
  return std::min(queued + settings_.switch_ns, timed);
}

void Radio::prepare(Nanos now) {
  if (timed_due() == now) return attempt_timed(now);
  if (head_due_ == now) return attempt_head(now);
  join_queue(take_first(held_).frame, now);
}

std::optional<Sending> Radio::attempt() {
  const Nanos now = next_attempt_;
  if (now == kForever) return std::nullopt;
  catch_frames(now);
  if (leaves_at_ != now) prepare(now);
  std::optional<Sending> left;
  if (leaves_at_ == now) left.swap(leaving_);
  if (left) {
    leaves_at_ = kForever;
    const AirFrame& frame = left->frame;
    if (frame.stamp_token != 0 && settings_.mac_timestamps)
      reports_.push_back({frame.stamp_token, left->transmission.start, frame.bytes.size()});
    if (counting(now)) ++counts_.sent(frame.kind, frame.departure);
  }
  plan();
  return left;
}

}  // namespace meshtime::lab
