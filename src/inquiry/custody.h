// Holds an archive against its seals, and an excerpt against the root that it was cut from.
#pragma once

#include "inquiry/seal.h"

namespace meshtime::inquiry {

/// Safe from any thread. The archive must outlive it.
class Custody {
 public:
  explicit Custody(const Archive& archive) : archive_(archive), seals_(seals_of(archive)) {}

  /// The roster, the sources and the countersignatures.
  void check_whole(const Report& report) const;
  void check_device(DeviceId device, const Report& report) const;
  /// Those that any manifest names.
  [[nodiscard]] std::set<DeviceId> devices() const;

 private:
  void check_proof(const Cut& cut, DeviceId device, const Report& report) const;

  const Archive& archive_;
  std::vector<Seal> seals_;
};

}  // namespace meshtime::inquiry
