// What a client is told of whether its stamp is beyond a fall.
#pragma once

#include "device/log/copies/mover.h"

namespace meshtime {

/// A far holder may lie, or lose its disk. So an entry that rests on one is called clear only on a fresh
/// proof.
class Clearance {
 public:
  static constexpr Nanos kProofLasts = 2 * kSecond;
  static constexpr Nanos kLongestWait = 5 * kSecond;
  static constexpr std::size_t kMaxWaiting = 256;

  Clearance(Context& context, const LogStore& store, HolderWatch& watch, const Mover& mover)
      : context_(context), store_(store), watch_(watch), mover_(mover) {}

  /// Calls `then`, perhaps from within this, once the verdict is as good as it will soon be.
  void confirm(const Place& place, std::function<void()> then);
  /// Absent if this device cannot tell: a far holder has not answered, or no survey shows that it is far.
  [[nodiscard]] std::optional<bool> verdict(const Place& place) const;
  void run();
  [[nodiscard]] Deadline next_timer() const;

 private:
  struct Waiting {
    Place place;
    std::function<void()> then;
    Uptime until;
  };

  /// The far copies that an entry has, if it has nothing better.
  [[nodiscard]] std::vector<const Copy*> relied_on(const Place& place) const;
  [[nodiscard]] bool is_surveyed(const Copy& copy) const;
  /// Whether fresh proofs would make the entry clear.
  [[nodiscard]] bool awaits_proof(const Place& place) const;

  Context& context_;
  const LogStore& store_;
  HolderWatch& watch_;
  const Mover& mover_;
  std::list<Waiting> waiting_;
};

}  // namespace meshtime
