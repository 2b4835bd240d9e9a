// Works out what an archive is still owed once one command has read all its sources. Any of them may hold
// what another lacks, so none is judged before the last is in.
#pragma once

#include <mutex>

#include "inquiry/intake/arrears.h"

namespace meshtime::inquiry {

class Settlement {
 public:
  /// Before the archive is mended, which does away with the lists of its damaged segments. It must outlive
  /// this.
  explicit Settlement(const Archive& ours);

  /// `reading` is the line that stands for it. One at a time.
  void note_archive(const Archive& other, const Provenance& reading);
  /// Once the disk has been read, and before it frees any more. Safe from any thread.
  void note_disk(Rows& disk, std::optional<DeviceId> owner, const Provenance& reading);
  /// The `lines` that the sources gave, with those that say what is owed.
  [[nodiscard]] std::vector<Provenance> complete(const std::vector<Provenance>& lines) const;

 private:
  struct Harm {
    RangeSet journals;                      ///< Whose it may have cost. Empty if there is no damage.
    std::optional<archive::Places> places;  ///< Of every entry in the damaged files, if their lists tell.
    archive::Places unretired;  ///< Those of journals that it had not shelved. They may repeat retired ones.
    std::ptrdiff_t segments = 0;
  };
  struct Other {
    std::string taken;
    Harm harm;
    std::optional<Arrears> arrears;  ///< If it was read in full.
  };

  struct Disk {
    std::optional<DeviceId> owner;
    archive::Places own;     ///< What it has of its owner's journals,
    archive::Places erased;  ///< and what its index calls erased or lost of anybody's.
  };

  static Harm harm_to(const archive::Snapshot& files);
  [[nodiscard]] bool is_made_good(const Harm& harm) const;
  [[nodiscard]] std::set<Provenance> short_readings(const archive::Places& given) const;

  const Archive& ours_;
  Harm harm_;
  std::ptrdiff_t mendings_ = 0;          ///< That its list will tell of, if that harm is all.
  std::optional<Arrears> unharmed_;      ///< What it would be owed but for that harm.
  std::map<std::string, Other> others_;  ///< By name.
  std::mutex mutex_;
  std::map<Provenance, Disk> disks_;  ///< By the line that would tell of its erasure.
};

}  // namespace meshtime::inquiry
