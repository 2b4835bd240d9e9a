#include "host/linux/calendar.h"

#include <sys/stat.h>

#include <fstream>

#include "common/utc/utc.h"
#include "host/ipc/page.h"
#include "host/os/entropy.h"
#include "host/store/store.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kChipName = 1;
/// The chip may be on a slow bus.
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

}  // namespace

Calendar::Calendar(const fs::path& folder, Nanos tick, const Oscillator& oscillator, const fs::path& chips)
    : chip_(chip_among(chips)) {
  if (tick < kSecond || !read_chip(raw_now())) chip_.clear();
  const std::uint64_t this_run = oscillator.host() != 0 ? oscillator.host() : random_word();
  base_ = {.name = chip_.empty() ? this_run : kChipName, .follows_unnamed = written_since_boot(folder)};
  base_.shift = tai_from_posix(read_clock(CLOCK_REALTIME)) - (raw_now().ns + less_raw_);
}

bool Calendar::read_chip(RawTime now) {
  tried_at_ = now;
  const auto seconds = number_in(chip_ / "since_epoch");
  if (!seconds) return false;
  read_at_ = now;
  less_raw_ = *seconds * kSecond - raw_now().ns;
  return true;
}

CalendarTime Calendar::at(RawTime now) {
  if (!chip_.empty() && now - tried_at_ >= kReadEvery && !read_chip(now) && now - read_at_ > kLongestUnread)
    throw CounterBroken("the calendar's chip cannot be read");
  return {now.ns + less_raw_ + base_.shift};
}

}  // namespace meshtime
