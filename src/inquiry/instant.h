// An instant as a person types it.
#pragma once

#include <string>

#include "common/base/time.h"

namespace meshtime::inquiry {

/// TAI nanoseconds from a plain number, or from UTC as in `2027-01-04T22:48:18.5Z`. The `T` may be a space,
/// and the fraction and the `Z` may be left out. Throws BadInput.
Nanos parse_instant(const std::string& text);

}  // namespace meshtime::inquiry
