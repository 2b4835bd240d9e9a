// What a naive device knows of one neighbour: NTP-style exchanges, and a line through the best of them.
#pragma once

#include <deque>
#include <optional>

#include "common/base/time.h"

namespace meshtime::naive {

/// What a device says of its clock in each frame.
struct Statement {
  Counter sent;
  MeshTime time;
  double rate = 0;      ///< How much faster than the counter its clock runs, slews aside.
  double variance = 0;  ///< In square nanoseconds.
  std::uint32_t root = 0;
  std::uint32_t hops = 0;
};

class Peer {
 public:
  Statement latest;
  Counter heard;  ///< When `latest` arrived, less the least delay.

  /// Completes an exchange: a frame sent from here at `sent` reached the neighbour at its `received`.
  void add_echo(Counter sent, Counter received);

  [[nodiscard]] bool ready(Counter now) const;
  /// The neighbour's clock at this device's `now`, by the best recent exchange or by the last.
  [[nodiscard]] MeshTime time_at(Counter now, bool face_value) const;
  /// The neighbour's clock's rate, against this device's counter.
  [[nodiscard]] double rate() const { return (1 + drift_) * (1 + latest.rate) - 1; }

 private:
  struct Exchange {
    Counter middle;
    Nanos offset = 0;  ///< Its counter, less this one.
    Nanos here = 0;    ///< The time between the two timestamps of this end,
    Nanos there = 0;   ///< and of the other.
  };

  [[nodiscard]] Exchange best(std::size_t from, std::size_t to) const;

  std::deque<Exchange> exchanges_;
  Exchange anchor_;
  double drift_ = 0;
};

}  // namespace meshtime::naive
