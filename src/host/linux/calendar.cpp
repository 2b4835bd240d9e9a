#include "host/linux/calendar.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <ctime>
#include <fstream>
#include <thread>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/wire/claim.h"
#include "host/ipc/page.h"
#include "host/linux/host_checks.h"
#include "host/os/entropy.h"
#include "host/os/files.h"
#include "host/store/store.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kFirstReadWithin = 3 * kSecond;
constexpr Nanos kLookEvery = kSecond;
constexpr const char* kStoppedFile = "stopped";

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

/// A stop takes the page away, and a power cut leaves it. This start makes another, so it leaves its finding
/// for any that come before the device has a time.
bool may_have_set_a_chip(const fs::path& folder) {
  std::error_code none;
  if (fs::exists(folder / kStoppedFile, none)) return true;
  if (fs::exists(fs::symlink_status(folder / ipc::kPageFile, none)) || !may_set_chips_at_shutdown())
    return false;
  try {
    publish_file(folder / kStoppedFile, {}, Publish::replace);
  } catch (const BadInput&) {
    // Unless it waits for a chip, the device saves what it has found as it starts.
  }
  return true;
}

Nanos local_zone() {
  tzset();
  const std::time_t now = read_clock(CLOCK_REALTIME) / kSecond;
  std::tm local{};
  return localtime_r(&now, &local) != nullptr ? local.tm_gmtoff * kSecond : 0;
}

HostReading read_host(std::vector<ChipReading> chips, std::optional<RawTime> as_of = std::nullopt) {
  const Nanos zone = local_zone();
  const RawTime now = raw_now();
  return {as_of.value_or(now), read_clock(CLOCK_REALTIME) + (as_of.value_or(now) - now), std::move(chips),
          zone};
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
    : Calendar(folder, rules, oscillator, chips, oscillator.host() != 0 ? oscillator.host() : random_word()) {
}

Calendar::Calendar(const fs::path& folder, const MineRules& rules, const Oscillator& oscillator,
                   CalendarChips& chips, std::uint64_t run)
    : ChipCalendar(rules, run, read_host(await_chips(chips.in_run(run), relies_on_chips(rules))),
                   {read_ties(folder / "chips"), follows_unnamed(folder, run),
                    relies_on_chips(rules) && may_have_set_a_chip(folder)}),
      stopped_(folder / kStoppedFile),
      oscillator_(oscillator),
      chips_(chips) {}

// It does not wait for the disk, as a shutdown syncs that.
void Calendar::on_stop_signal() {
  removes_stopped_ = false;
  if (!chips().empty() && may_set_chips_at_shutdown()) std::ofstream(stopped_, std::ios::app).close();
}

void Calendar::tend(const MineRules& rules, RawTime now, const std::function<bool()>& has_time) {
  if (now - read_at() < kLookEvery) return;
  const bool timed = has_time && has_time();
  if (std::error_code none; timed && std::exchange(removes_stopped_, false)) fs::remove(stopped_, none);
  const std::string_view why = take(rules, read_host(chips_.read(), now), timed);
  if (!why.empty()) throw CounterBroken(std::string(why).c_str(), oscillator_.at(now));
}

}  // namespace meshtime
