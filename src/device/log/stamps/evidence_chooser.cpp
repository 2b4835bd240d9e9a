#include "device/log/stamps/evidence_chooser.h"

#include <algorithm>

#include "device/record/lean_bearing.h"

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
  const Answer exact = context_.time.answer(reading);
  if (!context_.head_confirmed) return {withheld(exact)};
  if (context_.now < reuse_until_) {
    if (const auto older = answer_from(last_, exact)) return {*older, last_};
  }
  const AnswerWithEvidence newest = lean({exact, context_.time.evidence(reading)});
  const Evidence& fresh = newest.evidence;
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
      const auto older = answer_from(mixed, exact);
      if (older) return {*older, last_ = std::move(mixed)};
    }
  }
  return {newest.answer, last_ = fresh};
}

AnswerWithEvidence EvidenceChooser::lean(AnswerWithEvidence exact) const {
  const auto width_of = [](const auto& bounds) { return bounds ? bounds->width() : kMaxTime; };
  const Answer& fresh = exact.answer;
  const Nanos width =
      std::min({width_of(fresh.interval), width_of(fresh.group_interval), width_of(fresh.true_interval)});
  Evidence parts;
  for (const SharedBytes& part : exact.evidence) parts.push_back(lean_part(part, width, context_.roster()));
  const auto answer = parts == exact.evidence ? std::nullopt : answer_from(parts, fresh);
  return answer ? AnswerWithEvidence{*answer, std::move(parts)} : std::move(exact);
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
