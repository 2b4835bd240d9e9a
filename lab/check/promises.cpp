#include "lab/check/promises.h"

namespace meshtime::check {

Violations check_promises(const Index& index) {
  Violations found;
  check_intervals(index, found);
  check_forecasts(index, found);
  check_clocks(index, found);
  check_records(index, found);
  check_claims(index, found);
  check_flags(index, found);
  check_service(index, found);
  check_losses(index, found);
  if (index.outcome().untimed.empty()) {
    check_deadlines(index, found);
    check_exposure_is_said(index, found);
  }
  check_calm(index, found);
  check_starts(index, found);
  check_drag(index, found);
  return found;
}

}  // namespace meshtime::check
