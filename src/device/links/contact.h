// What a device needs in order to exchange authenticated beacons with one other.
#pragma once

#include <array>
#include <optional>

#include "common/base/message.h"
#include "common/base/random.h"
#include "device/links/sent_log.h"
#include "device/links/twin_watch.h"
#include "device/mac/pace.h"
#include "device/steering/estimator.h"
#include "device/wire/beacon_reader.h"

namespace meshtime {

/// This device, as its contacts need it.
struct Speaker {
  DeviceId device = 0;
  RosterPtr roster;
  KeyPair key;
  Pace pace;
  Reference claimed;  ///< In its last beacon with bounds.
};

class Contact {
 public:
  enum class Service : std::uint8_t { none, in_sequel, in_frame };
  /// Its last turn that had no echo for this device.
  struct Unread {
    Bytes body;
    Arrival arrival;
  };

  Contact(DeviceId device, bool moves) : device_(device), moves_(moves) {}

  /// Tries the echo for this device. A beacon that is not `sound` may still be echoed: if it was forged, only
  /// that echo fails.
  Opened receive(ByteView body, const Outline& outline, Arrival arrival, const SentLog& sent,
                 const Speaker& self, Random& random, Beacon& beacon);
  /// Tries the echo in a sequel on the `unread` turn, whose outline then takes the place of the sequel's.
  Opened receive_sequel(ByteView sequel, Outline& outline, const SentLog& sent, const Speaker& self,
                        Counter now, Beacon& beacon);
  [[nodiscard]] const Unread& unread() const { return unread_; }
  /// As `receive`, for an aside, or a beacon that another has passed on. Only a device heard directly is
  /// opened that way, and the frame is never echoed.
  bool receive_untimed(ByteView body, const Outline& outline, const SentLog& sent, const Speaker& self,
                       Counter now, Beacon& beacon);
  /// The echo for the next beacon, if there is a frame to echo. `sequence` is that beacon's.
  std::optional<Echo> echo(std::uint64_t sequence, const Speaker& self, Counter now);
  /// Call for each beacon sent.
  void on_spoken(Service service, bool in_turn, std::uint64_t sequence);
  /// Agrees the key now, so that no beacon has to wait for that.
  void prepare_key(const Speaker& self);
  /// After a change of the roster, or of this device's key.
  void check_keys(const Speaker& self, bool own_key_changed);

  [[nodiscard]] DeviceId device() const { return device_; }
  /// When a beacon in its name last arrived that was not plainly an old one.
  [[nodiscard]] Counter heard() const { return heard_; }
  /// Whether a beacon of its was authenticated lately.
  [[nodiscard]] bool proven(const Pace& pace, Counter now) const;
  /// The same, but through a longer run of losses.
  [[nodiscard]] bool in_touch(const Pace& pace, Counter now) const;
  /// Whether it can read a beacon that leaves things out.
  [[nodiscard]] bool introduced(std::uint64_t sequence) const;
  /// Whether to spend bytes on introducing this device to it now. The gaps grow while it does not answer.
  [[nodiscard]] bool introduction_due() const;
  /// Whether it will go on introducing itself until it is answered.
  [[nodiscard]] bool awaits_answer() const { return awaits_answer_; }
  /// One bit for each of this device's beacons that had an echo for it. The latest is bit 0.
  [[nodiscard]] std::uint32_t served() const { return served_; }
  /// For how many turns in a row this device's frame has had no echo for it.
  [[nodiscard]] int left_out() const { return left_out_; }
  /// How many of this device's turns have passed since it echoed one.
  [[nodiscard]] std::uint32_t unanswered() const { return unanswered_; }
  /// Whether either has chosen the other. No other is served or listened for.
  [[nodiscard]] bool partner(const Pace& pace, Counter now) const {
    return chosen || (chose_us_ && in_touch(pace, now));
  }
  /// Whether it has had so many introductions that it cannot be counted on to answer one.
  [[nodiscard]] bool deaf() const;
  /// Whether it is a vehicle.
  [[nodiscard]] bool moves() const { return moves_; }
  /// Whether it is one that speaks only in its main rounds.
  [[nodiscard]] bool thinned() const { return thinned_; }
  [[nodiscard]] bool opened_within(Nanos span, Counter now) const {
    return held_ && now - opened_.arrived < span;
  }
  [[nodiscard]] bool ever_proven() const { return held_.has_value(); }
  /// Whether somebody has lately forged beacons in its name.
  [[nodiscard]] bool deceived(Counter now) const { return now < deceived_until_; }
  /// When two units were last shown to run under its key.
  [[nodiscard]] Counter ran_twice() const { return ran_twice_; }

