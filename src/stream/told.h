// Which events a consumer has been told are in doubt. Its cursor carries a sum of them, so that it is told of
// what has changed while it was away, and of nothing if nothing has.
#pragma once

#include <map>
#include <set>

#include "common/base/codec.h"
#include "common/base/text.h"
#include "common/crypto/crypto.h"
#include "device/record/ids.h"

namespace meshtime::stream {

class Told {
 public:
  /// From the cursor of an earlier run. With none, the consumer wants no news of what stands at first.
  explicit Told(std::optional<std::uint64_t> earlier_sum) : earlier_sum_(earlier_sum) {}

  /// Zero for none.
  [[nodiscard]] std::uint64_t sum() const { return earlier_sum_.value_or(0) ^ sum_; }
  /// Each with the count of the arrival at which it was told.
  [[nodiscard]] const std::map<StampId, std::uint64_t>& ids() const { return ids_; }

  void add(const StampId& id, std::uint64_t count) {
    sum_ ^= ids_.emplace(id, count).second ? share_of(id) : 0;
  }
  void remove(const StampId& id) { sum_ ^= ids_.erase(id) > 0 ? share_of(id) : 0; }

  /// Takes all the doubts that stand, once the consumer has all the events. The first time, those that this
  /// run has not told count as told if they are the very ones that the earlier run did. So do the first few
  /// of them, as they are told in order, and that run may have ended among them.
  void take_over(const std::set<StampId>& standing) {
    if (std::exchange(has_taken_over_, true)) return;
    const std::optional<std::uint64_t> earlier = std::exchange(earlier_sum_, 0);
    auto end = standing.begin();
    std::uint64_t sum = 0;
    for (; end != standing.end() && sum != earlier; ++end) sum ^= ids_.contains(*end) ? 0 : share_of(*end);
    if (earlier.value_or(sum) != sum) return;
    for (auto each = standing.begin(); each != end; ++each) add(*each, 0);
  }

 private:
  static std::uint64_t share_of(const StampId& id) {
    const Digest digest = sha256(bytes_of(to_string(id)));
    return Reader(digest).word<std::uint64_t>();
  }

  std::optional<std::uint64_t> earlier_sum_;
  bool has_taken_over_ = false;
  std::uint64_t sum_ = 0;
  std::map<StampId, std::uint64_t> ids_;
};

}  // namespace meshtime::stream
