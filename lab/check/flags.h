// When faults were flagged, and which of them had to be.
#pragma once

#include "lab/check/index.h"

namespace meshtime::check {

struct FaultResponse {
  const FaultRow* fault = nullptr;
  /// Its statements cannot be true, and for 60 s sound devices were there to hear them.
  bool owed = false;
  /// From when it could first be seen until a sound device first accused it, if one did before its grace ran
  /// out.
  std::optional<Nanos> delay;
};

/// One for each fault of the run.
std::vector<FaultResponse> responses_to_faults(const Index& index);

/// The accusations that stand at `true_ns`, asked for in rising order.
class StandingFlags {
 public:
  explicit StandingFlags(const Outcome& outcome);

  /// Each accused device, with the number of its accusers.
  const std::map<Device, std::size_t>& at(Nanos true_ns);

 private:
  struct Change {
    Nanos true_ns = 0;
    std::pair<Device, Device> accuser_and_accused;
    bool raised = false;
  };

  std::vector<Change> changes_;
  std::size_t next_ = 0;
  std::map<std::pair<Device, Device>, bool> raised_;
  std::map<Device, std::size_t> accused_;
};

}  // namespace meshtime::check
