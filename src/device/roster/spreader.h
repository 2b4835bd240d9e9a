// Spreads roster updates from neighbour to neighbour, in the manner of Trickle (RFC 6206). No I/O.
#pragma once

#include <vector>

#include "common/base/allowance.h"
#include "common/base/message.h"
#include "common/base/random.h"
#include "device/roster/roster.h"

namespace meshtime {

/// Devices announce their version, ever more rarely while all agree. One that hears a lower version sends the
/// update that follows it. Updates prove themselves, so messages are not signed, and anybody may forge an
/// announcement: what that can cost is capped by `Budget`.
class Spreader {
 public:
  static constexpr Nanos kShortestInterval = 500 * kMillisecond;
  static constexpr Nanos kLongestInterval = 256 * kSecond;
  /// Announcements, and updates, are each limited to a burst and then a steady rate.
  static constexpr int kBurst = 1024;
  static constexpr Nanos kSteadyGap = 5 * kSecond;

  Spreader(RosterPtr roster, std::uint64_t seed, Counter now);

  /// The body of a `MessageKind::roster` message, untrusted. It may advance `roster()`.
  void on_message(ByteView body, Counter now);
  /// Takes a newer version that arrived some other way.
  void adopt(RosterPtr roster, Counter now);
  /// A neighbour said something that a newer roster might explain. Asks at once, and ever more rarely if the
  /// doubt goes on.
  void on_doubt(Counter now);
  /// Appends whatever is due to `out`.
  void on_timer(Counter now, std::vector<Message>& out);

  [[nodiscard]] Counter next_timer() const;
  [[nodiscard]] const RosterPtr& roster() const { return roster_; }

 private:
  void on_announcement(std::uint32_t version, Counter now);
  void on_update(ByteView bytes, Counter now);
  void start_interval(Nanos length, Counter now);
  void ask_soon(Counter now);
  void announce(Counter now, std::vector<Message>& out);
  void send_update(Counter now, std::vector<Message>& out);
  Counter soon(Counter now);

  RosterPtr roster_;
  Random random_;
  Nanos interval_ = 0;
  Counter interval_ends_;
  Counter announce_at_ = Counter::never();
  int agreeing_ = 0;  ///< Announcements of the same version heard in this interval.
  int owed_ = 0;      ///< Announcements to make even if others have made the same.
  std::uint32_t highest_heard_ = 0;
  std::vector<std::uint32_t> wanted_;  ///< Updates that neighbours lack.
  Counter send_at_ = Counter::never();
  Counter quiet_until_;  ///< Keeps updates to a small share of the air.
  Counter doubt_ignored_until_;
  Nanos doubt_gap_ = kShortestInterval;
  Allowance announcements_{kSteadyGap, kBurst};
  Allowance updates_{kSteadyGap, kBurst};
};

}  // namespace meshtime
