#include "device/lineage/turn_taking.h"

#include <algorithm>

namespace meshtime {
namespace {

/// Stamps may run this far ahead of their share.
constexpr Nanos kUrgentCredit = kSecond;
/// Background transfers give way to an air load above this.
constexpr double kEasyLoad = 0.12;
constexpr int kMostFailuresCounted = 8;
/// The most that a receiver's gaps keep others quiet for.
constexpr std::size_t kLongestRepair = 1500;

}  // namespace

Nanos TurnTaking::background_round() const {
  return std::max(2 * kMillisecond, train_time(1000, context_.ratings()));
}

void TurnTaking::defer(Nanos span) {
  if (context_.ratings().bit_rate == 0) return;
  const int rivals = context_.air_load.rivals(context_.now);
  // Those who waited for the same round must not all start at its end.
  const Nanos spread = (2 + rivals) * answer_slot(context_.ratings()) / 4;
  if (context_.now + span > others_until_)
    others_until_ = context_.now + span + context_.random.below(spread + 1);
  // The fuller the air, the longer background transfers leave it alone.
  const double excess = std::max(0.0, context_.air_load.load(context_.now) / kEasyLoad - 1) + rivals;
  const auto pause = static_cast<Nanos>(2 * excess * static_cast<double>(background_round()));
  background_at_ = others_until_ + context_.random.below(pause + 1);
}

void TurnTaking::give_way() {
  if (context_.ratings().bit_rate == 0) return;
  backed_off_until_ = std::max(backed_off_until_, context_.now + background_round() * 5 / 2);
}

void TurnTaking::overhear(const PieceItem& piece) {
  if (piece.urgent) give_way();
  if (piece.named.empty()) return;
  const Ratings& ratings = context_.ratings();
  defer(rest_of_train(piece, ratings) + kUsualSync +
        static_cast<Nanos>(piece.named.size()) * answer_slot(ratings));
}

/// A neighbour that has gaps is about to be sent them, perhaps by a device that cannot be heard here.
void TurnTaking::overhear(const AnswerItem& answer) {
  if (answer.gaps.empty()) return;
  if (answer.urgent) give_way();
  const Ratings& ratings = context_.ratings();
  std::size_t bytes = 0;
  for (const RangeSet::Range gap : answer.gaps) bytes += gap.end - gap.first;
  defer(answer_slot(ratings) + train_time(std::min(bytes, kLongestRepair), ratings));
}

void TurnTaking::back_off(int failures) {
  const Nanos longest = background_round() * std::min(failures, kMostFailuresCounted);
  backed_off_until_ = std::max(backed_off_until_, context_.now + context_.random.below(longest + 1));
}

void TurnTaking::spend(Nanos air, bool urgent) {
  const auto cost = static_cast<Nanos>(static_cast<double>(air) / (urgent ? kUrgentShare : kBackgroundShare));
  Counter& paid_at = urgent ? urgent_paid_at_ : background_paid_at_;
  paid_at = std::max(paid_at, context_.now) + cost;
}

Counter TurnTaking::after_head_start() const {
  const Nanos head_start = background_round() * 7 / 2;
  const Counter start = context_.time.send_time(context_.now - head_start, head_start, true) + head_start;
  // Where beacons leave too short a gap for both, the background would never have a turn.
  return context_.time.send_time(start, 2 * background_round(), true) == start ? start : context_.now;
}

Counter TurnTaking::free_at(bool urgent) const {
  if (urgent) return std::max(others_until_, urgent_paid_at_ - kUrgentCredit);
  const Nanos credit = 8 * background_round();
  return std::max({others_until_, background_at_, backed_off_until_, background_paid_at_ - credit});
}

}  // namespace meshtime
