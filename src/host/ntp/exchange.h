// What one NTP exchange proves to a client, and what a server may honestly say in it. No I/O.
#pragma once

#include <string_view>

#include "host/ntp/packet.h"

namespace meshtime::ntp {

/// Bounds on true time at the moment when a reply arrived, or why the reply proves nothing.
struct Sample {
  Interval<TrueTime> time;
  std::string_view problem;  ///< Empty if `time` holds.
};

/// Judges one server's replies.
class ReplyJudge {
 public:
  /// `error` is added to what the server states.
  explicit ReplyJudge(Nanos error) : error_(error) {}

  /// `exchange` is from no later than the request left to the moment in question, which is no earlier than
  /// the reply came. Nothing is assumed of the path. `near_posix_ns` is any date within decades of the
  /// present.
  Sample judge(const Packet& reply, Interval<Counter> exchange, Nanos near_posix_ns);

 private:
  bool may_be_smearing(const Packet& reply, Interval<Counter> exchange, Nanos near_posix_ns);
  /// True once a leap second that the list lacks has passed, after which UTC cannot be converted.
  bool past_unknown_leap(Leap warning, Nanos posix_ns, const Sample& sample, Counter at);

  Nanos error_;
  std::optional<Nanos> unknown_leap_;  ///< The POSIX time for which one is announced.
  Sample last_;                        ///< The last that was good, and its moment.
  Counter last_at_;
  std::uint32_t reference_id_ = 0;
  Counter reference_since_;
  bool reference_crept_ = false;  ///< It last changed by as little as a smear does.
};

/// The gap between requests from this reply on, as RFC 5905 section 7.4 demands: longer after each kiss code
/// RATE, and absent after DENY or RSTR, which end the requests for good.
std::optional<Nanos> poll_after(const Packet& reply, Nanos poll);

/// The reply to `request`, from the bounds on true time as it arrived and as the reply is about to leave.
/// Says "unsynchronized" if either is absent or too wide. Nothing, if it is not a client's request.
std::optional<Packet> reply_to(const Packet& request, const std::optional<Interval<TrueTime>>& at_arrival,
                               const std::optional<Interval<TrueTime>>& at_departure);

}  // namespace meshtime::ntp
