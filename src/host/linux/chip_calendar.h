// The one clock by which a host times a blackout, and what its other clocks say of that. No I/O.
#pragma once

#include <functional>
#include <utility>

#include "device/roster/roster.h"
#include "host/linux/chip_choice.h"

namespace meshtime {

/// Every clock that a host has, at one instant.
struct HostReading {
  RawTime now;
  Nanos date = 0;  ///< CLOCK_REALTIME.
  std::vector<ChipReading> chips;
  Nanos zone = 0;  ///< Its local time less UTC, as far as this process is told.
};

/// What the device's folder shows of the start before this one.
struct LastStart {
  ChipTies ties;                ///< What each chip read at one instant, by the file that 0.5 kept.
  bool follows_unnamed = true;  ///< As in `CalendarBase`.
  bool may_have_set = false;    ///< It was stopped in good order, on a host that may then set a chip.
};

bool relies_on_chips(const MineRules& rules);

/// CLOCK_REALTIME gives the date, once, but measures nothing: Linux sets it from a chip at boot, and it then
/// drifts from that without limit. So the calendar follows a chip itself. With no sound chip it follows the
/// raw clock, under a name that ends with this `run` of the kernel.
class ChipCalendar : public CalendarWitness {
 public:
  ChipCalendar(const MineRules& rules, std::uint64_t run, HostReading first, LastStart last);
  ChipCalendar(const ChipCalendar&) = delete;
  ChipCalendar& operator=(const ChipCalendar&) = delete;

  [[nodiscard]] CalendarTime at(RawTime now) const { return {now.ns + less_raw_ + base_.shift}; }
  /// How far that can be behind the chip, were the chip not rounded to seconds.
  [[nodiscard]] Nanos lag(RawTime now) const;
  /// Returns why a new start would do better, if the rules rely on chips: its own shows a pause, which that
  /// start times as it would a blackout. Or, until the device `has_time`, it has long been silent, or one has
  /// come.
  std::string_view take(const MineRules& rules, HostReading reading, bool has_time);
  [[nodiscard]] RawTime read_at() const { return read_at_; }
  [[nodiscard]] const CalendarBase& base() const { return base_; }
  [[nodiscard]] const std::vector<ChipReading>& chips() const { return host_.chips; }
  /// A chip that may have timed the last blackout is missing, and nothing else has given the device a time.
  [[nodiscard]] bool awaits_a_chip() const { return !awaited_.empty() && !had_time_; }
  /// Its own chip, or else another that is sound, less the raw clock.
  [[nodiscard]] std::optional<Nanos> chip_lead() const;

  [[nodiscard]] Bytes note() const override {
    return encode(ChipNote{run_,
                           host_.now.ns + less_raw_,
                           kept_ties_,
                           kept_date_,
                           {{less_raw_ - unruled_, date_lead() - unruled_}}});
  }
  [[nodiscard]] std::uint32_t edition() const override { return edition_; }
  [[nodiscard]] bool has_lost_count() const override { return lost_count_; }
  [[nodiscard]] bool is_off_date() const override { return is_off_date(less_raw_ + set_by_, 0, zone_); }
  [[nodiscard]] bool holds_a_leap() const override { return doubt_ || wild_since_; }
  std::optional<CalendarLeap> take_leap() override { return std::exchange(leap_, std::nullopt); }
  void rule_on_leap(bool paused) override;
  CalendarVerdict judge(std::uint64_t name, ByteView note) override;

 private:
  [[nodiscard]] bool is_off_date(Nanos less_raw, Nanos leap, Nanos zone_was) const;
  /// Since that reading: of its own chip, or of any if that is not sound.
  [[nodiscard]] std::optional<CalendarLeap> leap_since(const HostReading& last) const;
  /// Notes each chip that has fallen back from the date since that reading.
  void note_falls(const HostReading& last);
  /// Tells the device of any leap. True if nothing can be made of this reading before it has ruled.
  bool awaits_ruling(const HostReading& last);
  /// Adds up what each has gained since that reading. 0 until that shows a pause.
  Nanos pause_by_any_chip(const HostReading& last, const MineRules& rules, std::optional<bool> paused);
  [[nodiscard]] Nanos past_date(Nanos less_raw) const { return host_.now.ns + less_raw - host_.date; }
  [[nodiscard]] Nanos date_lead() const { return host_.date - host_.now.ns; }
  /// How far the chips have leapt with the date since a note of this run, or 0. They may have been set from
  /// it, or have run on through a pause after which it was put right.
  [[nodiscard]] Nanos leap_with_date(const ChipNote& then) const;
  /// Of the chips that are sound. To show a pause, one need not yet have been seen to run.
  [[nodiscard]] ChipTies ties(bool for_a_pause = false) const;
  void keep_ties();
  [[nodiscard]] ChipNote note_of_earlier_release(std::uint64_t name) const;

  LastStart last_;
  std::uint64_t run_;
  HostReading host_;  ///< The last reading that it has taken.
  RawTime read_at_ = host_.now;
  std::optional<CalendarLeap> leap_;
  /// Leaps onto the date that await a ruling. Notes leave them out, so a later start would find them again.
  Nanos unruled_ = 0;
  struct Doubt {
    RawTime until;
    bool paused = true;  ///< Unless the device rules otherwise.
  };
  std::optional<Doubt> doubt_;
  std::optional<RawTime> wild_since_;  ///< It has not yet told the device of that leap.
  struct Fall {
    RawTime at;
    Nanos from = 0;
  };
  std::map<std::uint64_t, Fall> falls_;  ///< By chip. One that comes back has not leapt.
  ChipTies kept_ties_;
  std::optional<Interval<Nanos>> kept_date_;
  std::uint32_t edition_ = 0;
  std::vector<std::uint64_t> awaited_;     ///< Chips without which the last blackout cannot be timed.
  std::map<std::uint64_t, Nanos> gained_;  ///< By chip, beyond any drift, while it follows none.
  bool lost_count_ = false;
  bool had_time_ = false;
  std::optional<RawTime> ticked_;  ///< Of the chip that it follows. Absent if there is none.
  Nanos less_raw_ = 0;
  Nanos first_less_raw_ = 0;
  Nanos set_by_ = 0;  ///< How far that chip has been set in this start. The calendar does not follow that.
  Nanos lag_ = kSecond;
  Nanos zone_ = 0;  ///< In which that chip was first seen, or last set.
  CalendarBase base_;
};

}  // namespace meshtime
