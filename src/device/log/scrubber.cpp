#include "device/log/scrubber.h"

#include <algorithm>

#include "device/log/retry_keys.h"

namespace meshtime {
namespace {

/// Between passes it rests for this many times as long as a pass takes, within the limits below.
constexpr Nanos kRestPerPass = 100;
constexpr Nanos kShortestRestOnMains = 120 * kSecond;
constexpr Nanos kShortestRestOnBattery = 1800 * kSecond;
constexpr Nanos kLongestRest = kSecond * 7 * 86'400;

}  // namespace

void Scrubber::start() {
  const auto own = store_.own_logs();
  const auto found = std::ranges::find_if(own, [](const auto& log) { return log.second.keys_in_doubt; });
  doubted_ = found == own.end() ? std::nullopt : std::optional(found->first);
  cursor_ = {doubted_.value_or(LogId{}), 0};
  keys_ = 0;
  due_ = context_.now + (doubted_ ? 0 : kFirstPassAfter);
}

void Scrubber::run() {
  if (!due_.due(context_.now)) return;
  auto at = store_.logs().lower_bound(cursor_.first);
  if (at != store_.logs().end() && at->first == cursor_.first && cursor_.second >= at->second.end) {
    // What it lacks is asked for only once the neighbours are known.
    if (doubted_ && !context_.neighbours_asked) {
      due_ = context_.now + kSecond / 4;
      return;
    }
    restorer_.repair(at->first);
    if (doubted_) {
      store_.note_keys_whole(*doubted_, keys_);
      return start();
    }
    ++at;
  }
  if (at == store_.logs().end()) {
    const Nanos shortest = context_.on_battery() ? kShortestRestOnBattery : kShortestRestOnMains;
    due_ = context_.now + std::clamp(kRestPerPass * std::exchange(in_this_pass_, 0), shortest, kLongestRest);
    cursor_ = {};
    ++passes_;
    return;
  }
  due_.clear();
  const LogId log = at->first;
  const RangeSet::Range span{log == cursor_.first ? cursor_.second : 0, at->second.end};
  // The head's hash is taken only from an entry whose signature has been checked.
  const Check check = doubted_ && span.first + 1 < span.end ? Check::none : Check::signature;
  store_.load(log, span, check, [this, log, span](Seq seq, const std::optional<StoredEntry>& stored) {
    on_loaded(log, std::min(seq + 1, span.end), span.end, stored);
  });
}

void Scrubber::on_loaded(const LogId& log, Seq next, Seq end, const std::optional<StoredEntry>& stored) {
  // A log that grows as fast as it is read must not keep the others waiting.
  cursor_ = {log, next == end ? kMaxSeq + 1 : next};
  const Nanos pause = doubted_ ? 0 : context_.on_battery() ? 500 * kMillisecond : 10 * kMillisecond;
  in_this_pass_ += pause;
  due_ = context_.now + pause;
  std::vector<Row> rows = doubted_ && stored ? retry_rows(stored->entry) : std::vector<Row>();
  keys_ += rows.size();
  if (!rows.empty()) context_.disk.write(std::move(rows), DiskQueue::OnFailure::keep, {});
}

}  // namespace meshtime
