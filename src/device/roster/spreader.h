// Spreads roster updates from neighbour to neighbour, in the manner of Trickle (RFC 6206). No I/O.
#pragma once

#include <vector>

#include "common/base/message.h"
#include "common/base/random.h"
#include "device/roster/allowance.h"
#include "device/roster/histories.h"

namespace meshtime {

/// Devices announce their version, ever more rarely while all agree. One that hears a lower version sends the
/// update that follows it. Updates prove themselves, so messages are not signed, and anybody may forge an
/// announcement: what that can cost is capped by an `Allowance`. Where two branches meet, devices search
/// for the version at which they part, and pass on what follows it in the same way.
class Spreader {
 public:
  static constexpr Nanos kShortestInterval = 500 * kMillisecond;
  static constexpr Nanos kLongestInterval = 256 * kSecond;
  /// Announcements, and updates, are each limited to a burst and then a steady rate. Each new version earns
  /// one more of both, so a long run of true updates is not held to that rate.
  static constexpr int kBurst = 1024;
  static constexpr Nanos kSteadyGap = 5 * kSecond;
  static constexpr Nanos kRivalsShared = 3'600 * kSecond;

  Spreader(RosterPtr roster, std::uint64_t seed, Uptime now);

  /// The body of a `MessageKind::roster` message, untrusted. It may advance `roster()`. Returns the
  /// version of a neighbour that says that it is behind.
  std::optional<std::uint32_t> on_message(ByteView body, Uptime now);
  /// Takes signed updates, laid end to end, that may have arrived some other way.
  Problem take(ByteView updates, Uptime now);
  /// Passes rival branches on for a while, so that they reach the authority. They otherwise go one hop.
  void share_rivals(Uptime now);
  /// A neighbour said something that a newer roster might explain. Asks at once, and ever more rarely if the
  /// doubt goes on.
  void on_doubt(Uptime now);
  /// Appends whatever is due to `out`.
  void on_timer(Uptime now, std::vector<Message>& out);

  [[nodiscard]] Uptime next_timer() const;
  [[nodiscard]] const RosterPtr& roster() const { return histories_.own(); }
  [[nodiscard]] const Histories& histories() const { return histories_; }

 private:
  /// A version, and its `head_tag`.
  struct Tip {
    std::uint32_t version = 0;
    std::uint32_t tag = 0;

    friend bool operator==(const Tip&, const Tip&) = default;
  };

  std::optional<std::uint32_t> on_announcement(Reader& in, Uptime now);
  /// True if it knows which update of `roster` the holder of these tips needs next.
  bool serve(const Roster& roster, std::span<const Tip> tips, Uptime now);
  /// Asks which of some versions, in the `span` after `shared`, neighbours hold.
  void search(const Roster& roster, std::uint32_t shared, std::uint32_t span, Uptime now);
  void on_search(bool is_answer, Reader& in, Uptime now);
  void say_soon(Bytes message, Uptime now);
  [[nodiscard]] std::span<const Histories::Held> offered(Uptime now) const;
  /// Null if there is no such update.
  void want(const RosterPtr& through, Uptime now);
  void on_update(ByteView bytes, Uptime now);
  void start_interval(Nanos length, Uptime now);
  void ask_soon(Uptime now);
  void announce(Uptime now, std::vector<Message>& out);
  void send_update(Uptime now, std::vector<Message>& out);
  Uptime soon(Uptime now);

  Histories histories_;
  Random random_;
  Nanos interval_ = 0;
  Uptime interval_ends_;
  Uptime announce_at_ = Uptime::never();
  int agreeing_ = 0;  ///< Announcements of the same version heard in this interval.
  int owed_ = 0;      ///< Announcements to make even if others have made the same.
  std::uint32_t highest_heard_ = 0;
  std::vector<Tip> wanted_;  ///< Updates that neighbours lack.
  Bytes search_;             ///< A question or an answer, to send next.
  Uptime search_at_ = Uptime::never();
  Uptime send_at_ = Uptime::never();
  Uptime quiet_until_;  ///< Keeps updates to a small share of the air.
  Uptime doubt_ignored_until_;
  Nanos doubt_gap_ = kShortestInterval;
  std::uint32_t sent_through_ = 0;  ///< Each version is passed on once at no charge.
  Uptime sharing_until_;
  Allowance announcements_{kSteadyGap, kBurst};
  Allowance updates_{kSteadyGap, kBurst};
};

}  // namespace meshtime
