#include "host/linux/calendar.h"

#include <sys/stat.h>

#include <condition_variable>
#include <fstream>
#include <thread>

#include "common/base/error.h"
#include "common/base/text.h"
#include "common/utc/utc.h"
#include "host/ipc/page.h"
#include "host/os/entropy.h"
#include "host/os/files.h"
#include "host/store/store.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kChipName = 1;
/// A reading that took longer than this could be too far behind.
constexpr Nanos kSlowestRead = 50 * kMillisecond;
constexpr Nanos kFirstReadWithin = 3 * kSecond;
constexpr Nanos kReadEvery = 4 * kSecond;
constexpr Nanos kLongestUnread = 600 * kSecond;

std::optional<std::uint32_t> number_in(const fs::path& file) {
  std::uint32_t number = 0;
  return std::ifstream(file) >> number ? std::optional(number) : std::nullopt;
}

/// The one from which the kernel set its clock, or else the first.
fs::path chip_among(const fs::path& chips) {
  std::error_code none;
  for (const fs::path& chip : fs::directory_iterator(chips, none)) {
    if (number_in(chip / "hctosys") == 1) return chip;
  }
  return chips / "rtc0";
}

/// Earlier releases saved their instants by CLOCK_REALTIME, which a reboot moves.
bool written_since_boot(const fs::path& folder) {
  std::error_code none;
  const fs::path page = folder / ipc::kPageFile;
  if (fs::is_symlink(page, none) && !fs::exists(page, none)) return false;
  struct stat store {};
  return stat((folder / kStoreFile).c_str(), &store) == 0 &&
         to_nanos(store.st_mtim) > read_clock(CLOCK_REALTIME) - read_clock(CLOCK_BOOTTIME);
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

struct Calendar::Chip {
  std::mutex mutex;
  std::condition_variable changed;
  bool tried = false;
  bool unwanted = false;
  std::optional<RawTime> read_at;
  Nanos less_raw = 0;

  void follow(const fs::path& chips) {
    const fs::path file = chip_among(chips) / "since_epoch";
    int tries_left = 10;
    for (bool done = false; !done;) {
      const RawTime before = raw_now();
      const auto seconds = number_in(file);
      const RawTime after = raw_now();
      std::unique_lock lock(mutex);
      if (seconds && after - before < kSlowestRead) {
        less_raw = *seconds * kSecond - after.ns;
        read_at = after;
      }
      tried = !seconds || read_at || --tries_left == 0;
      changed.notify_all();
      done = tried && (!read_at || changed.wait_for(lock, std::chrono::nanoseconds(kReadEvery),
                                                    [this] { return unwanted; }));
      done = done || unwanted;
    }
  }
};

Calendar::Calendar(const fs::path& folder, Nanos tick, const Oscillator& oscillator, const fs::path& chips)
    : oscillator_(oscillator), chip_(std::make_shared<Chip>()) {
  std::thread([chip = chip_, chips] { chip->follow(chips); }).detach();
  std::unique_lock lock(chip_->mutex);
  chip_->changed.wait_for(lock, std::chrono::nanoseconds(kFirstReadWithin), [this] { return chip_->tried; });
  has_chip_ = chip_->read_at.has_value();
  follows_chip_ = has_chip_ && tick >= kSecond;
  lock.unlock();
  const std::uint64_t this_run = oscillator.host() != 0 ? oscillator.host() : random_word();
  base_ = {.name = follows_chip_ ? kChipName : this_run,
           .follows_unnamed = follows_unnamed(folder, this_run)};
  const Nanos date = tai_from_posix(read_clock(CLOCK_REALTIME));
  base_.shift = date - at(raw_now()).ns;
}

Calendar::~Calendar() {
  const std::lock_guard lock(chip_->mutex);
  chip_->unwanted = true;
  chip_->changed.notify_all();
}

CalendarTime Calendar::at(RawTime now) const {
  const std::lock_guard lock(chip_->mutex);
  return {now.ns + (follows_chip_ ? chip_->less_raw : 0) + base_.shift};
}

bool Calendar::awaits_a_start(const MineRules& rules) const {
  return rules.calendar == CalendarKind::battery && has_chip_ && !follows_chip_ &&
         rules.calendar_tick >= kSecond;
}

void Calendar::require(const MineRules& rules, RawTime now) const {
  if (rules.calendar != CalendarKind::battery) return;
  const std::lock_guard lock(chip_->mutex);
  if (follows_chip_ && now - chip_->read_at.value_or(now) > kLongestUnread)
    throw CounterBroken("the calendar's chip cannot be read", oscillator_.at(now));
}

}  // namespace meshtime
