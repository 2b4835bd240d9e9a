// How tightly a wall-clock timestamp that is read 1 ms late is placed on the raw clock. Fails on a wrong
// bound.
#include <fmt/core.h>

#include <thread>
#include <vector>

#include "host/linux/foreign_clock.h"
#include "host/os/host_clock.h"

int main() {
  using namespace meshtime;
  ForeignClock wall(kKernelSlewPpb);
  std::vector<Nanos> widths;
  int wrong = 0;
  for (int i = 0; i < 60; ++i) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    const RawTime before = raw_now();
    const Nanos stamp = read_clock(CLOCK_REALTIME);
    const Interval<RawTime> truth{before, raw_now()};
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    wall.sample();
    const Interval<RawTime> found = wall.history().locate(stamp);
    wrong += found.overlaps(truth) ? 0 : 1;
    widths.push_back(found.half_width());
  }
  std::ranges::sort(widths);
  fmt::print("declared rate {} ppb; half-width p50 {} ns, worst {} ns; {} wrong\n",
             wall.history().last().declared_ppb.value_or(0), widths[widths.size() / 2], widths.back(), wrong);
  return wrong == 0 ? 0 : 1;
}
