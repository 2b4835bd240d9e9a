// A try that is retired or disowned stands for no event, but it may still have been the first.
#pragma once

#include <map>

#include "inquiry/findings.h"

namespace meshtime::inquiry {

class Judge;

/// By the number of their logs: the stamps whose time may be only that of a retry, for that reason.
std::multimap<DeviceId, Finding> doubts_from_unseen_tries(const Judge& judge);

}  // namespace meshtime::inquiry
