// Feeds whose sources meet, directly or through those of others, are of one family, and count once.
#pragma once

#include <array>
#include <vector>

#include "device/links/neighbour.h"
#include "device/timekeeper/feed_source.h"

namespace meshtime {

/// A silent anchor's names are kept, as it may be all that showed two others to be one.
class FeedFamilies {
 public:
  FeedFamilies(DeviceId self, Nanos meeting) : self_(self), meeting_(meeting) {}

  /// `chain` is what that anchor has found.
  void note(DeviceId anchor, FeedSource source, bool flagged, Counter now, std::uint32_t chain = 0);
  /// What an anchor's beacon says.
  void note(const Neighbour& anchor, Counter now);
  /// The server that stands for that anchor's family, which is this device's own if it can be. 0 for none.
  [[nodiscard]] std::uint32_t family(DeviceId anchor) const;
  /// The same, if the neighbour names a source now.
  [[nodiscard]] std::uint32_t family(const Neighbour& neighbour) const;
  /// Its server follows another, and an anchor that would show which may not have been heard yet.
  [[nodiscard]] bool is_new(DeviceId anchor, Counter now) const;
  /// Names this anchor's family, if that holds together only through a third anchor, which others may not
  /// hear. Or 0.
  [[nodiscard]] std::uint32_t chain(FeedSource own) const;
  [[nodiscard]] bool any_shared() const { return shared_; }

 private:
  struct Named {
    DeviceId anchor = 0;
    Counter since;
    Counter heard;
    Counter met;
    std::array<FeedSource, 2> sources;  ///< Its latest, and the last that met another's.
    std::uint32_t family = 0;
    std::uint32_t chain = 0;
    bool flagged = false;
  };

  void join();

  DeviceId self_;
  Nanos meeting_;
  std::vector<Named> named_;
  bool shared_ = false;
};

}  // namespace meshtime