  /// By how much its depth exceeded this device's, when that was last known. The order outlasts a group.
  std::int64_t deeper = 0;
  bool chosen = true;              ///< By this device. See `Contacts::choose_partners`.
  bool source = false;             ///< Of this vehicle, in heavy traffic. See `choose_sources`.
  Counter tried_at{-kMaxCounter};  ///< When it last became one, or was let go.

 private:
  struct Frame {
    std::uint8_t low_sequence = 0;
    std::uint64_t name = 0;
    Counter arrived;
    bool timed = true;  ///< Otherwise it came as a message, and nobody can guess when.
  };
  struct PairKey {
    PublicKey theirs{};
    std::optional<SharedKey> shared;
  };

  Opened open(ByteView body, const Outline& outline, const SentBeacon& echoed, const Speaker& self,
              Counter now, Beacon& beacon, Reference& reference);
  [[nodiscard]] bool is_news(const Reference& reference, const SentBeacon& echoed) const;
  /// Takes a beacon whose MAC holds, if it is new.
  Opened take(Opened opened, const Frame& frame, const Beacon& beacon, const Reference& reference,
              const SentLog& sent, const Speaker& self);
  void accept(const Beacon& beacon, const Reference& reference, const SentBeacon& echoed, const Speaker& self,
              Counter now);
  /// By how much an echo of a frame that arrived then should be ahead of this counter.
  [[nodiscard]] Nanos echo_offset(Nanos at) const;
  void overhear(const Frame& frame, const Pace& pace, Random& random);
  [[nodiscard]] const Frame* frame_to_echo(const Pace& pace, Counter now) const;
  /// Whether a frame that came then can still be echoed.
  [[nodiscard]] bool recent(Counter when, const Pace& pace, Counter now) const;
  /// How many beacons after the last one opened.
  [[nodiscard]] std::uint8_t ahead(std::uint8_t low_sequence) const;
  const std::optional<SharedKey>& shared_key(std::size_t index, const Speaker& self);

  DeviceId device_;
  bool moves_;
  bool thinned_ = false;
  bool presumed_ = false;  ///< `holds_` is an introduction that it has not yet answered.
  Counter heard_{-kMaxCounter};
  std::vector<PairKey> keys_;  ///< One for each of its live keys, the one that last worked first.

  std::optional<Reference> held_;  ///< Of the last beacon opened.
  std::optional<Reference> held_before_;
  int partly_read_ = 0;           ///< How many in a row were not `whole`.
  Reference::Part told_;          ///< The followed group, in its last aside with bounds.
  Frame opened_;                  ///< The last of those that came directly.
  std::optional<Frame> hearsay_;  ///< A later one, that nothing proves.
  std::optional<Frame> turn_;     ///< The last that came in its turn, and is not yet echoed in this device's.
  std::int64_t rivals_ = 0;       ///< How many others have lately claimed to be that one.
  Counter deceived_until_{-kMaxCounter};
  TwinWatch twins_;
  Counter ran_twice_{-kMaxCounter};

  std::uint64_t echoed_ = 0;  ///< The latest of this device's beacons that it echoed,
  std::uint64_t holds_ = 0;   ///< and that it opened.
  Need need_ = Need::introduction;
  bool needs_names_ = false;
  std::optional<Trend> echo_offset_;  ///< Its echoes' times, against the soonest that they could have been.
  Counter long_echoes_until_{-kMaxCounter};
  int short_failures_ = 0;
  Counter failures_until_{-kMaxCounter};  ///< Those count until then.
  bool misread_ = false;                  ///< One came after the last beacon opened.

  Unread unread_;
  std::uint32_t served_ = 0;
  int left_out_ = 0;
  std::uint32_t unanswered_ = 0;
  unsigned introductions_ = 0;  ///< Since it last answered.
  bool heard_since_served_ = false;
  bool awaits_answer_ = false;
  bool chose_us_ = false;
};

}  // namespace meshtime
