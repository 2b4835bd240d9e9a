// The two kinds of failure: input that is wrong, and code that is wrong.
#pragma once

#include <cstdio>
#include <cstdlib>
#include <stdexcept>

namespace meshtime {

/// Bad usage or input. The message names the cause. Programs exit with 2.
struct BadInput : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Well-formed input that does not prove what it claims. Programs exit with 1.
struct NotProven : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Stops the program on a broken invariant, in every build.
inline void ensure(bool holds, const char* invariant) {
  if (holds) return;
  (void)std::fprintf(stderr, "meshtime: broken invariant: %s\n", invariant);
  std::abort();
}

}  // namespace meshtime
