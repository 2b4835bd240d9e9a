#include "host/linux/calendar.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "common/base/error.h"
#include "common/base/text.h"
#include "common/utc/utc.h"
#include "device/wire/claim.h"
#include "host/ipc/page.h"
#include "host/os/entropy.h"
#include "host/os/files.h"
#include "host/store/store.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

/// Version 0.4 gave this name to the chip that set the host's clock, or else to rtc0.
constexpr std::uint64_t kUnnamedChip = 1;
constexpr Nanos kFirstReadWithin = 3 * kSecond;
constexpr Nanos kLookEvery = kSecond;
/// A tie has this much room, so that it is not saved again at every reading.
constexpr Nanos kTieRoom = 15 * kMillisecond;
/// Those of 0.5 were saved again once they had moved by 100 ms.
constexpr Nanos kEarlierTieRoom = 120 * kMillisecond;
constexpr Nanos kLongestUnread = 600 * kSecond;

bool relies_on_chips(const MineRules& rules) {
  return rules.calendar == CalendarKind::battery && rules.calendar_tick >= kSecond;
}

ChipTies read_ties(const fs::path& file) {
  ChipTies ties;
  std::ifstream in(file);
  for (ChipTies::key_type name = 0; in >> name;) {
    Nanos reading = 0;
    if (!(in >> reading) || reading < kEarliestChipDate || reading > kMaxTime / 2) return {};
    ties[name] = {reading, reading};
  }
  return ties;
}

/// Earlier releases saved their instants by CLOCK_REALTIME, which a reboot moves.
bool written_since_boot(const fs::path& folder) {
  std::error_code none;
  const fs::path page = folder / ipc::kPageFile;
  if (fs::is_symlink(page, none) && !fs::exists(page, none)) return false;
  const Nanos now = read_clock(CLOCK_REALTIME);
  const auto written = [](const fs::path& path) {
    struct stat status {};
    return stat(path.c_str(), &status) == 0 ? to_nanos(status.st_mtim) : 0;
  };
  // A clock that ran ahead can put a write from before the reboot after it. If that could turn time back, it
  // also puts the last write, or the stop that took the page away, in the future.
  const Nanos store = written(folder / kStoreFile);
  return store > now - read_clock(CLOCK_BOOTTIME) && std::max(store, written(folder)) <= now;
}

/// The first start itself writes to the store, so only it can tell. It leaves its finding for the rest.
bool follows_unnamed(const fs::path& folder, std::uint64_t this_run) {
  const fs::path note = folder / "first-run";
  if (std::uint64_t run = 0; std::ifstream(note) >> run) return run == this_run;
  const bool follows = written_since_boot(folder);
  try {
    publish_file(note, bytes_of(std::to_string(follows ? this_run : 0) + "\n"), Publish::replace);
  } catch (const BadInput&) {
    // The device writes its state again as it starts, which a full disk allows.
  }
  return follows;
}

}  // namespace

std::vector<ChipReading> await_chips(CalendarChips& chips, bool running) {
  const auto ready = [&](const ChipReading& chip) {
    return running ? chip.ticked.has_value() : chip.answered;
  };
  for (const RawTime end = raw_now() + kFirstReadWithin;;
       std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
    std::vector<ChipReading> readings = chips.read();
    if (std::ranges::all_of(readings, ready) || raw_now() > end) return readings;
  }
}

std::string calendar_warning(const MineRules& rules, std::span<const ChipReading> chips) {
  if (rules.calendar != CalendarKind::battery) return "";
  std::string why = chips.empty() ? "this host has no chip" : "";
  for (const ChipReading& chip : chips)
    why += fmt::format("{}the chip {} {}", why.empty() ? "" : " and ", chip.label, fault_of(chip, raw_now()));
  if (std::ranges::any_of(chips, [](const ChipReading& chip) { return fault_of(chip, raw_now()).empty(); })) {
    if (relies_on_chips(rules)) return "";
    why = "this host's chip counts only whole seconds, which is coarser than the roster's tick";
  }
  return fmt::format(
      "the roster rates calendars as kept by a battery, but {}. So this device will not carry the time "
      "through a power cut",
      why);
}

Calendar::Calendar(const fs::path& folder, const MineRules& rules, const Oscillator& oscillator,
                   CalendarChips& chips)
    : oscillator_(oscillator),
      earlier_ties_(read_ties(folder / "chips")),
      run_(oscillator.host() != 0 ? oscillator.host() : random_word()),
      chips_(chips.in_run(run_)),
      readings_(await_chips(chips_, relies_on_chips(rules))),
      read_at_(raw_now()) {
  std::ranges::stable_sort(readings_, std::greater(), &ChipReading::set_host);
  // A later roster may come to rely on a chip that this start did not wait for.
  const auto chip = std::ranges::find_if(readings_, [&](const ChipReading& each) {
    return relies_on_chips(rules) ? fault_of(each, read_at_).empty()
                                  : read_at_.ns + each.less_raw >= kEarliestChipDate;
  });
  base_ = {.name = run_, .follows_unnamed = follows_unnamed(folder, run_), .witness = this};
  if (chip != readings_.end()) {
    base_.name = chip->name;
    base_.tick = kSecond;
    first_less_raw_ = less_raw_ = chip->less_raw;
    lag_ = chip->lag;
    ticked_ = chip->ticked.value_or(read_at_);
  }
  base_.shift = tai_from_posix(read_clock(CLOCK_REALTIME)) - at(raw_now()).ns;
  keep_ties();
}

