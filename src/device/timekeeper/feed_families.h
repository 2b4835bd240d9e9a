// Two feeds whose sources meet are of one family, and count once. No word of a third anchor joins them: a
// host gives no pulse from a server whose receiver is unknown, so there are no chains to follow.
#pragma once

#include <vector>

#include "device/links/neighbourhood.h"
#include "device/timekeeper/feed_source.h"

namespace meshtime {

class FeedFamilies {
 public:
  /// The family of this device's own feed.
  static constexpr std::uint32_t kOwn = 1;

  FeedFamilies(DeviceId self, Nanos meeting) : self_(self), meeting_(meeting) {}

  void note(DeviceId anchor, const FeedSource& source, Counter now);
  /// What an anchor's beacon says.
  void note(const Neighbour& anchor, Counter now);
  /// What this device's says.
  [[nodiscard]] std::optional<BeaconExtra> extra() const;
  /// A bit for each family that the anchor's feed is in. 0 if it names no source.
  [[nodiscard]] std::uint32_t family(DeviceId anchor) const;
  /// The same, by what the neighbour says now.
  [[nodiscard]] std::uint32_t family(const Neighbour& neighbour) const;
  /// Its server may yet prove to be that of an anchor which has not been heard, or has not polled.
  [[nodiscard]] bool is_new(DeviceId anchor, Counter now) const;
  [[nodiscard]] bool any_shared() const { return shared_; }

 private:
  struct Named {
    DeviceId anchor = 0;
    Counter since;
    Counter heard;
    FeedSource source;
    std::uint32_t family = 0;
  };
  /// It is kept for a while, as two anchors hear of a new fingerprint at different polls.
  struct Met {
    std::pair<DeviceId, DeviceId> anchors;
    Counter at;
  };

  [[nodiscard]] bool may_yet_meet(const Named& one, const Named& other, Counter now) const;
  void give_bits(Counter now);

  DeviceId self_;
  Nanos meeting_;
  std::vector<Named> named_;
  std::vector<Met> met_;
  bool shared_ = false;
};

}  // namespace meshtime
