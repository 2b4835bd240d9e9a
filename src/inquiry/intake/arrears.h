// What an archive has lost and not been given again, going by its list of sources. Mending takes away the
// signs of a loss, and a journal that is gone to its end leaves no gap, so only that list still tells.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

class Arrears {
 public:
  explicit Arrears(const Archive& archive);

  /// No source has yet to be read again.
  [[nodiscard]] bool empty() const;
  /// It has lost something, and has since read again all that it had read before.
  [[nodiscard]] bool are_made_good() const { return has_lost_ && unlisted_ <= 0 && empty(); }
  /// In which the device may have logged something that the archive had, and lacks. Absent if there is none.
  [[nodiscard]] std::optional<Interval<MeshTime>> of_journal(DeviceId device) const;

  /// For a loss that may have cost the `journals` of those devices. `noted` is how far its notes go.
  static std::vector<Provenance> lines_of_loss(const std::vector<Provenance>& sources,
                                               const std::map<DeviceId, MeshTime>& noted,
                                               const RangeSet& journals);
  /// Adds to the `lines` that come of collecting another archive, so that the joint list owes just what
  /// neither has. Unless it `is_whole`, that reading makes nothing good.
  static void join(const Archive& ours, const Archive& other, bool is_whole, std::vector<Provenance>& lines);

 private:
  struct Disk {
    Provenance reading;  ///< The latest.
    bool is_owed = false;
    bool was_read_again = false;
  };
  struct Gateway {
    MeshTime had;    ///< How far it was ever read,
    MeshTime whole;  ///< how far since the last loss,
    MeshTime owed;   ///< and how far before that.
  };

  explicit Arrears(const std::vector<Provenance>& sources);
  void take(const Provenance& line);
  void take_reading(const Provenance& line, const std::string& name);

  std::map<std::string, Disk> disks_;
  std::map<std::string, Gateway> gateways_;
  std::size_t disks_owed_ = 0;
  RangeSet journals_;
  bool has_lost_ = false;
  int unlisted_ = 0;  ///< Losses for which an earlier release listed nothing as owed.
};

}  // namespace meshtime::inquiry
