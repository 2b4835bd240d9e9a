#include "inquiry/judge/last_stamps.h"

#include "common/base/wide.h"
#include "device/mac/pace.h"
#include "inquiry/judge/dating.h"
#include "inquiry/judge/flags.h"
#include "inquiry/order.h"
#include "inquiry/volume.h"

namespace meshtime::inquiry {
namespace {

/// Where even a clean stop leaves a log open, a holder that had the stamp this soon is enough.
constexpr Nanos kPrompt = 20 * kMillisecond;
/// A quiet device signs a head one silence later than it could, and that has two more to reach a gateway.
constexpr Nanos kSilencesOfAHeadsWay = 3;
constexpr std::string_view kDetail =
    "its device may have stopped before neighbours could check its clock again (nothing here shows yet that "
    "it "
    "ran on), so it can have been as late as they first saw it";

/// By the later instant, the device or its neighbours would have found a fault that came before the first.
template <class T>
bool is_checked(T instant, std::optional<T> later, const MineRules& rules) {
  return later && Wide{later->ns} - instant.ns > Pace(rules).silence;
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
  std::optional<Unchecked> last;
  for (const Stamp& stamp : entry.stamps) {
    if (const auto when = rough_interval(stamp.answer);
        when && (!last || stamp.answer.counter > last->reading))
      last = {entry.seq, stamp.answer.counter, when->latest, entry.version() > 2};
  }
  if (last) newest_ = std::max(newest_, std::optional(last->reading));
  while (!unchecked_.empty() && is_checked(unchecked_.front().reading, newest_, rules))
    unchecked_.pop_front();
  std::set<DeviceId> dating;
  for (const Receipt& receipt : receipts) {
    const Nanos age = age_by(receipt, entry);
    if (age <= kLongestCopying) dating.insert(receipt.holder);
    if (age <= kPrompt && last && !last->can_be_closed) last.reset();
  }
  // If its counter failed, its neighbours are sound. One that too few have dated has a caution already.
  if (last && std::ssize(dating) > rules.tolerated_faults) unchecked_.push_back(*last);
}

void LastStamps::finish(const LastStamps& journal, MeshTime signed_until, bool was_cut_short,
                        const MineRules& rules) {
  was_cut_short_ = was_cut_short;
  std::erase_if(unchecked_, [&](const Unchecked& each) {
    return is_checked(each.reading, std::max(newest_, journal.newest_), rules) ||
           is_checked(each.time, std::optional(signed_until), rules);
  });
}

void LastStamps::report(const LogId& log, const FlagBook& flags, std::optional<MeshTime> fed_until,
                        const Report& report) const {
  const MineRules& rules = flags.roster().rules();
  const auto heard = flags.readings().find(log);
  const MeshTime reached =
      fed_until ? std::max(flags.reached(), *fed_until) - kSilencesOfAHeadsWay * Pace(rules).silence
                : flags.reached();
  Runs runs(report);
  for (const auto& [seq, reading, time, can_be_closed] : unchecked_) {
    if (heard != flags.readings().end() && is_checked(reading, std::optional(heard->second.latest), rules))
      continue;
    if (was_cut_short_ || (can_be_closed && is_checked(time, std::optional(reached), rules)))
      runs.add({log, seq, seq, std::nullopt, FindingKind::unwitnessed, std::string(kDetail)});
  }
  runs.flush();
}

}  // namespace meshtime::inquiry
