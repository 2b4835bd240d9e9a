// Holds an archive against its seals, and an excerpt against the root that it was cut from.
#pragma once

#include "inquiry/catalogue/catalogue.h"
#include "inquiry/custody/seal.h"
#include "inquiry/intake/readings.h"
#include "inquiry/intake/remains.h"
#include "inquiry/judge/tails.h"

namespace meshtime::inquiry {

/// Ends a finding about a seal, which shows no loss from the logs.
inline constexpr std::string_view kItemsAreDamaged = "its list of items is damaged";

/// Safe from any thread. The archive must outlive it.
class Custody {
 public:
  Custody(const Archive& archive, const Catalogue* catalogue) : archive_(archive), catalogue_(catalogue) {}

  /// The roster, the sources and the countersignatures.
  void check_whole(const Report& report) const;
  /// Returns the roots of the seals that it does not bear out, which no later seal may extend.
  std::set<std::string> check_device(DeviceId device,
                                     const Report& report) const;  // NOLINT(modernize-use-nodiscard)
  /// Whether it has all that those seals add, which is sought from the end of each log backward.
  [[nodiscard]] bool bears_out(DeviceId device, const std::set<std::string>& roots) const;
  /// Whether the archive holds the entry with this digest, or an excerpt proves that its root does.
  [[nodiscard]] bool covers(const StampId& id, const Digest& item) const;
  /// What was read from the device's own disk. Nobody signs that, so while the sources are as they were
  /// sealed, only what the seal covers counts.
  [[nodiscard]] std::vector<LogSpan> own_disk(Rows& volume, DeviceId device) const;
  /// See `is_of_a_running_mine`. An excerpt is not.
  [[nodiscard]] bool is_growing() const { return growing_; }
  /// Those that any manifest names.
  [[nodiscard]] std::set<DeviceId> devices() const;

 private:
  /// They are read when first wanted, and kept without their accounts.
  const std::vector<Seal>& seals() const;
  [[nodiscard]] bool may_be_retired(const Summary& item) const;
  void report_unwitnessing(DeviceId device, const ItemLog& sealed, const std::vector<Summary>& gone,
                           const Report& report) const;
  void check_proof(const Cut& cut, DeviceId device, const Report& report) const;

  const Archive& archive_;
  const Catalogue* catalogue_;  ///< May be null.
  bool growing_ = !archive_.excerpt() && is_of_a_running_mine(archive_.sources());
  mutable std::once_flag read_;
  mutable std::vector<Seal> seals_;
  mutable std::vector<Finding> retired_;
  mutable std::optional<RetiredUndated> retired_undated_;
  mutable std::vector<std::size_t> current_;  ///< The seals that have all of the archive's sources.
};

}  // namespace meshtime::inquiry
