// How the alarms of one log are faring at each gateway.
#pragma once

#include "device/log/copies/archives.h"

namespace meshtime {

/// Alarms wait for no failure, and rest after none: once a turn has passed they go again, by the next way.
/// The gateways in reach take turns. One that a call has found, or whose archive has failed, is tried beside
/// them, so that a false one delays nothing.
class AlarmTurns {
 public:
  enum class Way : std::uint8_t { in_turn, by_lifeline, only_to_show };
  struct Turn {
    const net::Route* route = nullptr;
    Way way = Way::in_turn;
    RangeSet places;
  };

  /// Ends the turns that are over. Returns when the next is.
  Deadline review(const LogState& state, Uptime now);
  /// All but these may go again at once.
  void wait_only_for(const RangeSet& places);
  /// Every gateway in reach that can archive them has.
  void on_all_taken();
  /// Absent if none of the places can go now.
  [[nodiscard]] std::optional<Turn> next(const LogState& state, const RangeSet& places,
                                         const Archives& archives) const;
  void on_sent(const Turn& turn, Uptime again_at);
  /// That gateway has had these, though it can archive none.
  void on_shown(DeviceId gateway, const RangeSet& places);

  /// How many turns the gateway has let pass.
  [[nodiscard]] unsigned missed_by(DeviceId gateway) const { return at(gateway).missed; }
  /// Whether the gateways that are known will not do, so that another should be sought.
  [[nodiscard]] bool have_failed(const Archives& archives) const;

 private:
  struct Gateway {
    Way way = Way::in_turn;
    RangeSet sent;  ///< In its present turn.
    Deadline again_at;
    unsigned missed = 0;
    Uptime missed_at;
    RangeSet shown;
    std::uint16_t edition = 0;  ///< Its own at that time. On a full disk, a restart loses what was shown.
  };

  [[nodiscard]] const Gateway& at(DeviceId gateway) const;

  std::map<DeviceId, Gateway> gateways_;
};

}  // namespace meshtime
