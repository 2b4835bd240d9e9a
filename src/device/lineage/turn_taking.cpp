#include "device/lineage/turn_taking.h"

#include <algorithm>

#include "device/lineage/tune.h"

namespace meshtime {
namespace {

/// Stamps may run this far ahead of their share.
constexpr Nanos kUrgentCredit = kSecond;
/// A neighbour syncs its disk before it replies.
constexpr Nanos kUsualSync = 2 * kMillisecond;

}  // namespace

void TurnTaking::defer(Nanos span) {
  if (context_.ratings().bit_rate == 0) return;
  // Those who waited for the same round must not all start at its end.
  const double slots = T("jit0", 0.5) + T("jit", 0.25) * context_.air_load.rivals(context_.now);
  const auto spread = static_cast<Nanos>(slots * static_cast<double>(answer_slot(context_.ratings())));
  if (context_.now + span > others_until_)
    others_until_ = context_.now + span + context_.random.below(spread + 1);
  yield();
}

/// The fuller the air, the longer background transfers leave it alone after anybody's round.
void TurnTaking::yield() {
  const double excess = std::max(0.0, context_.air_load.load(context_.now) / T("bload", 0.12) - 1) +
                        T("yield", 1) * context_.air_load.rivals(context_.now);
  const auto pause =
      static_cast<Nanos>(excess * T("ypause", 4) * static_cast<double>(train_time(1000, context_.ratings())));
  background_at_ = std::max(others_until_, context_.now) + context_.random.below(pause + 1);
}

void TurnTaking::overhear(const PieceItem& piece) {
  if (piece.named.empty()) return;
  const Ratings& ratings = context_.ratings();
  const Nanos frame = turn_of(static_cast<std::size_t>(ratings.max_frame_bytes), ratings);
  defer(static_cast<Nanos>(piece.following) * frame + kUsualSync +
        static_cast<Nanos>(piece.named.size()) * answer_slot(ratings));
}

/// A neighbour that has gaps is about to be sent them, perhaps by a device that cannot be heard here.
void TurnTaking::overhear(const AnswerItem& answer) {
  if (answer.gaps.empty()) return;
  const Ratings& ratings = context_.ratings();
  std::size_t bytes = 0;
  for (const RangeSet::Range gap : answer.gaps) bytes += gap.end - gap.first;
  defer(answer_slot(ratings) + train_time(std::min<std::size_t>(bytes, 1500), ratings));
}

void TurnTaking::back_off(int failures) {
  const auto longest = static_cast<Nanos>(T("bob", 4) * std::min(failures, static_cast<int>(T("bmaxf", 8)))) *
                       train_time(1000, context_.ratings());
  backed_off_until_ = context_.now + context_.random.below(longest + 1);
}

void TurnTaking::spend(Nanos air, bool urgent) {
  const auto cost = static_cast<Nanos>(static_cast<double>(air) /
                                       (urgent ? T("ush", kUrgentShare) : T("bsh", kBackgroundShare)));
  Counter& paid_at = urgent ? urgent_paid_at_ : background_paid_at_;
  paid_at = std::max(paid_at, context_.now) + cost;
}

Counter TurnTaking::free_at(bool urgent) const {
  if (urgent) return std::max(others_until_, urgent_paid_at_ - kUrgentCredit);
  const Nanos credit = static_cast<Nanos>(T("bcr", 8)) * train_time(1000, context_.ratings());
  return std::max({others_until_, background_at_, backed_off_until_, background_paid_at_ - credit});
}

}  // namespace meshtime
