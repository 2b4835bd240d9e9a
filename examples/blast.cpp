// blast DEVICE: waits for a tight bound, counts down on whole tenths of a second, and fires at a mesh time.
#include <iostream>
#include <meshtime/meshtime.hpp>

int main(int argc, char** argv) try {
  using std::chrono::milliseconds;
  const meshtime::Client device(argc > 1 ? argv[1] : nullptr);
  if (!device.wait(milliseconds(20), std::chrono::seconds(60))) throw std::runtime_error("not synchronized");

  meshtime::Ticker ticker(milliseconds(100));
  std::int64_t last_tick = 0;
  for (int left = 3; left > 0; --left) {
    last_tick = device.tick(ticker).target_ns;
    std::cout << left << "...\n";
  }
  const meshtime::Wakeup woke = device.sleep_until(last_tick + 25'000'000);
  // A real controller would hold its fire if these were outside its limits.
  std::cout << "fired from " << woke.late.earliest_ns << " to " << woke.late.latest_ns
            << " ns after the time\n";
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
