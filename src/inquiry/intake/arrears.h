// What an archive has lost and not been given again, going by its list of sources. Mending takes away the
// signs of a loss, and a journal that is gone to its end leaves no gap, so only that list still tells.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// What a gateway tells a mirror of the past that its archive lacks.
struct Shortfall {
  MeshTime begun;     ///< By its host's date. A later one than before is another archive's.
  MeshTime owed;      ///< Up to then, it may have lost something
  RangeSet journals;  ///< of these devices' journals.

  friend bool operator==(const Shortfall&, const Shortfall&) = default;
};

class Arrears {
 public:
  explicit Arrears(const Archive& archive);
  explicit Arrears(const std::vector<Provenance>& sources);

  /// No source has yet to be read again.
  [[nodiscard]] bool empty() const;
  /// It has lost something, and has since read again all that it had read before.
  [[nodiscard]] bool are_made_good() const { return has_lost_ && !has_unlisted_loss_ && empty(); }
  /// In which the device may have logged something that the archive had, and lacks. Absent if there is none.
  [[nodiscard]] std::optional<Interval<MeshTime>> of_journal(DeviceId device) const;

  /// Of a gateway's own archive.
  [[nodiscard]] Shortfall shortfall_of(DeviceId gateway) const;
  /// For a mirror that had `reached` that time of a gateway, and may have been `passed_over` what that lost.
  static std::vector<Provenance> lines_of_shortfall(const std::vector<Provenance>& sources, DeviceId gateway,
                                                    const Shortfall& told, MeshTime reached,
                                                    bool passed_over);
  /// For a loss that may have cost the `journals` of those devices. `noted` is how far its notes go.
  static std::vector<Provenance> lines_of_loss(const std::vector<Provenance>& sources,
                                               const std::map<DeviceId, MeshTime>& noted,
                                               const RangeSet& journals);
  /// Goes before a reading of a disk that no longer has some journal entries, which the archive lacks too.
  static Provenance line_of_erasure(const Provenance& reading);
  /// Lines to follow a `joint` list, so that it owes just what none of the `parts` has.
  static std::vector<Provenance> lines_of_joining(const std::vector<Provenance>& joint,
                                                  const std::vector<Arrears>& parts);

 private:
  struct Disk {
    std::vector<Provenance> readings;  ///< The latest that stands for all before it, and those since.
    std::size_t owed = 0;              ///< How many of the first of those.
    bool has_given_all = false;        ///< The first is such a one.
    bool was_read_again = false;
  };
  struct Gateway {
    MeshTime had;                              ///< How far it was ever read,
    MeshTime whole;                            ///< how far since the last loss,
    MeshTime owed;                             ///< and how far before that.
    bool is_feeding = false;                   ///< It has added since the list last said how far it had got.
    bool is_guessed = false;                   ///< `owed` is only the date of a mending.
    std::optional<std::string> first_start;    ///< The date of its earliest line of kind `gateway`.
    std::optional<Shortfall> told;             ///< As a mirror last heard it,
    MeshTime first_begun = MeshTime::never();  ///< and the earliest archive that it has heard of.

    /// Reading it again brings back nothing from before this.
    [[nodiscard]] MeshTime keeps_from() const;
    /// It has been read from its beginning up to that time, or `goes_on` from where it was.
    void take_note(MeshTime time, bool goes_on);
  };

  void take(const Provenance& line);
  void take_unlisted_loss(const Provenance& mending);
  [[nodiscard]] std::vector<Provenance> lines_of_debt(const RangeSet& journals) const;
  void take_reading(const Provenance& line, const std::string& name);

  std::map<std::string, Disk> disks_;
  std::map<std::string, Gateway> gateways_;
  std::size_t disks_owed_ = 0;
  std::set<Provenance> erasures_;
  std::set<Digest> void_notes_;  ///< The file `reached`, as it was at each loss.
  RangeSet journals_;
  bool has_lost_ = false;
  bool has_unlisted_loss_ = false;  ///< An earlier release listed nothing as owed for it.
};

}  // namespace meshtime::inquiry
