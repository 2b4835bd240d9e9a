// Asks devices themselves whether they are alive, where only another gateway says so and others deny it. No
// I/O.
#pragma once

#include "host/monitor/roll_call.h"

namespace meshtime::monitor {

/// A fall leaves its edges contested for good, and questions are rationed, so each device is asked only now
/// and then. `now` is on any clock that never stops.
class SpotChecks {
 public:
  static constexpr Nanos kLookEvery = 10 * kSecond;
  static constexpr Nanos kAnswerSettlesFor = 3 * kHealthPeriod;
  /// One call can fail on a sound way, or find the ration spent.
  static constexpr int kCallsToFail = 2;
  static constexpr std::size_t kMostAtOnce = 16;

  /// As for a `RollCall`.
  explicit SpotChecks(std::function<std::uint64_t()> nonces) : nonces_(std::move(nonces)) {}

  [[nodiscard]] bool should_look(Nanos now) const { return !call_ && now >= look_at_; }
  /// Begins a call, if any device is due one.
  void look(const MineReport& report, RosterPtr roster, DeviceId gateway, Nanos now);
  /// Goes on with it. `ask` begins errands, and returns what has come of earlier ones.
  void run(const std::function<Gathered(std::span<const Errand>)>& ask, Nanos now);
  /// Strikes out a gateway's word that neighbours hear a device which reports to it, and does not answer,
  /// and that it has just started. If no neighbour has lost it, this gateway now has.
  void set_aside_hearsay(MineReport& report, int failed_calls = kCallsToFail) const;

 private:
  struct Checked {
    DeviceId gateway = 0;  ///< That says that it reports.
    int failed_calls = 0;  ///< In a row.
    Nanos due_at = INT64_MIN;
  };

  std::function<std::uint64_t()> nonces_;
  std::map<DeviceId, Checked> contested_;
  DeviceId self_ = 0;
  RosterPtr roster_;  ///< Of the call.
  std::optional<RollCall> call_;
  Nanos look_at_ = INT64_MIN;
};

}  // namespace meshtime::monitor
