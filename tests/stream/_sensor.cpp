// Stamps its input as a reading, or as an alarm whose delivery it awaits, and prints what it was told.
// Usage: sensor DEVICE LABEL [urgent]
#include <chrono>
#include <iostream>
#include <meshtime/meshtime.hpp>
#include <sstream>

int main(int count, char** words) try {
  if (count < 3) return 2;
  constexpr std::chrono::seconds kTimeout{120};
  std::ostringstream reading;
  reading << std::cin.rdbuf();
  const meshtime::Event event{
      .retry_key = words[2], .label = words[2], .data = reading.str(), .urgent = count > 3};
  const meshtime::Client device(words[1]);
  const meshtime::Stamp stamp = device.stamp(event, kTimeout);
  if (stamp.data != event.data || (event.urgent && !device.wait_delivered(stamp.id, kTimeout))) return 1;
  std::cout << R"({"id": ")" << stamp.id << R"(", "urgent": )" << stamp.urgent << "}\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
