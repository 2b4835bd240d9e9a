#include "device/log/exchange/scrubber.h"

#include <algorithm>

namespace meshtime {
namespace {

/// Between passes it rests for this many times as long as a pass takes, within the limits below.
constexpr Nanos kRestPerPass = 100;
constexpr Nanos kShortestRestOnMains = 120 * kSecond;
constexpr Nanos kShortestRestOnBattery = 1800 * kSecond;
constexpr Nanos kLongestRest = kSecond * 7 * 86'400;
/// A pass on mains is a burst of work, so devices that started together take turns.
constexpr Nanos kTurns = 64;

}  // namespace

void Scrubber::start() {
  if (!due_.is_set()) cursor_ = marked_ = {store_.checked_to().log, store_.checked_to().seq};
  due_ = context_.now + kFirstPassAfter;
}

// If it is lost, some entries are only read twice.
void Scrubber::mark(const Place& place) {
  unmarked_ = 0;
  if (place != marked_ &&
      context_.disk.write_lazily({table_key(Table::scrubbed), entry_key(place.log, place.seq)}, context_.now))
    marked_ = place;
}

void Scrubber::hurry() {
  if (!due_.is_set()) marked_ = {store_.checked_to().log, store_.checked_to().seq};
  hurried_ = start_over_ = true;
  due_ = context_.now;
}

void Scrubber::run() {
  if (!next_timer().due(context_.now)) return;
  if (std::exchange(start_over_, false)) {
    cursor_ = {};
    end_.reset();
    mark({});
  }
  auto at = store_.logs().lower_bound(cursor_.log);
  if (at != store_.logs().end() && at->first == cursor_.log && end_ && cursor_.seq >= *end_) {
    restorer_.repair(at->first);
    ++at;
  }
  if (at == store_.logs().end()) {
    const Nanos early = passes_ == 0 ? kShortestRestOnMains * (context_.self() % kTurns) / kTurns : 0;
    const Nanos shortest = context_.on_battery() ? kShortestRestOnBattery : kShortestRestOnMains - early;
    due_ = context_.now + std::clamp(kRestPerPass * std::exchange(in_this_pass_, 0), shortest, kLongestRest);
    start_over_ = true;
    hurried_ = false;
    ++passes_;
    mark({});
    return;
  }
  if (!end_ || at->first != cursor_.log) {
    cursor_ = {at->first, at->first == cursor_.log ? cursor_.seq : 0};
    end_ = at->second.end;
  }
  reading_ = true;
  store_.load(cursor_.log, {cursor_.seq, *end_}, Check::signature,
              [this](Seq seq, const std::optional<StoredEntry>&) {
                reading_ = false;
                cursor_.seq = seq + 1;
                if (++unmarked_ >= kEntriesPerMark) mark(cursor_);
                const Nanos pause = context_.on_battery() ? 500 * kMillisecond : 10 * kMillisecond;
                in_this_pass_ += pause;
                due_ = context_.now + (!context_.disk.read_failure().empty() ? DiskQueue::kRetryAfter
                                       : hurried_                            ? 0
                                                                             : pause);
              });
}

}  // namespace meshtime
