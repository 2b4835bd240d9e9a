#include "inquiry/judge/last_stamps.h"

#include "common/base/wide.h"
#include "device/mac/pace.h"
#include "inquiry/judge/dating.h"
#include "inquiry/order.h"
#include "inquiry/volume.h"

namespace meshtime::inquiry {
namespace {

/// To a holder, the time that the counter lost looks like time that the copy took.
constexpr Nanos kPrompt = 20 * kMillisecond;
constexpr std::string_view kDetail =
    "its device may have stopped before neighbours could check its clock again, so it can have been as late "
    "as "
    "they first saw it, which was over 20 ms after its time";

/// By the later reading, the device or its neighbours would have found a fault that came before the first.
bool is_checked(Counter reading, std::optional<Counter> later, const MineRules& rules) {
  return later && Wide{later->ns} - reading.ns > Pace(rules).silence;
}

/// A holder whose link has just met the fault tells no age, but still says when it had the entry.
Nanos age_by(const Receipt& receipt, const Entry& entry) {
  if (receipt.reading.age || entry.stamps.empty()) return receipt.reading.age.value_or(kMaxTime);
  if (receipt.version == 1) return kMaxTime;  // It names no era, and tells no age on any link.
  const Answer& first = entry.stamps[0].answer;
  const auto& [stated, held] = std::tie(first.interval, receipt.interval);
  if (!stated || !held || !in_range(stated) || !in_range(held) || receipt.era != first.era.number)
    return kMaxTime;
  return held->latest - stated->latest;
}

}  // namespace

bool is_of_last_stamps(const Finding& finding) {
  return finding.kind == FindingKind::unwitnessed && finding.detail == kDetail;
}

void LastStamps::take(const Entry& entry, const std::vector<Receipt>& receipts, const MineRules& rules) {
  for (const Trail& trail : trails_in(entry))
    newest_ = std::max(newest_, std::optional(trail.answer.counter));
  std::optional<Counter> timed;
  for (const Stamp& stamp : entry.stamps) {
    if (rough_interval(stamp.answer)) timed = std::max(timed, std::optional(stamp.answer.counter));
  }
  newest_ = std::max(newest_, timed);
  while (!seen_late_.empty() && is_checked(seen_late_.front().second, newest_, rules)) seen_late_.pop_front();
  std::set<DeviceId> prompt;
  std::set<DeviceId> dating;
  for (const Receipt& receipt : receipts) {
    const Nanos age = age_by(receipt, entry);
    if (age <= kLongestCopying) dating.insert(receipt.holder);
    if (age <= kPrompt) prompt.insert(receipt.holder);
  }
  // If its counter failed, its neighbours are sound. One that too few have dated has a caution already.
  if (timed && prompt.empty() && std::ssize(dating) > rules.tolerated_faults)
    seen_late_.emplace_back(entry.seq, *timed);
}

void LastStamps::report(const LogId& log, const LastStamps& journal, const MineRules& rules,
                        const Report& report) const {
  Runs runs(report);
  for (const auto& [seq, reading] : seen_late_) {
    if (!is_checked(reading, std::max(newest_, journal.newest_), rules))
      runs.add({log, seq, seq, std::nullopt, FindingKind::unwitnessed, std::string(kDetail)});
  }
  runs.flush();
}

}  // namespace meshtime::inquiry
