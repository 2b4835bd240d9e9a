// digitizer DEVICE: ties a 6 kHz digitizer to mesh time, dates a sample, and finds the reading for a timer.
#include <ctime>
#include <iostream>
#include <meshtime/meshtime.hpp>

int main(int argc, char** argv) try {
  const meshtime::Client device(argc > 1 ? argv[1] : nullptr);
  meshtime::SampleClock adc(device, 6000, 50);

  // A driver would give these. Here samples 0 and 6000 were a second ago and now.
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  for (const std::int64_t second : {0, 1}) {
    const std::int64_t taken_ns = (now.tv_sec - 1 + second) * 1'000'000'000 + now.tv_nsec;
    adc.tie(second * 6000, device.span_of(CLOCK_MONOTONIC_RAW, taken_ns, std::chrono::microseconds(5)));
  }
  const meshtime::Interval pick = adc.answer(3000).interval().value();
  std::cout << "sample 3000 was taken from " << pick.earliest_ns << " to " << pick.latest_ns << '\n';

  const meshtime::Deadline deadline = device.counter_at(pick.latest_ns + 30'000'000'000);
  std::cout << "a timer set to " << deadline.raw_ns.value() << " would fire from "
            << deadline.late.earliest_ns << " to " << deadline.late.latest_ns
            << " ns after a time 30 s later\n";
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
