#include "device/log/scrubber.h"

#include <algorithm>

namespace meshtime {
namespace {

/// Between passes it rests for this many times as long as a pass takes, within the limits below.
constexpr Nanos kRestPerPass = 100;
constexpr Nanos kShortestRestOnMains = 120 * kSecond;
constexpr Nanos kShortestRestOnBattery = 1800 * kSecond;
constexpr Nanos kLongestRest = kSecond * 7 * 86'400;

}  // namespace

Nanos Scrubber::pause() const { return context_.on_battery() ? 500 * kMillisecond : 10 * kMillisecond; }

void Scrubber::on_timer() {
  if (context_.now < due_) return;
  auto at = store_.logs().lower_bound(cursor_.first);
  if (at != store_.logs().end() && at->first == cursor_.first && cursor_.second >= at->second.end) ++at;
  if (at == store_.logs().end()) {
    const Nanos shortest = context_.on_battery() ? kShortestRestOnBattery : kShortestRestOnMains;
    due_ = context_.now + std::clamp(kRestPerPass * std::exchange(in_this_pass_, 0), shortest, kLongestRest);
    cursor_ = {};
    ++passes_;
    return;
  }
  due_ = Counter::never();
  const LogId log = at->first;
  const RangeSet::Range span{log == cursor_.first ? cursor_.second : 0, at->second.end};
  store_.load(log, span, Check::signature,
              [this, log, span](Seq seq, const std::optional<StoredEntry>& stored) {
                on_loaded(log, span, seq, stored.has_value());
              });
}

void Scrubber::on_loaded(const LogId& log, RangeSet::Range span, Seq seq, bool whole) {
  // Rows that a full disk has yet to take are not lost.
  if (!context_.disk.blockage().empty()) {
    due_ = context_.now + kFirstPassAfter;
    return;
  }
  const Seq next = std::min(seq + 1, span.end);
  if (store_.mark_damaged(log, {span.first, whole ? seq : next})) restorer_.repair(log);
  const LogState* state = store_.find(log);
  if (whole && state != nullptr && state->damaged.contains(seq)) {
    store_.update(log, [&](LogState& changed) { changed.damaged.remove({seq, next}); });
  }
  // A log that grows as fast as it is read must not keep the others waiting.
  cursor_ = {log, next == span.end ? kMaxSeq + 1 : next};
  ++checked_;
  in_this_pass_ += pause();
  due_ = context_.now + pause();
}

}  // namespace meshtime
