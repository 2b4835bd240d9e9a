// Does a job in a copy of this process, so that nothing here is changed by it.
#pragma once

#include <functional>

namespace meshtime::lab {

/// Waits for the job's result. What it throws is printed, and counts as false. There must be no other thread.
bool in_a_copy(const std::function<bool()>& job);

}  // namespace meshtime::lab
