// Folds the tries of one retry key into one event. verifier/tries.py must choose the same.
#pragma once

#include "inquiry/judge/judge.h"

namespace meshtime::inquiry {

/// An event that was stamped more than once.
struct Tries {
  StampId first;                ///< The earliest that is known, which stands for the event.
  std::vector<StampId> others;  ///< In order of id.
  std::string caution;          ///< Why the event's time is in doubt, if one of those may have come first.
  bool has_undated = false;     ///< Some try has no date of its own.
  std::set<StampId> read;       ///< All that this rests on: the tries, and any stamps that date their starts.

  /// What that means for one of the tries.
  void add_to(Judgement& judgement, const StampId& stamp) const;
};

/// Of one device. A stamp whose signature fails, or that a revocation disowns, is a try of nothing: it could
/// otherwise take a sound one's place.
class TryBook {
 public:
  TryBook() = default;
  TryBook(const Judge& judge, DeviceId device);

  /// Null unless the stamp's event has another try.
  [[nodiscard]] const Tries* of(const StampId& stamp) const;
  /// The stamps that stand for events whose time is in doubt.
  [[nodiscard]] std::vector<StampId> doubted() const;
  /// All that the events with a try in that span rest on.
  [[nodiscard]] std::set<StampId> read_for(const LogSpan& span) const;
  /// All that the events with tries under several numbers rest on.
  [[nodiscard]] std::set<StampId> read_across_numbers() const;
  /// The tries under this number of each event that has several there, and any with no date.
  [[nodiscard]] std::vector<std::set<StampId>> with_undated(DeviceId number) const;

 private:
  std::map<StampId, std::shared_ptr<const Tries>> events_;
};

}  // namespace meshtime::inquiry
