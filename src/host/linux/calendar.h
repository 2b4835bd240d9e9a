// The host's calendar: what tells a device how long it was off.
#pragma once

#include <filesystem>
#include <future>

#include "host/linux/chip_choice.h"
#include "host/linux/oscillator.h"

namespace meshtime {

inline constexpr const char* kChipsFolder = "/sys/class/rtc";

/// CLOCK_REALTIME gives the date, once, but measures nothing: Linux sets it from a chip at boot, and it then
/// drifts from that without limit. So the calendar follows a chip itself. With no sound chip it follows the
/// raw clock, under a name that ends with this run of the kernel.
class Calendar {
 public:
  /// If the rules rely on chips, it waits a second or so to see that they run. `chips` should outlast the
  /// start, so that the next has the chip that this one found.
  Calendar(const std::filesystem::path& folder, const MineRules& rules, const Oscillator& oscillator,
           CalendarChips& chips);

  /// Never waits for a chip.
  [[nodiscard]] CalendarTime at(RawTime now) const { return {now.ns + less_raw_ + base_.shift}; }
  /// How far that can be behind the chip, were the chip not rounded to seconds.
  [[nodiscard]] Nanos lag(RawTime now) const;
  /// Call before `at`. Throws CounterBroken if the rules rely on chips, and a new start would do better: its
  /// own has long been silent, or it has none and one has come.
  void tend(const MineRules& rules, RawTime now);
  [[nodiscard]] const CalendarBase& base() const { return base_; }
  [[nodiscard]] const std::vector<ChipReading>& chips() const { return readings_; }

 private:
  void keep_ties(const ChipTies& ties);

  const Oscillator& oscillator_;
  std::filesystem::path ties_file_;
  std::uint64_t run_;
  CalendarChips& chips_;
  std::vector<ChipReading> readings_;
  ChipTies kept_ties_;
  std::future<void> keeping_;
  RawTime read_at_;
  std::optional<RawTime> ticked_;  ///< Of the chip that it follows. Absent if there is none.
  Nanos less_raw_ = 0;
  Nanos lag_ = kSecond;
  CalendarBase base_;
};

/// Waits until each chip has answered and, if `running`, been seen to run, but for only a few seconds.
std::vector<ChipReading> await_chips(CalendarChips& chips, bool running);
/// Why the host would not carry the time through a power cut, though the rules say so. Otherwise empty.
std::string calendar_warning(const MineRules& rules, std::span<const ChipReading> chips);

}  // namespace meshtime
