#include "host/linux/calendar.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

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
constexpr Nanos kLongestUnread = 600 * kSecond;

bool relies_on_chips(const MineRules& rules) {
  return rules.calendar == CalendarKind::battery && rules.calendar_tick >= kSecond;
}

ChipTies read_ties(const fs::path& file) {
  ChipTies ties;
  std::ifstream in(file);
  for (ChipTies::key_type name = 0; in >> name;) {
    Nanos& reading = ties[name];
    if (!(in >> reading) || reading < kEarliestChipDate || reading > kMaxTime) return {};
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
  if (!ties_of(chips, raw_now()).empty()) {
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
      ties_file_(folder / "chips"),
      run_(oscillator.host() != 0 ? oscillator.host() : random_word()),
      chips_(chips.in_run(run_)),
      readings_(await_chips(chips_, relies_on_chips(rules))),
      kept_ties_(read_ties(ties_file_)),
      read_at_(raw_now()) {
  const ChipTies sound = ties_of(readings_, read_at_);
  std::ranges::stable_sort(readings_, std::greater(), &ChipReading::set_host);
  // A later roster may come to rely on a chip that this start did not wait for.
  const auto chip = std::ranges::find_if(readings_, [&](const ChipReading& each) {
    return relies_on_chips(rules) ? sound.contains(each.name)
                                  : read_at_.ns + each.less_raw >= kEarliestChipDate;
  });
  base_.name = run_;
  if (chip != readings_.end()) {
    base_ = base_for(chip->name, kept_ties_, sound);
    if (chip == readings_.begin() && (chip->set_host || chip->label == "rtc0"))
      base_.aliases.push_back({kUnnamedChip});
    less_raw_ = chip->less_raw;
    lag_ = chip->lag;
    ticked_ = chip->ticked.value_or(read_at_);
  }
  base_.follows_unnamed = follows_unnamed(folder, run_);
  base_.shift = tai_from_posix(read_clock(CLOCK_REALTIME)) - at(raw_now()).ns;
  for (CalendarAlias& alias : base_.aliases) alias.shift += base_.shift;
}

// The device allows for what the two crystals can part by in these few seconds.
Nanos Calendar::lag(RawTime now) const { return ticked_ && now - *ticked_ < kEdgeLasts ? lag_ : kSecond; }

void Calendar::tend(const MineRules& rules, RawTime now) {
  if (now - read_at_ < kLookEvery) return;
  read_at_ = now;
  readings_ = chips_.read();
  const auto own = std::ranges::find(readings_, base_.name, &ChipReading::name);
  if (own != readings_.end() && own->ticked) {
    less_raw_ = own->less_raw;
    lag_ = own->lag;
    ticked_ = own->ticked;
  }
  const ChipTies sound = ties_of(readings_, now);
  keep_ties(sound);
  if (!relies_on_chips(rules)) return;
  if (ticked_ && now - *ticked_ > kLongestUnread)
    throw CounterBroken("the calendar's chip cannot be read", oscillator_.at(now));
  const bool lacks_one =
      !ticked_ || (!sound.contains(base_.name) && oscillator_.at(now).ns > 2 * kFirstReadWithin);
  if (lacks_one && !sound.empty())
    throw CounterBroken("a sound calendar chip has been found", oscillator_.at(now));
}

// Timekeeping does not wait for the disk. Ties that are out of date would be worse than none.
void Calendar::keep_ties(const ChipTies& ties) {
  const bool busy =
      keeping_.valid() && keeping_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
  // Without its own chip they are all that leads back to that, and a lone chip needs none.
  if (busy || !ties.contains(base_.name) || (ties.size() == 1 && kept_ties_.empty()) ||
      !have_moved(kept_ties_, ties))
    return;
  kept_ties_ = ties;
  std::packaged_task<void()> write([ties, file = ties_file_] {
    std::string text;
    for (const auto& [name, reading] : ties) text += fmt::format("{} {}\n", name, reading);
    try {
      publish_file(file, bytes_of(text), Publish::replace);
    } catch (const std::runtime_error&) {
      unlink(file.c_str());
    }
  });
  keeping_ = write.get_future();
  std::thread(std::move(write)).detach();
}

}  // namespace meshtime
