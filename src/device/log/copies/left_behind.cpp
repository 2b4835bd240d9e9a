#include "device/log/copies/left_behind.h"

#include <algorithm>

#include "device/health/health.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxMet = 256;
/// A vehicle that has stayed where it was has by then given a silent holder up, and copied its entries again.
constexpr Nanos kMayBeBackWithin = 150 * kSecond;

}  // namespace

void LeftBehind::run() {
  if (context_.now < look_at_) return;
  look_at_ = context_.now + 2 * kSecond;
  if (!context_.is_vehicle(context_.self())) return;
  std::size_t fixed = 0;
  for (const RadioPeer& peer : context_.peers()) {
    fixed += peer.vehicle ? 0 : 1;
    heard_[peer.device] = context_.now;
    const auto holds = [&](const auto& log) { return log.second.copy_at(peer.device, Copy::Kind::near); };
    if (met_.size() < kMaxMet && std::ranges::any_of(store_.own_logs(), holds)) met_.insert(peer.device);
  }
  if (context_.now >= trim_at_) {
    trim_at_ = context_.now + kClearWithin;
    std::erase_if(heard_, [&](const auto& one) { return context_.now - one.second > kMayBeBackWithin; });
    const auto is_left = [&](DeviceId holder) { return !heard_.contains(holder); };
    // Each visit adds a range for each holder, and the whole list is written with each entry.
    for (const auto& [log, state] : store_.own_logs())
      store_.forget_holders(log, safely_archived(state.copies, context_.now - kClearWithin), is_left);
  }
  if (context_.now < review_at_ || fixed < kWantedReceipts) return;
  review();
  met_.clear();
  review_at_ = context_.now + kReviewEvery;
}

void LeftBehind::review() {
  Seq left = kEntriesPerReview;
  // The second lap takes those before the cursor.
  for (const Place from : {cursor_, Place{}}) {
    for (const auto& [log, state] : store_.own_logs()) {
      if (log.stream != Stream::stamps || log < from.log) continue;
      std::vector<Copy> met = state.copies;
      std::erase_if(met, [&](const Copy& copy) { return !met_.contains(copy.device); });
      const RangeSet unsure = (state.copied & state.held()) - state.archived() - state.collected -
                              held_once(met, Copy::Kind::near);
      RangeSet places;
      for (RangeSet::Range run = unsure.run_from(log == from.log ? from.seq : 0);
           run.first < run.end && left > 0; run = unsure.run_from(run.end)) {
        run.end = std::min(run.end, run.first + left);
        left -= run.end - run.first;
        places.add(run);
      }
      if (places.empty()) continue;
      cursor_ = {log, places.end()};
      store_.doubt_copies(log, places);
    }
  }
}

}  // namespace meshtime
