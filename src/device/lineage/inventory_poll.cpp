#include "device/lineage/inventory_poll.h"

#include "device/lineage/restore_server.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxNeighbours = 512;
/// Queries sent whoever is known, so that a neighbour whose beacons have not yet been heard has its chance.
constexpr std::uint64_t kBlindQueries = 3;
constexpr int kMaxAsks = 16;
constexpr int kMaxAbandoned = 5;
constexpr Nanos kShortestGap = RestoreServer::kAnswerWithin + 100 * kMillisecond;
constexpr Nanos kGapAfterNewcomer = 4 * kSecond;
constexpr Nanos kLongestGap = 60 * kSecond;

}  // namespace

void InventoryPoll::start() { due_ = context_.now + context_.random.below(kShortestGap); }

void InventoryPoll::on_newcomer() {
  if (context_.is_vehicle(context_.self()) && queries_ > kMaxAsks) return;
  gap_ = std::min(gap_, kGapAfterNewcomer);
  due_ = std::min(due_, context_.now + kGapAfterNewcomer + context_.random.below(kGapAfterNewcomer));
}

void InventoryPoll::on_inventory(const SignedItem& letter) {
  const auto inventory = decode_inventory(letter.body);
  if (!inventory || inventory->boot != context_.boot()) return;
  const auto known = neighbours_.find(letter.from);
  const bool wanted =
      known != neighbours_.end() ? !known->second.answered : neighbours_.size() < kMaxNeighbours;
  if (!wanted || !context_.verify(letter)) return;
  Neighbour& neighbour = neighbours_[letter.from];
  neighbour.answered = true;
  if (neighbour.boot == 0) neighbour.boot = inventory->holder_boot;
  holders_.heard(letter.from, inventory->holder_boot);
  tracker_.on_inventory(letter.from, *inventory);
  restore_client_.add(letter.from, *inventory);
}

void InventoryPoll::on_timer() {
  if (context_.now < due_) return;
  for (const DeviceId holder : restore_client_.take_abandoned()) {
    Neighbour& neighbour = neighbours_[holder];
    if (neighbour.abandoned < kMaxAbandoned) neighbour = {.abandoned = neighbour.abandoned + 1};
  }
  const std::vector<const HolderTable::Holder*> reach = holders_.in_reach();
  Query query{context_.boot(), queries_};
  bool unanswered = false;
  for (const HolderTable::Holder* holder : reach) {
    const bool vehicle = context_.is_vehicle(holder->device);
    const auto known = neighbours_.find(holder->device);
    if (known != neighbours_.end() && holder->boot != 0 && known->second.boot != holder->boot) {
      known->second = {.abandoned = known->second.abandoned, .boot = holder->boot};
    }
    if (known != neighbours_.end() && known->second.answered) {
      if (query.answered.size() < kMaxAnswered) query.answered.push_back(holder->device);
    } else if (!vehicle && (known != neighbours_.end() || neighbours_.size() < kMaxNeighbours)) {
      unanswered = neighbours_[holder->device].asked++ < kMaxAsks || unanswered;
    }
  }
  const bool ask = unanswered || queries_ < kBlindQueries;
  if (ask) {
    ++queries_;
    const Bytes body = encode(query);
    context_.air.broadcast(context_.letter(SignedItem::Kind::query, context_.self(), body), context_.now);
  }
  confirm_if_ready(!reach.empty(), !ask);
  if (!restore_client_.busy()) tracker_.wake();
  // A vehicle is always meeting somebody new, so it asks in haste only if its disk has proved to lack
  // entries.
  const bool idle = !ask || (context_.is_vehicle(context_.self()) && queries_ > kMaxAsks &&
                             restore_client_.restored() == 0);
  gap_ = context_.head_confirmed && idle ? std::min(2 * gap_, kLongestGap) : kShortestGap;
  due_ = context_.now + gap_ + context_.random.below(gap_ / 2);
}

void InventoryPoll::confirm_if_ready(bool anybody, bool all_answered) {
  if (context_.head_confirmed) return;
  const bool in_touch = anybody || context_.time.answer(context_.now).time.has_value();
  in_touch_since_ = in_touch ? std::min(in_touch_since_, context_.now) : Counter::never();
  const bool waited_enough = in_touch && context_.now - in_touch_since_ >= kLongestWait;
  context_.head_confirmed = (anybody && all_answered && !restore_client_.lacks_a_head()) || waited_enough;
}

}  // namespace meshtime
