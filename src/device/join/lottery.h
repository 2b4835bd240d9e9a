// Which knocks a device acts on, when it cannot afford them all.
#pragma once

#include <utility>
#include <vector>

#include "common/base/random.h"
#include "device/join/frames.h"
#include "device/roster/allowance.h"

namespace meshtime::join {

/// Keys are free, so any queue or table of them can be filled, and whoever knows when a ration renews can
/// come first. Here every knock since the last draw has the same chance, whenever it came.
class Lottery {
 public:
  static constexpr Nanos kDrawsApart = 5 * kSecond;
  static constexpr int kDrawsAtOnce = 4;

  /// A knock that has won is left out for the time of a `rest`.
  Lottery(std::int64_t places, Nanos rest) : places_(places), rest_(rest) {}

  void enter(const Knock& knock, Random& random, Uptime now) {
    std::erase_if(resting_, [&](const Winner& each) { return each.until <= now; });
    if (std::ranges::count(resting_, knock, &Winner::knock) + std::ranges::count(leading_, knock) > 0) return;
    draw_at_.no_later_than(std::max(now, ration_.ready_at()) + kGathering + random.below(kGathering));
    if (++entries_ <= places_) return leading_.push_back(knock);
    if (const std::int64_t place = random.below(entries_); place < places_)
      leading_[static_cast<std::size_t>(place)] = knock;
  }

  [[nodiscard]] Deadline next_draw() const { return draw_at_; }
  /// Empty unless a draw is due.
  std::vector<Knock> draw(Uptime now) {
    if (!draw_at_.due(now)) return {};
    draw_at_.clear();
    entries_ = 0;
    ration_.spend(now);
    for (const Knock& knock : leading_) {
      if (resting_.size() == kMaxResting) resting_.erase(resting_.begin());
      resting_.push_back({knock, now + rest_});
    }
    return std::exchange(leading_, {});
  }
  /// The last winner has proved to be no stranger.
  void refund() { ration_.refund(); }

 private:
  /// It also keeps apart the replies of those that heard the same knock.
  static constexpr Nanos kGathering = 200 * kMillisecond;
  static constexpr std::size_t kMaxResting = 32;

  struct Winner {
    Knock knock;
    Uptime until;
  };

  std::int64_t places_;
  Nanos rest_;
  Allowance ration_{kDrawsApart, kDrawsAtOnce};
  std::int64_t entries_ = 0;
  std::vector<Knock> leading_;
  std::vector<Winner> resting_;
  Deadline draw_at_;
};

}  // namespace meshtime::join
