// Where to look for the stamps that a question may be about: by the catalogue, or with none everywhere.
#pragma once

#include "inquiry/notes/note_book.h"

namespace meshtime::inquiry {

/// Safe from any thread. The judge must outlive it.
class Search {
 public:
  /// With `each_undated`, undated stamps are read one by one and not merely counted.
  Search(const Judge& judge, const std::optional<Interval<MeshTime>>& during,
         const std::optional<Digest>& digest = std::nullopt, bool each_undated = false);

  /// False if none of its stamps or notes will be read.
  [[nodiscard]] bool concerns(DeviceId device) const;
  /// At least the device's notes that may bear on the answer. `distant` is for those that only date stamps
  /// outside it.
  [[nodiscard]] NoteBook notes(DeviceId device, const Dossier& dossier, NoteUse distant) const;
  [[nodiscard]] archive::Places stamps(Rows& volume, DeviceId device, const NoteBook& notes) const;
  /// How many of the device's undated stamps lie elsewhere, given how many were `seen` in those places.
  [[nodiscard]] std::uint64_t undated_beside(DeviceId device, std::uint64_t seen) const;
  /// Those places, and those of the journals' entries that an excerpt needs.
  [[nodiscard]] archive::Places for_excerpt(Rows& volume, DeviceId device, const NoteBook& notes) const;
  /// The places that the checkpoints which an excerpt needs are likely to cover.
  [[nodiscard]] archive::Places checkpoints(Rows& volume, DeviceId device) const;

 private:
  const Judge& judge_;
  const Catalogue* catalogue_;  ///< Null if all must be read.
  std::optional<Interval<MeshTime>> during_;
  bool each_undated_;
  archive::Places found_;
  std::map<DeviceId, std::uint64_t> undated_;
  mutable std::once_flag journals_found_;
  mutable archive::Places journals_;
};

}  // namespace meshtime::inquiry
