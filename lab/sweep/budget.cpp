#include "lab/sweep/budget.h"

#include <algorithm>
#include <limits>

#include "lab/sim/cheap_scheme.h"
#include "lab/world/cast.h"
#include "lab/world/director.h"

namespace meshtime::lab {

Budget::Budget(const Scenario& scenario) : mine_(scenario), votes_(scenario.devices()) {
  const Cast cast(scenario);
  const RosterPtr roster = cast.roster(cheap_scheme());
  for (const DeviceId voter : roster->voters()) votes_[cast.number_of(voter)] = true;
  faulty_voters_ = roster->faulty_voters();
}

bool Budget::make_faulty(DeviceNumber device, double from_s, double to_s) {
  return book({device, from_s, to_s + static_cast<double>(kFaultAftermath) / 1e9});
}

bool Budget::make_anyone_faulty(double from_s, double to_s) {
  return book({std::nullopt, from_s, to_s + static_cast<double>(kFaultAftermath) / 1e9});
}

bool Budget::make_forgetful(DeviceNumber device) {
  return book({device, 0, std::numeric_limits<double>::infinity(), true});
}

bool Budget::bury(DeviceNumber device) {
  if (votes_[device] && faulty_voters_ == 0) return false;
  faulty_voters_ -= votes_[device] ? 1U : 0U;
  return true;
}

bool Budget::share_neighbourhood(DeviceNumber a, DeviceNumber b) const {
  if (mine_.scenario().is_vehicle(a) || mine_.scenario().is_vehicle(b)) return true;
  const std::vector<Nearby> first = mine_.neighbourhood(a);
  const std::vector<Nearby> second = mine_.neighbourhood(b);
  const auto same = [](const Nearby& x, const Nearby& y) { return x.device == y.device; };
  return std::find_first_of(first.begin(), first.end(), second.begin(), second.end(), same) != first.end();
}

bool Budget::book(const Fault& fault) {
  if (mine_.scenario().tolerated_faults == 0) return false;
  std::size_t voters = 1;
  for (const Fault& other : faults_) {
    if (other.to_s < fault.from_s || fault.to_s < other.from_s) continue;
    if (fault.forgetful && other.forgetful && other.device == fault.device) return true;
    const bool near = !other.device || !fault.device || share_neighbourhood(*other.device, *fault.device);
    if (other.forgetful == fault.forgetful && near) return false;
    voters += may_vote(other) ? 1U : 0U;
  }
  if (may_vote(fault) && voters > faulty_voters_) return false;
  faults_.push_back(fault);
  return true;
}

}  // namespace meshtime::lab
