// Times as people type and read them, in any zone. CCTZ knows the calendar and the zones.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "common/base/time.h"

namespace meshtime {

class Zone {
 public:
  Zone() = default;
  /// `UTC`, an offset such as `+10:00`, or a name such as `Australia/Brisbane`. Throws BadInput.
  explicit Zone(std::string name);

  [[nodiscard]] const std::string& name() const { return name_; }
  /// True time, as in `2027-01-15T18:04:23.000029046+10:00`. In UTC it ends with `Z`. It has no offset
  /// unless `utc_is_known`.
  [[nodiscard]] std::string format(Nanos tai_ns) const;
  /// Mesh time that is not known to be true time: the same, without the offset that would claim so.
  [[nodiscard]] std::string format_unproven(Nanos tai_ns) const;

 private:
  [[nodiscard]] std::string with_offset(Nanos tai_ns) const;

  std::string name_ = "UTC";
};

/// What a time without a date takes its day from.
struct DayHint {
  Interval<Nanos> span;
  std::string typed;  ///< The text that it was read from, if any.
};

using DefaultDay = std::function<std::optional<DayHint>()>;

/// The TAI nanoseconds that a text stands for: a whole day for a bare date, else one instant. It is in `zone`
/// unless it names its own. docs/inquiry.md lists the forms. Throws BadInput for anything that could be read
/// in two ways.
Interval<Nanos> parse_time(const std::string& text, const Zone& zone, const DefaultDay& day = nullptr);

}  // namespace meshtime