// The device allows for what the two crystals can part by in these few seconds.
Nanos Calendar::lag(RawTime now) const {
  if (!ticked_) return kMillisecond;
  return now - *ticked_ < kEdgeLasts ? lag_ : kSecond;
}

// A chip is set from the host's clock. That stands still with the counter, so a chip that leaps ahead of it
// may have run on through a pause, and the device must see that.
void Calendar::follow(const ChipReading& chip) {
  const Nanos leap = chip.less_raw - set_by_ - less_raw_;
  const Nanos past_host = raw_now().ns + chip.less_raw - read_clock(CLOCK_REALTIME);
  // Some tools round down to the second.
  if (std::abs(leap) > kSecond && past_host > -2 * kSecond && past_host < kSecond) set_by_ += leap;
  less_raw_ = chip.less_raw - set_by_;
  lag_ = chip.lag;
  ticked_ = chip.ticked;
}

void Calendar::tend(const MineRules& rules, RawTime now, const std::function<bool()>& has_time) {
  if (now - read_at_ < kLookEvery) return;
  read_at_ = now;
  readings_ = chips_.read();
  const auto own = std::ranges::find(readings_, base_.name, &ChipReading::name);
  const bool own_is_sound = own != readings_.end() && fault_of(*own, now).empty();
  if (own_is_sound) follow(*own);
  keep_ties();
  // What it saves from then on is tied to whatever chips there are, and a new start would break its
  // forecasts.
  had_time_ = had_time_ || (has_time && has_time());
  if (!relies_on_chips(rules) || had_time_) return;
  if (ticked_ && now - *ticked_ > kLongestUnread)
    throw CounterBroken("the calendar's chip cannot be read", oscillator_.at(now));
  const auto is_new = [&](const ChipReading& chip) {
    return fault_of(chip, now).empty() && (!ticked_ || std::ranges::count(awaited_, chip.name) > 0) &&
           !chip.was_reset;
  };
  if (std::ranges::any_of(readings_, is_new))
    throw CounterBroken("a sound calendar chip has been found", oscillator_.at(now));
}

ChipTies Calendar::ties() const {
  ChipTies ties;
  for (const ChipReading& chip : readings_) {
    if (!fault_of(chip, read_at_).empty()) continue;
    const Nanos ahead = chip.less_raw - less_raw_;
    ties[chip.name] = chip.name == base_.name ? Interval<Nanos>{set_by_, set_by_}
                                              : Interval<Nanos>{ahead - lag(read_at_), ahead + chip.lag};
  }
  return ties;
}

void Calendar::keep_ties() {
  ChipTies kept = kept_ties_;
  for (auto& [name, tie] : kept) tie = kUntied;
  for (const auto& [name, tie] : ties()) {
    const Interval<Nanos> roomy = tie.widened(name == base_.name ? 0 : kTieRoom);
    const auto last = kept_ties_.find(name);
    const bool holds =
        last != kept_ties_.end() && last->second.holds(tie) && last->second.width() <= 2 * roomy.width();
    kept[name] = holds ? last->second : roomy;
  }
  if (std::exchange(kept_ties_, kept) != kept) ++edition_;
}

ChipNote Calendar::note_of_earlier_release(std::uint64_t name) const {
  for (const ChipReading& chip : readings_) {
    if (name == kUnnamedChip && (chip.set_host || chip.label == "rtc0")) name = chip.name;
  }
  const auto own = earlier_ties_.find(name);
  ChipNote note{.reading = own != earlier_ties_.end() ? own->second.earliest : 0, .ties = {{name, {}}}};
  for (const auto& [other, reading] : note.reading != 0 ? earlier_ties_ : ChipTies()) {
    const Nanos ahead = reading.earliest - note.reading;
    note.ties.try_emplace(other, Interval<Nanos>{ahead, ahead}.widened(kEarlierTieRoom));
  }
  return note;
}

CalendarVerdict Calendar::judge(std::uint64_t name, ByteView note) {
  const auto then = note.empty() ? note_of_earlier_release(name) : decode_chip_note(note);
  if (!then) return {};
  const ChipNote now{run_, read_at_.ns + less_raw_, ties()};
  std::vector<std::uint64_t> failed;
  for (const ChipReading& chip : readings_) {
    if (chip.was_reset) failed.push_back(chip.name);
  }
  CalendarVerdict verdict = judge_chips(*then, now, failed);
  for (const auto& [chip, tie] : then->ties) {
    if (now.ties.contains(chip) || std::ranges::count(failed, chip) > 0) continue;
    if (verdict.pending && then->run != run_) awaited_.push_back(chip);
    // One that a whole run of the kernel has not seen has been taken out.
    if (!note.empty() && (tie != kUntied || then->run == run_)) kept_ties_[chip] = kUntied;
  }
  // The device may have read the calendar before its chip was trimmed, or after.
  if (verdict.ahead)
    verdict.ahead = verdict.ahead->widened(std::abs(less_raw_ - first_less_raw_) + std::abs(set_by_));
  return verdict;
}

}  // namespace meshtime
