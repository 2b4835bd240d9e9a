// Whether entries would outlast a fall, worked out afresh from what their holders have said.
#pragma once

#include "device/log/copies/archive_watch.h"
#include "device/log/copies/far_places.h"

namespace meshtime {

/// Clients, holders and health reports all hear it from here. What cannot be proven clear is exposed.
class Safety {
 public:
  /// `is_in_doubt` says whether a far holder is silent, or has yet to prove itself.
  Safety(const Context& context, const LogStore& store, const ArchiveWatch& archives, const FarPlaces& places,
         std::function<bool(DeviceId)> is_in_doubt)
      : context_(context),
        store_(store),
        archives_(archives),
        places_(places),
        is_in_doubt_(std::move(is_in_doubt)) {}

  /// Of an own log, or of what this device has signed for and has not heard to be clear.
  [[nodiscard]] RangeSet exposed(const LogId& log) const;
  /// Whether an entry is the device's own, and is neither exposed nor lost.
  [[nodiscard]] bool is_clear(const Place& place) const;
  /// Whether two archives or a collector have it, so that no far copy matters.
  [[nodiscard]] bool is_at_the_surface(const Place& place) const;
  /// Whether an own entry has gone as far as relays reckon to be enough.
  [[nodiscard]] bool has_gone_far(const Place& place) const {
    return place.log.device == context_.self() && store_.state(place.log).far.contains(place.seq);
  }
  /// The far copies of such an entry whose places are proven.
  [[nodiscard]] std::vector<const Copy*> far_copies(const Place& place) const;
  /// The holders of an own log answer for it from here on, should this device be lost.
  [[nodiscard]] Seq first_owed(const LogId& log) const;
  /// The places that a collector had, and that nothing has put in question since. Unless its word `is_fresh`,
  /// those that a gateway had need a round just now.
  [[nodiscard]] RangeSet still_collected(const LogId& log, bool is_fresh) const;

 private:
  const Context& context_;
  const LogStore& store_;
  const ArchiveWatch& archives_;
  const FarPlaces& places_;
  std::function<bool(DeviceId)> is_in_doubt_;
};

}  // namespace meshtime
