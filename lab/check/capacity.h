// The load up to which stamps must get beyond a fall in time.
#pragma once

#include <map>

#include "lab/check/index.h"

namespace meshtime::check {

/// How many devices within five hops of each other may stamp in each second, on this radio.
double stated_capacity(const Setup& setup);

/// The index must outlive it.
class Load {
 public:
  explicit Load(const Index& index);

  /// Whether air that carried just the stated capacity would never have been over 30 s behind in [from, to],
  /// around the device. For a vehicle, that is asked of the whole mine. It is always so if the scenario says
  /// that.
  bool within_capacity(Device device, Nanos from, Nanos to);

 private:
  [[nodiscard]] std::size_t second_of(Nanos true_ns) const;
  [[nodiscard]] std::vector<double> backlog_around(Device fixed) const;
  const std::vector<double>& backlog_for(Device device);

  const Index* index_;
  std::vector<std::vector<std::size_t>> busy_seconds_;  ///< By fixed device, with the vehicles beside it.
  std::map<std::optional<Device>, std::vector<double>> backlogs_;  ///< In seconds, for each second.
};

}  // namespace meshtime::check
