// What a record's evidence says that each of its bounds comes from.
#pragma once

#include <functional>

#include "inquiry/trace/round.h"

namespace meshtime::inquiry {

enum class Traced : std::uint8_t { mine, group, true_time };

struct Source {
  Traced scale = Traced::mine;
  /// If not, the stamp had only an ageing memory of this source, which may be out of reach.
  bool required = true;
  Origin origin;
  Counter surveyed;    ///< When the issuer last measured it.
  RulerBounds stated;  ///< At the stamp's reading.
  /// Turns bounds on the rulers into time, by the datum's lines as the record gives them.
  std::function<std::optional<Interval<Nanos>>(const RulerBounds&)> time_of;
};

/// For a record that has been verified.
std::vector<Source> sources_of(const Record& record, Verifier& verifier);

}  // namespace meshtime::inquiry
