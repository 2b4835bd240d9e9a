#include "device/lineage/evidence_chooser.h"

namespace meshtime {
namespace {

template <class T>
bool nearly_as_tight(const std::optional<Interval<T>>& older, const std::optional<Interval<T>>& newer) {
  if (!older || !newer) return !older && !newer;
  return older->overlaps(*newer) &&
         older->width() <= newer->width() + std::max(EvidenceChooser::kSlack, newer->width() / 25);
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
  Evidence evidence = context_.time.evidence(reading);
  if (evidence == last_) return {answer, last_};
  if (answer.time && context_.now < reuse_until_) {
    if (auto older = context_.time.rederive(answer, last_); older && nearly_as_good(*older, answer)) {
      older->reason = answer.reason;
      return {*older, last_};
    }
  }
  last_ = std::move(evidence);
  reuse_until_ = context_.now + kLongestReuse;
  return {answer, last_};
}

}  // namespace meshtime
