// Keeps a trial's faults within what the bounds may assume.
#pragma once

#include <vector>

#include "lab/world/mine.h"

namespace meshtime::lab {

/// In each neighbourhood, one faulty device at a time, and one forgetful device (a wrong calendar, or a lost
/// or old disk) in the whole trial. Among the voters, no more of both together than the roster allows for.
class Budget {
 public:
  explicit Budget(const Scenario& scenario);

  /// Each books the fault and says true, if it fits. Times are in seconds.
  bool make_faulty(DeviceNumber device, double from_s, double to_s);
  /// The same for one device that is not known until the event chooses it.
  bool make_anyone_faulty(double from_s, double to_s);
  bool make_forgetful(DeviceNumber device);
  /// A device that is gone misleads nobody, so only its vote counts. Call it before booking any other fault.
  bool bury(DeviceNumber device);

 private:
  struct Fault {
    std::optional<DeviceNumber> device;  ///< Absent if it may be any.
    double from_s = 0;
    double to_s = 0;  ///< With the aftermath.
    bool forgetful = false;
  };

  bool book(const Fault& fault);
  [[nodiscard]] bool share_neighbourhood(DeviceNumber a, DeviceNumber b) const;
  [[nodiscard]] bool may_vote(const Fault& fault) const { return !fault.device || votes_[*fault.device]; }

  Mine mine_;
  std::vector<bool> votes_;
  std::size_t faulty_voters_ = 0;
  std::vector<Fault> faults_;
};

}  // namespace meshtime::lab
