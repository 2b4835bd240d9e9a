// How the requests to one destination have been faring.
#pragma once

#include <algorithm>

#include "common/base/deadline.h"
#include "common/base/error.h"
#include "common/base/random.h"

namespace meshtime {

/// It is about loss alone. How much the air can take is the forwarder's `allowance`.
class Progress {
 public:
  enum class State : std::uint8_t {
    flowing,  ///< The last request was answered.
    resting,  ///< It was not, and nothing goes for a while.
    probing,  ///< Then one request goes at a time.
  };

  [[nodiscard]] State state(Uptime now) const {
    return now < rests_until_ ? State::resting : failures_ > 0 ? State::probing : State::flowing;
  }
  /// When another request may start. Not set if that depends on one that is out.
  [[nodiscard]] Deadline opens_at() const { return failures_ > 0 && out_ > 0 ? Deadline() : rests_until_; }
  /// In a row.
  [[nodiscard]] int failures() const { return failures_; }
  /// How long it has been asked without answering.
  [[nodiscard]] Nanos silence(Uptime now) const { return now - unanswered_since_.when().value_or(now); }
  /// About the longest of late; 0 until there has been one.
  [[nodiscard]] Nanos round_trip() const { return round_trip_; }
  /// How long to wait for an answer, where each hop there and back takes `calm` on empty air. A batch that is
  /// only slow must not be sent again, as that would slow the rest until they were sent again too.
  [[nodiscard]] Nanos patience(Nanos hops, Nanos calm) const {
    const Nanos queues = std::max(std::min(kHopsOfQueues * calm, kLongestTrip), 3 * round_trip_);
    return (kLeastPatience + 6 * hops * calm + queues) << std::min(failures_ / 2, 2);
  }
  /// How long it may well take.
  [[nodiscard]] Nanos usual(Nanos hops, Nanos calm) const {
    return (kLeastPatience / 3 + 3 * hops * calm + round_trip_ * 3 / 2) << std::min(failures_ / 2, 2);
  }

  void on_sent(Uptime now) {
    ++out_;
    unanswered_since_.no_later_than(now);
  }
  /// Follows each `on_sent`, whatever the end.
  void on_ended() { ensure(out_-- > 0, "a request ends only once"); }
  void on_answer(Uptime now) {
    failures_ = 0;
    unanswered_since_ = out_ > 0 ? now : Deadline();
  }
  void on_round_trip(Nanos took) {
    if (took > 0) round_trip_ = std::max(std::min(took, kLongestTrip), round_trip_ * 3 / 4);
  }
  void on_failure(Uptime now, Random& random) {
    rests_until_ = std::max(rests_until_, now + random.below(kSecond << std::min(++failures_, 5)));
  }
  /// Something shows that the way may be open again.
  void forgive(Uptime then) { rests_until_ = std::min(rests_until_, then); }
  void rest_until(Uptime then) { rests_until_ = then; }

 private:
  /// Longer than a gateway waits for its partner.
  static constexpr Nanos kLeastPatience = 6 * kSecond;
  /// Queues can grow this long at once, as when a blast has every device send.
  static constexpr Nanos kHopsOfQueues = 250;
  static constexpr Nanos kLongestTrip = 30 * kSecond;

  int out_ = 0;
  int failures_ = 0;
  Nanos round_trip_ = 0;
  Uptime rests_until_;
  Deadline unanswered_since_;
};

}  // namespace meshtime
