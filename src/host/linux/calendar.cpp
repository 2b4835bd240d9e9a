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

/// A daemon that was killed leaves its page, which can be read for as long as the raw clock has run on.
std::optional<LastWord> last_word(const fs::path& folder, const Oscillator& oscillator) {
  ipc::Snapshot page;
  if (Counter theirs; !ipc::PageReader(folder).read(page, theirs)) return std::nullopt;
  const Answer answer = page.outlook.at(page.outlook.base);
  if (!answer.time || !answer.interval) return std::nullopt;
  return LastWord{answer.era, oscillator.at({page.counter.origin + answer.counter.ns}), *answer.interval,
                  *answer.time};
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
  outlasts_power_cuts_ = has_chip_ && tick >= kSecond;
  lock.unlock();
  const std::uint64_t this_run = oscillator.host() != 0 ? oscillator.host() : random_word();
  base_ = {.name = has_chip_ ? kChipName : this_run,
           .follows_unnamed = follows_unnamed(folder, this_run),
           .tick = has_chip_ ? kSecond : 0,
           .last_word = last_word(folder, oscillator)};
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
  return {now.ns + (has_chip_ ? chip_->less_raw : 0) + base_.shift};
}

void Calendar::require(const MineRules& rules, RawTime now) const {
  if (rules.calendar != CalendarKind::battery || rules.calendar_tick < base_.tick) return;
  const std::lock_guard lock(chip_->mutex);
  if (has_chip_ && now - chip_->read_at.value_or(now) > kLongestUnread)
    throw CounterBroken("the calendar's chip cannot be read", oscillator_.at(now));
}

}  // namespace meshtime
