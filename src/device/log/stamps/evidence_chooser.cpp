#include "device/log/stamps/evidence_chooser.h"

#include <algorithm>

namespace meshtime {
namespace {

/// Older evidence knows nothing of what has widened the answer since, so it must not be much tighter either.
template <class T>
bool nearly_as_tight(const std::optional<Interval<T>>& older, const std::optional<Interval<T>>& newer) {
  if (!older || !newer) return !older && !newer;
  return older->overlaps(*newer) &&
         std::abs(older->width() - newer->width()) <= std::max(EvidenceChooser::kSlack, newer->width() / 50);
}

bool nearly_as_good(const Answer& older, const Answer& newer) {
  return older.status == newer.status && older.anchored == newer.anchored && older.group == newer.group &&
         nearly_as_tight(older.interval, newer.interval) &&
         nearly_as_tight(older.group_interval, newer.group_interval) &&
         nearly_as_tight(older.true_interval, newer.true_interval);
}

}  // namespace

AnswerWithEvidence EvidenceChooser::at(Counter reading) {
  const Answer answer = context_.time.answer(reading);
  if (!context_.head_confirmed) return {withheld(answer)};
  const Evidence fresh = context_.time.evidence(reading);
  if (fresh == last_) return {answer, last_};
  if (context_.now < reuse_until_) {
    if (const auto older = answer_from(last_, answer)) return {*older, last_};
  }
  reuse_until_ = context_.now + kLongestReuse;
  // The datum's lines need not be sent if they are the last stamp's, or old enough to have reached everybody.
  const auto common = std::find_if(fresh.begin(), fresh.end(),
                                   [&](const SharedBytes& part) { return context_.time.is_common(*part); });
  if (const auto place = static_cast<std::size_t>(common - fresh.begin()); common != fresh.end()) {
    for (const SharedBytes& part :
         {place < last_.size() ? last_[place] : nullptr, context_.settled_common_part()}) {
      if (!part || !context_.time.is_common(*part)) continue;
      Evidence mixed = fresh;
      mixed[place] = part;
      const auto older = answer_from(mixed, answer);
      if (older) return {*older, last_ = std::move(mixed)};
    }
  }
  return {answer, last_ = fresh};
}

void EvidenceChooser::share(AnswerWithEvidence& backed, const Evidence& later) const {
  if (backed.evidence == later) return;
  const auto answer = answer_from(later, backed.answer);
  if (answer) backed = {*answer, later};
}

std::optional<Answer> EvidenceChooser::answer_from(const Evidence& evidence, const Answer& fresh) const {
  auto older = fresh.time ? context_.time.rederive(fresh, evidence) : std::nullopt;
  if (!older || !nearly_as_good(*older, fresh)) return std::nullopt;
  older->reason = fresh.reason;
  return older;
}

}  // namespace meshtime
