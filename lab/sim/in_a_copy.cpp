#include "lab/sim/in_a_copy.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <system_error>

namespace meshtime::lab {

bool in_a_copy(const std::function<bool()>& job) {
  (void)std::fflush(nullptr);
  const pid_t copy = fork();
  if (copy == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    bool passed = false;
    try {
      passed = job();
    } catch (const std::exception& error) {
      fmt::print(stderr, "{}\n", error.what());
    }
    (void)std::fflush(nullptr);
    _exit(passed ? 0 : 1);
  }
  int status = 0;
  if (copy < 0 || waitpid(copy, &status, 0) < 0)
    throw std::system_error(errno, std::generic_category(), "cannot copy the simulator");
  if (WIFSIGNALED(status)) fmt::print(stderr, "A branch was ended: {}\n", strsignal(WTERMSIG(status)));
  return status == 0;
}

}  // namespace meshtime::lab
