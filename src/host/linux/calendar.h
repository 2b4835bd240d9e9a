// The host's calendar: what tells a device how long it was off.
#pragma once

#include <filesystem>
#include <functional>

#include "host/linux/chip_calendar.h"
#include "host/linux/oscillator.h"

namespace meshtime {

inline constexpr const char* kChipsFolder = "/sys/class/rtc";

/// Reads the host's clocks for a `ChipCalendar`.
class Calendar final : public ChipCalendar {
 public:
  /// If the rules rely on chips, it waits a second or so to see that they run. `chips` should outlast the
  /// start, so that the next has the chip that this one found.
  Calendar(const std::filesystem::path& folder, const MineRules& rules, const Oscillator& oscillator,
           CalendarChips& chips);

  /// Call before `at`. It never waits for a chip. Throws CounterBroken if a new start would do better.
  void tend(const MineRules& rules, RawTime now, const std::function<bool()>& has_time = {});
  /// A shutdown may kill the daemon while it hands over, and then set a chip.
  void on_stop_signal();

 private:
  Calendar(const std::filesystem::path& folder, const MineRules& rules, const Oscillator& oscillator,
           CalendarChips& chips, std::uint64_t run);

  std::filesystem::path stopped_;
  bool removes_stopped_ = true;
  const Oscillator& oscillator_;
  CalendarChips& chips_;
};

/// Waits until each chip has answered and, if `running`, been seen to run, but for only a few seconds.
std::vector<ChipReading> await_chips(CalendarChips& chips, bool running);
/// Why the host would not carry the time through a power cut, though the rules say so. Otherwise empty.
std::string calendar_warning(const MineRules& rules, std::span<const ChipReading> chips);

}  // namespace meshtime
