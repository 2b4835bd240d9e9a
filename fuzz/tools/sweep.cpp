// sanitized-sweep FIRST COUNT THREADS: the sweep with nothing else linked, so that scripts/sanitize builds
// little. It fails on a sanitizer's finding, and on a seed that fails and is not known to.
#include <fmt/format.h>

#include <atomic>
#include <string>

#include "lab/sim/crew.h"
#include "lab/sweep/sweep.h"

int main(int count, char** words) try {
  using namespace meshtime::lab;
  if (count != 4) return 2;
  const std::uint64_t first = std::stoull(words[1]);
  std::atomic<int> status = 0;
  Crew crew(std::stoull(words[3]));
  crew.for_each(crew.size(), std::stoull(words[2]), [&](std::size_t offset) {
    fmt::print(stderr, "seed {}\n", first + offset);
    const TrialResult result = run_trial(draw_trial(first + offset, false));
    for (const std::string& failure : result.failures)
      fmt::print(stderr, "seed {}: {}\n", first + offset, failure);
    if (!result.failures.empty() && !shows_only_a_backlog(result)) status = 1;
  });
  return status;
} catch (const std::exception&) {
  return 2;
}
