// The host's calendar: what tells a device how long it was off.
#pragma once

#include <filesystem>
#include <functional>

#include "host/linux/chip_choice.h"
#include "host/linux/oscillator.h"

namespace meshtime {

inline constexpr const char* kChipsFolder = "/sys/class/rtc";

/// CLOCK_REALTIME gives the date, once, but measures nothing: Linux sets it from a chip at boot, and it then
/// drifts from that without limit. So the calendar follows a chip itself. With no sound chip it follows the
/// raw clock, under a name that ends with this run of the kernel.
class Calendar final : public CalendarWitness {
 public:
  /// If the rules rely on chips, it waits a second or so to see that they run. `chips` should outlast the
  /// start, so that the next has the chip that this one found.
  Calendar(const std::filesystem::path& folder, const MineRules& rules, const Oscillator& oscillator,
           CalendarChips& chips);
  Calendar(const Calendar&) = delete;
  Calendar& operator=(const Calendar&) = delete;

  /// Never waits for a chip.
  [[nodiscard]] CalendarTime at(RawTime now) const { return {now.ns + less_raw_ + base_.shift}; }
  /// How far that can be behind the chip, were the chip not rounded to seconds.
  [[nodiscard]] Nanos lag(RawTime now) const;
  /// Call before `at`. Throws CounterBroken if the rules rely on chips, and a new start would do better: its
  /// own has long been silent, or it has none and one has come. Once the device `has_time`, none would.
  void tend(const MineRules& rules, RawTime now, const std::function<bool()>& has_time = {});
  [[nodiscard]] const CalendarBase& base() const { return base_; }
  [[nodiscard]] const std::vector<ChipReading>& chips() const { return readings_; }

  [[nodiscard]] Bytes note() const override {
    return encode(ChipNote{run_, read_at_.ns + less_raw_, kept_ties_});
  }
  [[nodiscard]] std::uint32_t edition() const override { return edition_; }
  CalendarVerdict judge(std::uint64_t name, ByteView note) override;

 private:
  void follow(const ChipReading& chip);
  /// Of the chips that are sound.
  [[nodiscard]] ChipTies ties() const;
  void keep_ties();
  [[nodiscard]] ChipNote note_of_earlier_release(std::uint64_t name) const;

  const Oscillator& oscillator_;
  ChipTies earlier_ties_;  ///< What each chip read at one instant, by the file that 0.5 kept.
  std::uint64_t run_;
  CalendarChips& chips_;
  std::vector<ChipReading> readings_;
  ChipTies kept_ties_;
  std::uint32_t edition_ = 0;
  std::vector<std::uint64_t> awaited_;  ///< Chips without which the last blackout cannot be timed.
  bool had_time_ = false;
  RawTime read_at_;
  std::optional<RawTime> ticked_;  ///< Of the chip that it follows. Absent if there is none.
  Nanos less_raw_ = 0;
  Nanos first_less_raw_ = 0;
  Nanos set_by_ = 0;  ///< How far that chip has been set in this start. The calendar does not follow that.
  Nanos lag_ = kSecond;
  CalendarBase base_;
};

/// Waits until each chip has answered and, if `running`, been seen to run, but for only a few seconds.
std::vector<ChipReading> await_chips(CalendarChips& chips, bool running);
/// Why the host would not carry the time through a power cut, though the rules say so. Otherwise empty.
std::string calendar_warning(const MineRules& rules, std::span<const ChipReading> chips);

}  // namespace meshtime
