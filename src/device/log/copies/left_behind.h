// Has a vehicle copy again the entries whose holders it has left behind, and can no longer ask.
#pragma once

#include "device/log/exchange/messages.h"
#include "device/log/store/log_store.h"

namespace meshtime {

/// It cannot tell those holders from destroyed ones. Entries that no archive has take their turns, a few at a
/// time, as a vehicle must not copy its whole history at each stop.
class LeftBehind {
 public:
  static constexpr Nanos kReviewEvery = 1800 * kSecond;
  static constexpr Seq kEntriesPerReview = 256;

  LeftBehind(Context& context, LogStore& store)
      : context_(context), store_(store), review_at_(context.now + kReviewEvery) {}

  /// Called at least once for each beacon.
  void run();

 private:
  void review();

  Context& context_;
  LogStore& store_;
  std::map<DeviceId, Uptime> heard_;  ///< The devices that may yet be back, and when each was last in reach.
  std::set<DeviceId> met_;            ///< The holders that have been in reach since the last review.
  Uptime look_at_;
  Uptime review_at_;
  Uptime trim_at_;
  Place cursor_;
};

}  // namespace meshtime
