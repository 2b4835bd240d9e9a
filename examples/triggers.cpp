// A seismic sensor: capture the counter at each trigger, and stamp the whole burst afterwards.
#include <iostream>
#include <meshtime/meshtime.hpp>

int main(int argc, char** argv) try {
  const meshtime::Client device(argc > 1 ? argv[1] : nullptr);

  std::vector<meshtime::Event> triggers;
  for (const char* waveform : {"P wave", "S wave", "aftershock"}) {
    const meshtime::Moment at = device.capture();
    // With a key that names the trigger, a retry is the same event.
    const std::string key = std::to_string(at.boot) + ":" + std::to_string(at.counter_ns);
    triggers.push_back({meshtime::sha256(waveform), at, key});
  }

  const std::vector<meshtime::Outcome> outcomes = device.stamp_all(triggers);
  for (const meshtime::Outcome& outcome : outcomes) {
    const meshtime::Stamp& stamp = outcome.stamp();
    std::cout << stamp.id << ", " << stamp.copies << " copies: ";
    if (const auto interval = stamp.answer.interval()) {
      const std::size_t shown = stamp.answer.anchored() ? 30 : 29;  // Only then may it keep its Z.
      std::cout << meshtime::format_utc(interval->earliest_ns).substr(0, shown) << " to "
                << meshtime::format_utc(interval->latest_ns).substr(0, shown)
                << (stamp.answer.anchored() ? "\n" : " (not UTC)\n");
    } else {
      std::cout << stamp.answer.reason() << '\n';
    }
  }
  const bool ordered = outcomes.front().stamp().answer.surely_before(outcomes.back().stamp().answer);
  std::cout << (ordered ? "the P wave surely came first\n" : "cannot tell which came first\n");
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
