#include "host/os/workers.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace meshtime {

std::size_t usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? static_cast<std::size_t>(CPU_COUNT(&cores)) : 1;
}

void run_jobs(std::size_t threads, std::size_t count, const std::function<void(std::size_t)>& job) {
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    try {
      for (std::size_t index = next++; index < count; index = next++) job(index);
    } catch (...) {
      next = count;
      throw;
    }
  };
  if (threads <= 1) return work();
  std::vector<std::future<void>> workers(std::min(threads, count));
  // One for which no thread can be started runs here, when it is waited for.
  for (auto& worker : workers) worker = std::async(std::launch::async | std::launch::deferred, work);
  for (auto& worker : workers) worker.get();
}

}  // namespace meshtime
