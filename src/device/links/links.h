// All of a device's exchanges of time with its neighbours: what goes in a beacon, and when it is sent.
#pragma once

#include <optional>
#include <vector>

#include "device/links/sweep.h"

namespace meshtime {

/// What a device has to say in one round.
struct Speech {
  Claim claim;  ///< Its `at` is the round's `survey_instant`. The device and boot are filled in.
  Leans leans;
  Bytes payload;                ///< At most `kMaxPayloadBytes`. Neighbours read it as `Neighbour::payload`.
  GroupId sweep_group = 0;      ///< Devices speak in order of their depth in this group, or at random for 0.
  bool member = false;          ///< Of that group's datum.
  std::optional<Trend> course;  ///< That group's time against the counter.
};

class Links {
 public:
  Links(Member self, RosterPtr roster, const KeyPair& key, Counter now, std::uint64_t seed);

  /// Takes an untrusted beacon. Returns its sender if it was new and authentic. Sets `roster_doubt` if a
  /// newer roster might explain it.
  Neighbour* receive(ByteView body, Arrival arrival, bool& roster_doubt);
  void on_sent(std::uint32_t token, Counter sent, std::size_t frame_bytes);
  void set_credentials(RosterPtr roster, const KeyPair& key);

  /// When `speak` is next due. It can change with any call.
  [[nodiscard]] Counter next_round() const { return next_round_; }
  /// The instant that this round should survey and claim. A survey is `young` until it knows its rates.
  [[nodiscard]] Nanos survey_instant(Counter now, bool young) const;
  void speak(const Speech& speech, Counter now, std::vector<Message>& out);
  /// Brings the next round forward, so that news does not wait a round at each hop.
  void hurry(Counter now);
  /// After the counter has jumped back, which leaves every timer far off.
  void restart_timers(Counter now);

  /// As of the last round, in units of `kDepthPerHop`.
  [[nodiscard]] std::int64_t depth() const { return sweep_.depth(); }
  /// The longest payload that leaves the next beacon in one frame.
  [[nodiscard]] std::size_t payload_room() const;
  [[nodiscard]] Neighbourhood& neighbourhood() { return neighbourhood_; }
  [[nodiscard]] const Neighbourhood& neighbourhood() const { return neighbourhood_; }

 private:
  Member self_;
  RosterPtr roster_;
  KeyPair key_;
  Pace pace_;
  Random random_;
  Neighbourhood neighbourhood_;
  Sweep sweep_;
  Counter last_round_;
  Counter next_round_;
};

}  // namespace meshtime
