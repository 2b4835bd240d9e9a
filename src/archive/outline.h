// Which keys an archive's older segments have of each device. A program that goes on adding or following then
// passes over them all at once, so new items cost the same at any age.
#pragma once

#include "archive/segment.h"

namespace meshtime::archive {

/// The snapshots of one store share it, for as long as they begin with the same segments. Safe from any
/// thread.
class Outlines {
 public:
  struct Outline {
    std::size_t segments = 0;                       ///< How many of the first it stands for.
    std::uint64_t corrections = 0;                  ///< See `Segment::corrections`.
    std::map<Bytes, std::pair<Bytes, Bytes>> keys;  ///< The first and the last, by shelf.
  };

  /// Those for a later snapshot: `earlier`, which may be null, if it still holds.
  static std::shared_ptr<Outlines> follow(std::shared_ptr<Outlines> earlier, const Segments& segments);
  /// How many of its segments that snapshot may ask about.
  [[nodiscard]] std::size_t size() const;
  /// Of exactly that many. Null if it has gone past them.
  std::shared_ptr<const Outline> of(DeviceId device,
                                    std::span<const std::shared_ptr<const Segment>> segments);

 private:
  mutable std::mutex mutex_;
  Segments segments_;
  std::map<DeviceId, std::shared_ptr<const Outline>> known_;
  std::size_t shelves_ = 0;  ///< No fewer than those have.
};

}  // namespace meshtime::archive
