// When devices are asked the time, and when they are asked for stamps.
#pragma once

#include <cstdint>
#include <queue>
#include <span>
#include <vector>

#include "common/base/random.h"
#include "common/crypto/crypto.h"
#include "lab/world/scenario.h"

namespace meshtime::lab {

/// Random instants, and 1 ms after each event starts or ends. It does not stop at the scenario's duration.
class RoundSchedule {
 public:
  explicit RoundSchedule(const Scenario& scenario);

  [[nodiscard]] Nanos next() const;
  void pop();
  /// Goes by these events from `now` on.
  void follow(std::span<const Event> events, Nanos now);

 private:
  Random random_;
  double mean_gap_;
  Nanos next_random_ = 0;
  std::vector<Nanos> after_events_;  ///< Latest first.
};

struct StampOrder {
  Nanos at = 0;
  DeviceNumber device = 0;
  bool burst = false;
  std::uint64_t ticket = 0;  ///< Counts from 1.
  bool urgent = false;

  /// The digest of the event to stamp, different for each ticket.
  [[nodiscard]] Digest digest() const;
  /// What the stamp carries instead, if it is an alarm.
  [[nodiscard]] std::optional<Bytes> reading() const;
};

/// The load and the bursts, in order of time. It does not stop at the scenario's duration.
class StampSchedule {
 public:
  explicit StampSchedule(const Scenario& scenario);

  /// Adds a `burst` event's stamps, before any order from its start on is popped.
  void add_burst(const Event& event, std::span<const DeviceNumber> devices);
  /// The next order's instant, or `kForever`.
  [[nodiscard]] Nanos next() const;
  StampOrder pop();

 private:
  struct Blast {
    Nanos at = 0;
    DeviceNumber device = 0;
    bool urgent = false;

    friend auto operator<=>(const Blast&, const Blast&) = default;
  };
  void draw_gap();

  Random random_;
  Random burst_random_;
  double per_s_;
  Nanos next_load_ = 0;
  std::uint64_t tickets_ = 0;
  std::vector<DeviceNumber> busiest_first_;
  std::vector<double> weight_up_to_;
  std::priority_queue<Blast, std::vector<Blast>, std::greater<>> blasts_;
};

}  // namespace meshtime::lab
