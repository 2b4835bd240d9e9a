// Chooses the answer and the evidence for a stamp.
#pragma once

#include "device/log/context.h"

namespace meshtime {

struct AnswerWithEvidence {
  Answer answer;
  Evidence evidence;
};

/// Evidence changes with each beacon, and is most of what a stamp costs on disks and on the air. So a stamp
/// reuses the last stamp's, as long as that gives the same status and nearly as tight a bound.
class EvidenceChooser {
 public:
  static constexpr Nanos kLongestReuse = 3 * kSecond;
  /// An interval may be wider than the newest evidence allows by a 50th, or by this if it is more.
  static constexpr Nanos kSlack = 3 * kMicrosecond;

  explicit EvidenceChooser(const Context& context) : context_(context) {}

  AnswerWithEvidence at(Counter reading);
  /// Moves a stamp to a later stamp's evidence, if that serves it nearly as well.
  void share(AnswerWithEvidence& backed, const Evidence& later) const;

 private:
  /// The same evidence with its bearings made lean, if that serves.
  [[nodiscard]] AnswerWithEvidence lean(AnswerWithEvidence exact) const;
  /// What other evidence gives, if that is nearly as good.
  [[nodiscard]] std::optional<Answer> answer_from(const Evidence& evidence, const Answer& fresh) const;

  const Context& context_;
  Evidence last_;
  Uptime reuse_until_;
};

}  // namespace meshtime
