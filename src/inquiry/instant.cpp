#include "inquiry/instant.h"

#include "common/base/error.h"
#include "common/base/text.h"
#include "common/utc/utc.h"
#include "device/wire/claim.h"

namespace meshtime::inquiry {

Nanos parse_instant(const std::string& text) {
  if (const auto ns = parse_number<Nanos>(text); ns && *ns >= 0 && *ns <= kMaxTime) return *ns;
  if (const auto instant = parse_utc(text); instant && *instant <= kMaxTime) return *instant;
  throw BadInput("'" + text +
                 "' is not an instant: write UTC, as in 2027-01-04T22:48:18.5Z, or TAI nanoseconds");
}

}  // namespace meshtime::inquiry
