#include "inquiry/judge/dating.h"

#include <fmt/core.h>

#include "common/base/wide.h"
#include "common/utc/utc.h"
#include "device/wire/claim.h"
#include "inquiry/order.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

constexpr std::size_t kMaxUndated = 65'536;

}  // namespace

Dating::Dating(const Roster& roster, const LogId& log, const Stretches& counter, Nanos allowed,
               const Report& report)
    : roster_(roster),
      log_(log),
      counter_(counter),
      allowed_(allowed),
      usual_(std::min(allowed, kLongestCopying)),
      report_(report),
      runs_(report) {}

/// A sound device signs such a stamp after its counter has gone back, or when it was paused with the request
/// in hand.
bool Dating::is_backdated(const Answer& answer, const Answer& newest) const {
  // It says itself that its capture was too old to be given a time.
  if (answer.reason == Reason::before_history && !rough_interval(answer)) return false;
  if (Wide{newest.counter.ns} - answer.counter.ns <= allowed_ ||
      !counter_.is_unbroken({answer.counter, newest.counter}))
    return false;
  const Comparison by_time = compare({.device = 0, .answer = answer}, {.device = 1, .answer = newest});
  return !by_time.gap || by_time.gap->latest > allowed_;
}

void Dating::take(const Entry& entry, bool linked, const std::function<bool()>& genuine) {
  if (!linked) {
    while (!undated_.empty()) give_up_oldest();
    newest_.reset();
  }
  first_.reset();
  named_ = named_roster(entry, roster_);
  if (entry.stamps.empty()) return;
  first_ = entry.stamps[0].answer.counter;
  Undated undated{.seq = entry.seq, .reading = *first_};
  const std::optional<Answer> newest_before = newest_;
  for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
    const Answer& answer = entry.stamps[index].answer;
    if (newest_before && is_backdated(answer, *newest_before) && genuine()) {
      report_(
          {log_, entry.seq, entry.seq, index, FindingKind::backdated,
           fmt::format("it follows an entry whose event is {} s later, so it was signed at least that long "
                       "after the instant that it names",
                       (newest_before->counter - answer.counter) / kSecond)});
    }
    if (!newest_ || answer.counter > newest_->counter || answer.reason == Reason::own_clock_fault)
      newest_ = answer;
    undated.reading = std::min(undated.reading, answer.counter);
    if (!answer.interval || !in_range(answer.interval)) continue;
    undated.latest = std::min(undated.latest.value_or(answer.interval->latest), answer.interval->latest);
    undated.era = answer.era.number;
  }
  const auto claims_no_instant = [](const Stamp& each) {
    return each.answer.reason == Reason::earlier_capture;
  };
  if (!std::ranges::all_of(entry.stamps, claims_no_instant)) undated_.push_back(std::move(undated));
  if (undated_.size() > kMaxUndated) give_up_oldest();
}

void Dating::take(const std::vector<Receipt>& receipts) {
  if (receipts.empty() || undated_.empty()) return;
  for (const Receipt& receipt : receipts) {
    if (!named_ || !is_by_known_key(receipt, *named_, roster_)) continue;
    for (Undated& entry : undated_) hear(receipt, entry);
  }
  // One witness may be in league with the issuer.
  std::erase_if(undated_, [&](const Undated& entry) {
    return std::ssize(entry.in_time) > roster_.rules().tolerated_faults;
  });
  while (!undated_.empty() && Wide{first_.value_or(Counter{}).ns} - undated_.front().reading.ns > usual_)
    give_up_oldest();
}

/// The issuer's counter and mesh time each show a delay where the other may be unknown, or wide.
void Dating::hear(const Receipt& receipt, Undated& entry) const {
  const auto held = in_range(receipt.interval) ? receipt.interval : std::nullopt;
  std::optional<Wide> delay;
  if (held && entry.latest && receipt.era == entry.era)
    delay = std::max<Nanos>(0, held->earliest - *entry.latest);
  if (first_ && receipt.reading.age) {
    const Wide until = std::clamp<Wide>(Wide{first_->ns} + *receipt.reading.age, -kMaxCounter, kMaxCounter);
    const Wide counted = until - entry.reading.ns;
    if (!delay || counter_.is_unbroken({entry.reading, {static_cast<Nanos>(until)}}))
      delay = std::max(delay.value_or(counted), counted);
  }
  // Before anybody has a time, there is no delay to tell of.
  if (!delay && !held && !entry.latest && first_) delay = Wide{first_->ns} - entry.reading.ns;
  if (!delay) return;
  if (*delay <= usual_) return void(entry.in_time.insert(receipt.holder));
  entry.seen_late = true;
  if (held) entry.first_seen = std::min(entry.first_seen.value_or(held->earliest), held->earliest);
}

void Dating::give_up_oldest() {
  const Undated& entry = undated_.front();
  std::string detail = "no neighbour's receipt dates it";
  if (!entry.in_time.empty()) {
    detail = fmt::format("only one neighbour's receipt dates it to within {} s", usual_ / kSecond);
  } else if (entry.seen_late) {
    const std::string seen = entry.first_seen ? fmt::format("at {} by the mine's clock, ",
                                                            format_utc(entry.first_seen->ns).substr(0, 19))
                                              : "";
    detail =
        fmt::format("first witnessed {}over {} s late: its neighbours were out of reach, or it was backdated",
                    seen, usual_ / kSecond);
  }
  runs_.add({log_, entry.seq, entry.seq, std::nullopt, FindingKind::unwitnessed, std::move(detail)});
  undated_.pop_front();
}

void Dating::finish() {
  while (!undated_.empty()) give_up_oldest();
  runs_.flush();
}

}  // namespace meshtime::inquiry
