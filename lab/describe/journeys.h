// How far each stamp's record got, and when.
#pragma once

#include <map>
#include <vector>

#include "lab/check/rows.h"
#include "lab/world/custody.h"
#include "lab/world/mine.h"

namespace meshtime::lab {

class Journeys {
 public:
  struct Step {
    Nanos at = 0;
    Custody::Kind kind = Custody::Kind::saved;
    std::uint32_t who = 0;  ///< The witness of a receipt, and otherwise the device.
  };

  /// In any order of time.
  void add(const Custody& change);
  void add(Told told) { told_.push_back(std::move(told)); }
  /// What a running device gave as the age of its oldest exposed stamp.
  void add_report(DeviceNumber device, Nanos at, Nanos exposed_for);

  // The outcome must have its stamps, events and faults, and the mine must be planned past its end.

  /// Sets what the stamps' rows say of their records, and the exposures.
  void describe(const Mine& mine, check::Outcome& outcome) const;
  /// The devices that ever saved its entry, and the gateways that archived it.
  [[nodiscard]] std::vector<DeviceNumber> keepers(const check::StampRow& stamp) const;
  /// One for each stamp that was lost.
  [[nodiscard]] std::vector<check::Loss> losses(const Mine& mine, const check::Outcome& outcome) const;

 private:
  [[nodiscard]] const std::vector<Step>& steps_of(const std::string& stamp_id) const;
  /// Sets the claims and the worries, and adds the exposures of stamps that had been clear.
  void audit(const Mine& mine, check::Outcome& outcome) const;

  std::map<std::pair<LogId, Seq>, std::vector<Step>> steps_;
  std::map<DeviceNumber, std::map<Nanos, Nanos>> reports_;  ///< By absolute time.
  std::vector<Told> told_;
};

}  // namespace meshtime::lab
