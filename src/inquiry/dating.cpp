#include "inquiry/dating.h"

#include <fmt/core.h>

#include "common/base/wide.h"
#include "common/utc/utc.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {
namespace {

constexpr std::size_t kMaxUndated = 65'536;
/// However busy the air, a stamp waits no longer than this for its copies.
constexpr Nanos kLongestCopying = 20 * kSecond;

}  // namespace

void Dating::take(const Entry& entry, bool linked, const std::function<bool()>& genuine) {
  if (!linked) {
    give_up(0);
    newest_.reset();
  }
  seq_ = entry.seq;
  std::optional<MeshTime> latest;
  const std::optional<Counter> newest_before = newest_;
  for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
    const Answer& answer = entry.stamps[index].answer;
    const Wide age = Wide{newest_before.value_or(answer.counter).ns} - answer.counter.ns;
    if (age > allowed_ && genuine()) {
      report_(
          {log_, seq_, seq_, index, FindingKind::backdated,
           fmt::format("it follows an entry whose event is {} s later, so it was signed at least that long "
                       "after the instant that it names",
                       divide_down(age, kSecond))});
    }
    newest_ = std::max(newest_.value_or(answer.counter), answer.counter);
    if (!answer.interval || !in_range(answer.interval)) continue;
    latest = std::min(latest.value_or(answer.interval->latest), answer.interval->latest);
  }
  if (latest) undated_.push_back({seq_, *latest});
  give_up(kMaxUndated);
}

void Dating::take(const std::vector<Receipt>& receipts) {
  std::optional<MeshTime> first;
  for (const Receipt& receipt : receipts) {
    if (!receipt.interval || !in_range(receipt.interval)) continue;
    first = std::min(first.value_or(receipt.interval->earliest), receipt.interval->earliest);
  }
  if (!first) return;
  const Nanos usual = std::min(allowed_, kLongestCopying);
  for (const Undated& entry : std::exchange(undated_, {})) {
    if (*first - entry.latest <= usual) continue;
    runs_.add(
        {log_, entry.seq, entry.seq, std::nullopt, FindingKind::unwitnessed,
         fmt::format("first witnessed at {}Z, over {} s late: its neighbours were out of reach, or it was "
                     "backdated",
                     format_utc(first->ns).substr(0, 19), usual / kSecond)});
  }
}

void Dating::give_up(std::size_t keep) {
  for (; undated_.size() > keep; undated_.pop_front()) {
    runs_.add({log_, undated_.front().seq, undated_.front().seq, std::nullopt, FindingKind::unwitnessed,
               "no neighbour's receipt dates it"});
  }
}

void Dating::finish() {
  give_up(0);
  runs_.flush();
}

}  // namespace meshtime::inquiry
