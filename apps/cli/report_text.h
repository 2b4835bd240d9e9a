// A device's report in words, where `wait` and `status` say the same thing.
#pragma once

#include <string>

#include "device/timekeeper/report.h"
#include "host/monitor/terms.h"

namespace meshtime::cli {

using monitor::list_terms;
using monitor::Term;

inline constexpr const char* kThinAdvice =
    "too few fixed neighbours to keep a tight bound beside one liar. Add or move devices until this one "
    "hears three nearer the datum, since the faults that a roster tolerates are fixed once it is made";

/// The most pressing thing for an operator to do; empty if there is none.
std::string advice_on(const KeeperReport& report);

/// True while this device's clock, or the whole mine's, is slewed enough to spoil a delay that is measured on
/// it.
bool is_slewing(const KeeperReport& report);
std::string describe_slew(const KeeperReport& report);

}  // namespace meshtime::cli
