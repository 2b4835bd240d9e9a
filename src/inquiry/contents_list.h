// All that a volume has ever held, in files that outlive damage to it. See docs/formats-archive.md.
#pragma once

#include "inquiry/contents.h"

namespace meshtime::inquiry {

struct ContentsList {
  Contents contents;
  bool complete = false;  ///< Otherwise it is missing or damaged, or a write may have added more.
  std::string volume;     ///< The size and date of the volume's file when the list was written.

  static ContentsList read(const std::filesystem::path& file);
  /// It is not synced, and a failure only leaves the list incomplete.
  void write(const std::filesystem::path& file) const;
  /// Durable on return. Throws BadInput if the file can be neither changed nor removed.
  static void mark_incomplete(const std::filesystem::path& file);
};

/// The list of one volume of an archive, which the volume's lock guards. It is kept twice: apart from the
/// volume, in case that folder is lost or put back, and beside it, as a copy of an archive in use takes its
/// folders at different times.
struct Listing {
  DeviceId device = 0;
  std::filesystem::path volume;
  std::filesystem::path apart;

  [[nodiscard]] std::filesystem::path beside() const;
  [[nodiscard]] ContentsList read() const;
  /// It is not complete if anything else has changed the volume's file since it was written.
  [[nodiscard]] ContentsList read_to_extend() const;
  void write(Contents contents) const;
};

}  // namespace meshtime::inquiry
