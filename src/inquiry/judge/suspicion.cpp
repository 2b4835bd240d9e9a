#include "inquiry/judge/suspicion.h"

#include "common/base/wide.h"
#include "inquiry/order.h"
#include "verify/standing.h"

namespace meshtime::inquiry {
namespace {

FlagQuery query_for(const Entry& entry, const std::vector<Receipt>& receipts) {
  const auto [first, last] =
      std::ranges::minmax_element(entry.stamps, {}, [](const Stamp& stamp) { return stamp.answer.counter; });
  FlagQuery query{entry.log.device,
                  occasion_of(entry).stated,
                  entry.log.boot,
                  {first->answer.counter, last->answer.counter},
                  entry.terms.roster_version};
  // A faulty issuer's own time may be far out, so the first receipt dates the entry too.
  const Receipt* held = nullptr;
  for (const Receipt& receipt : receipts) {
    if (receipt.interval && in_range(receipt.interval) &&
        (held == nullptr || receipt.interval->latest < held->interval.value_or(kAllTime).latest))
      held = &receipt;
  }
  if (held != nullptr)
    query.held = when_of({.era = era_beside(entry, held->era), .interval = held->interval});
  return query;
}

}  // namespace

void Suspicion::take(const Entry& entry, const std::vector<Receipt>& receipts) {
  if (entry.stamps.empty()) return;
  if (flags_.ever_accused(entry.log.device)) {
    const FlagQuery query = query_for(entry, receipts);
    queries_.note(query);
    Occasion when = query.occasion(counters_.course(entry.log.boot));
    when.roster = named_roster(entry, flags_.roster());
    auto charge = flags_.case_against(entry.log.device, when);
    if (charge && (!flags_.leaves_lone_witnesses_to_manifest() || flags_.convicted(entry.log.device, when)))
      accused_.add({entry.log, entry.seq, entry.seq, std::nullopt, charge->kind, std::move(charge->detail)});
  }

  const Counter now = entry.stamps.back().answer.counter;
  const bool admits = std::any_of(entry.stamps.begin(), entry.stamps.end(), [](const Stamp& stamp) {
    return stamp.answer.reason == Reason::own_clock_fault;
  });
  recent_.emplace_back(entry.seq, now);
  while (Wide{now.ns} - recent_.front().second.ns > kFlagDelay) recent_.pop_front();
  if (!admits) return;
  admitted_.add({entry.log, recent_.front().first, entry.seq, std::nullopt, FindingKind::flagged,
                 "its device found its own clock at fault, then or within a minute"});
  recent_.clear();
}

void Suspicion::finish() {
  accused_.flush();
  admitted_.flush();
}

}  // namespace meshtime::inquiry
