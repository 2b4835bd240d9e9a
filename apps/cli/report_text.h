// A device's report in words, where `wait` and `status` say the same thing.
#pragma once

#include <string>

#include "device/timekeeper/report.h"

namespace meshtime::cli {

struct Term {
  const char* name = "";
  Nanos size = 0;
  const char* meaning = "";
};

std::vector<Term> list_terms(const BoundTerms& terms);

/// True while the mesh clock owes enough to spoil a delay that is measured on it.
bool is_slewing(const KeeperReport& report);
std::string describe_slew(const KeeperReport& report);

}  // namespace meshtime::cli
