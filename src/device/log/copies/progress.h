// How the requests to one destination have been faring.
#pragma once

#include <algorithm>

#include "device/log/exchange/replicator.h"

namespace meshtime {

/// After a failure nothing goes for a while, and then requests take turns.
class Progress {
 public:
  /// When another request may start.
  [[nodiscard]] Uptime opens_at() const {
    return std::max(rests_until_, failures_ > 0 && out_ > 0 ? next_turn_ : Uptime{});
  }
  [[nodiscard]] bool flows(Uptime now) const { return failures_ == 0 && now >= rests_until_; }
  /// The way has then been idle for as long as its last batch took.
  [[nodiscard]] Uptime idle_until() const { return answered_at_ + std::min(round_trip_, kLongestIdle); }
  [[nodiscard]] Uptime answered_at() const { return answered_at_; }
  /// In a row.
  [[nodiscard]] int failures() const { return failures_; }
  /// How long it has been asked without answering.
  [[nodiscard]] Nanos silence(Uptime now) const { return now - unanswered_since_.when().value_or(now); }
  /// About the longest of late; 0 until there has been one.
  [[nodiscard]] Nanos round_trip() const { return round_trip_; }
  /// About how long a batch would now take, at least.
  [[nodiscard]] Nanos takes(Uptime now) const { return std::max(round_trip_, silence(now)); }

  /// Whether that leaves most of a stamp's minute.
  [[nodiscard]] bool is_prompt(Uptime now) const { return takes(now) <= kClearWithin / 4; }

  /// How long to wait for the answer to a batch, where each hop there and back takes `calm` on empty air.
  [[nodiscard]] Nanos patience(Nanos hops, Nanos calm) const {
    const Nanos queues = std::max(std::min(kHopsOfQueues * calm, kLongestTrip), 3 * round_trip_);
    return ((kLeastPatience + 6 * hops * calm) << doublings()) + queues;
  }
  /// Sets the job's waits, unless it has its own.
  void begin(Replicator::Job& job, Nanos hops, Nanos calm, Uptime now) {
    ++out_;
    unanswered_since_.no_later_than(now);
    if (job.patience > 0) return;
    // A request with no entries overtakes the queues.
    job.patience = job.owed.empty() ? std::min(patience(hops, calm), kLongestTrip / 2 + 6 * hops * calm)
                                    : patience(hops, calm);
    job.usual = ((kLeastPatience / 3 + 3 * hops * calm) << doublings()) +
                (round_trip_ > 0 ? round_trip_ * 3 / 2 : std::min(kHopsOfQueues * calm, kLongestTrip) / 6);
    next_turn_ = now + std::min(job.usual, kLongestTurn);
  }
  /// Follows each `begin`, whatever the end.
  void on_ended() { out_ -= out_ > 0 ? 1 : 0; }
  void on_answer(Uptime now) {
    failures_ = 0;
    answered_at_ = now;
    unanswered_since_ = out_ > 0 ? now : Deadline();
  }
  void on_round_trip(Nanos took) {
    if (took > 0) round_trip_ = std::max(std::min(took, kLongestTrip), round_trip_ * 2 / 3);
  }
  void on_failure(Uptime now, Random& random) {
    rests_until_ = std::max(rests_until_, now + random.below(kSecond << std::min(++failures_, 5)));
  }
  /// Something shows that the way may be open again.
  void forgive(Uptime then) { rests_until_ = std::min(rests_until_, then); }
  void rest_until(Uptime then) { rests_until_ = then; }

 private:
  [[nodiscard]] int doublings() const { return std::min(failures_ / 2, 2); }

  /// Longer than a gateway waits for its partner.
  static constexpr Nanos kLeastPatience = 6 * kSecond;
  /// Queues can grow this long at once, as when a blast has every device send.
  static constexpr Nanos kHopsOfQueues = 500;
  static constexpr Nanos kLongestTrip = 70 * kSecond;
  static constexpr Nanos kLongestIdle = 40 * kSecond;
  static constexpr Nanos kLongestTurn = kClearWithin / 4;

  int out_ = 0;
  int failures_ = 0;
  Nanos round_trip_ = 0;
  Uptime answered_at_;
  Uptime next_turn_;
  Uptime rests_until_;
  Deadline unanswered_since_;
};

}  // namespace meshtime
