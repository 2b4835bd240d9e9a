// The host's calendar: what tells a device how long it was off.
#pragma once

#include <filesystem>
#include <memory>

#include "common/base/host_clocks.h"
#include "host/linux/oscillator.h"

namespace meshtime {

/// CLOCK_REALTIME gives the date, once, but measures nothing: Linux sets it from the battery's chip at boot,
/// and it then drifts from the chip without limit. So the calendar follows the chip itself. With no chip it
/// follows the raw clock, under a name that ends with this run of the kernel.
class Calendar {
 public:
  /// The chip counts whole seconds, so it serves only while the roster's tick allows for that. `tick` is the
  /// roster's at the start.
  Calendar(const std::filesystem::path& folder, Nanos tick, const Oscillator& oscillator,
           const std::filesystem::path& chips = "/sys/class/rtc");
  ~Calendar();
  Calendar(const Calendar&) = delete;
  Calendar& operator=(const Calendar&) = delete;

  /// Never waits for the chip.
  [[nodiscard]] CalendarTime at(RawTime now) const;
  /// Throws CounterBroken if the roster relies on a chip that has long been unreadable.
  void require(const MineRules& rules, RawTime now) const;
  [[nodiscard]] const CalendarBase& base() const { return base_; }
  [[nodiscard]] bool outlasts_power_cuts() const { return outlasts_power_cuts_; }

 private:
  /// Shared with the thread that reads the chip, which may hang on its bus for good.
  struct Chip;

  const Oscillator& oscillator_;
  std::shared_ptr<Chip> chip_;
  bool has_chip_ = false;
  bool outlasts_power_cuts_ = false;
  CalendarBase base_;
};

}  // namespace meshtime
