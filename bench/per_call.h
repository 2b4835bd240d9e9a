// Times a call that takes nanoseconds.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "common/base/error.h"
#include "host/os/host_clock.h"

namespace meshtime {

/// Prints the median over rounds of the time for one call, with every thread calling flat out.
template <class Call>
void time_per_call(const char* what, int threads, const Call& call) {
  constexpr int kCalls = 1'000'000;
  constexpr std::size_t kRounds = 9;
  std::vector<double> rounds;
  while (rounds.size() < kRounds) {
    const HostTime start = host_now();
    std::vector<std::jthread> callers;
    while (std::ssize(callers) < threads) {
      callers.emplace_back([&] {
        for (int i = 0; i < kCalls; ++i) ensure(call(), "the timed call succeeds");
      });
    }
    callers.clear();
    rounds.push_back(static_cast<double>(host_now() - start) / kCalls);
  }
  std::sort(rounds.begin(), rounds.end());
  fmt::print("{:<28} {} threads {:7.1f} ns\n", what, threads, rounds[kRounds / 2]);
}

}  // namespace meshtime
