// What a client is told of whether its stamp is beyond a fall.
#pragma once

#include "device/log/copies/holder_watch.h"

namespace meshtime {

/// A far holder may lie, or lose its disk. So an entry that rests on one is called clear only on a fresh
/// proof.
class Clearance {
 public:
  static constexpr Nanos kProofLasts = 2 * kSecond;
  static constexpr Nanos kLongestWait = 5 * kSecond;
  static constexpr std::size_t kMaxWaiting = 256;

  Clearance(Context& context, HolderWatch& watch, const Safety& safety)
      : context_(context), watch_(watch), safety_(safety) {}

  /// Calls `then`, perhaps from within this, once the verdict is as good as it will soon be.
  void confirm(const Place& place, std::function<void()> then);
  /// Absent if this device cannot tell: a far holder has not answered, or there is only one gateway's word.
  [[nodiscard]] std::optional<bool> verdict(const Place& place) const;
  void run();
  [[nodiscard]] Deadline next_timer() const;

 private:
  struct Waiting {
    Place place;
    std::function<void()> then;
    Uptime until;
  };

  /// Asks for the proofs that the entry lacks. Returns since when they have been sought; absent if it lacks
  /// none.
  std::optional<Uptime> seek_proofs(const Place& place);

  Context& context_;
  HolderWatch& watch_;
  const Safety& safety_;
  std::list<Waiting> waiting_;
};

}  // namespace meshtime
