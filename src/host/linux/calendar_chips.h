// The calendar chips that Linux shows. Each is read on a thread of its own, as it may hang on its bus for
// good.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <vector>

#include "host/linux/foreign_clock.h"

namespace meshtime {

/// A chip that loses its power counts again from a date in its maker's past, which is before this: 2025.
inline constexpr Nanos kEarliestChipDate = 1'735'689'600 * kSecond;

struct ChipReading {
  std::uint64_t name = 0;  ///< Of the chip itself. Its number changes with the order in which drivers load.
  std::string label;       ///< As in `rtc0`.
  bool set_host = false;   ///< The kernel set its clock from it.
  bool answered = false;
  Nanos less_raw = 0;  ///< The chip less the raw clock: never more than that, and under a second less.
  std::optional<RawTime> ticked;  ///< When it was last seen to begin a second.
  Nanos lag = kSecond;            ///< By how much `less_raw` can have been too little then.
  bool was_reset =
      false;  ///< It has been seen with no date in this run of the kernel, so it timed no blackout.
  std::vector<std::uint64_t>
      other_names;  ///< Those that it has under a kernel that numbers its bus otherwise.
};

class CalendarChips {
 public:
  explicit CalendarChips(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Looks for chips that have come or gone, and gives what is known of each. It never waits for one.
  std::vector<ChipReading> read();
  /// Readings hold only while the raw clock runs on, so they are dropped when that gets another name.
  CalendarChips& in_run(std::uint64_t run);

 private:
  struct Chip;

  std::filesystem::path folder_;
  std::uint64_t run_ = 0;
  std::map<std::pair<std::string, std::uint64_t>, std::shared_ptr<Chip>> chips_;  ///< By label and name.
};

}  // namespace meshtime
