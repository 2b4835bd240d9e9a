#include "host/linux/calendar_chips.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <fstream>
#include <mutex>
#include <regex>
#include <thread>
#include <utility>

#include "common/base/random.h"
#include "host/os/descriptor.h"
#include "host/os/host_clock.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kReadEvery = 2 * kSecond;
constexpr Nanos kPollEvery = 10 * kMillisecond;
/// Each millisecond by which a second is misplaced is four seconds of waiting after a blackout.
constexpr Nanos kFinestPoll = 400 * kMicrosecond;
/// A second that began within a longer span than this is not placed well enough.
constexpr Nanos kVaguestEdge = 400 * kMillisecond;
constexpr int kMostBuses = 256;

/// Sets `errno` if there is none.
std::optional<std::uint32_t> number_in(const fs::path& file) {
  const Descriptor in(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 32> text{};
  const ssize_t size = in ? read(in.get(), text.data(), text.size()) : -1;
  if (size < 0) return std::nullopt;
  std::uint32_t number = 0;
  if (std::from_chars(text.data(), text.data() + size, number).ec == std::errc()) return number;
  errno = ENODATA;
  return std::nullopt;
}

std::string device_of(const fs::path& chip) {
  std::error_code none;
  return fs::read_symlink(chip / "device", none).filename();
}

/// Its driver, and its place on its bus.
std::string description_of(const fs::path& chip) {
  std::string text;
  std::getline(std::ifstream(chip / "name"), text);
  text += device_of(chip);
  return text.empty() ? chip.filename().string() : text;
}

std::uint64_t hash_of(std::string_view text) {
  std::uint64_t name = 0;
  for (const char letter : text) name = mix(name + static_cast<std::uint8_t>(letter));
  return name;
}

std::uint64_t name_of(const fs::path& chip) { return hash_of(description_of(chip)); }

/// Linux numbers buses, and devices that have no address, as it finds them: the 1 of `1-0068`, `spi1.0`,
/// `00:01` and `rk808-rtc.1.auto`.
std::vector<std::uint64_t> other_names_of(const fs::path& chip) {
  const std::string device = device_of(chip);
  std::smatch parts;
  if (!std::regex_match(device, parts, std::regex(R"((|spi|00:|.*\.)(\d+)(-[0-9a-f]{4}|\.\d+|\.auto|))")))
    return {};
  const std::string description = description_of(chip);
  std::vector<std::uint64_t> names;
  for (int number = 0; number < kMostBuses; ++number) {
    const std::string other = parts.str(1) +
                              (parts[1] == "00:" ? fmt::format("{:02x}", number) : std::to_string(number)) +
                              parts.str(3);
    std::string text = description;
    for (auto at = text.find(device); at != std::string::npos; at = text.find(device, at + other.size()))
      text.replace(at, device.size(), other);
    names.push_back(hash_of(text));
  }
  return names;
}

void sleep_for(Nanos span) { std::this_thread::sleep_for(std::chrono::nanoseconds(span)); }

}  // namespace

struct CalendarChips::Chip {
  fs::path path;
  std::mutex mutex;
  ChipReading reading;
  bool read_zero = false;
  bool sought = false;

  /// Reads come closer together as the next second is due. The first may come at any time.
  [[nodiscard]] Nanos poll_gap(bool first) const {
    if (!reading.ticked) return first ? 2 * kFinestPoll : kPollEvery;
    const Nanos phase = (raw_now() - *reading.ticked + reading.lag / 2) % kSecond;
    return std::clamp((std::min(phase, kSecond - phase) - reading.lag / 2) / 2, kFinestPoll, kPollEvery);
  }

  /// A bus that is not ready reads as zero too. But then the chip's date does not come from the host's.
  bool shows_a_reset(std::uint32_t seconds) {
    const bool set = std::exchange(read_zero, seconds == 0) &&
                     std::abs(seconds * kSecond - read_clock(CLOCK_REALTIME)) < 2 * kSecond;
    return set || (seconds != 0 && seconds * kSecond < kEarliestChipDate);
  }

  /// A chip counts whole seconds, so it is read until it begins another. Returns how long to rest.
  Nanos find_edge() {
    std::optional<std::pair<std::uint32_t, RawTime>> last;
    const bool first = !std::exchange(sought, true);
    for (const RawTime end = raw_now() + kSecond + kVaguestEdge; raw_now() < end;
         sleep_for(poll_gap(first))) {
      const RawTime before = raw_now();
      const auto seconds = number_in(path / "since_epoch");
      // Drivers give that error for a chip that says that it has lost its power.
      const bool invalid = !seconds && errno == EINVAL;
      const RawTime after = raw_now();
      if (invalid || (seconds && shows_a_reset(*seconds))) {
        const bool same = name_of(path) == reading.name;
        const std::lock_guard lock(mutex);
        reading.was_reset = reading.was_reset || same;
      }
      if (!seconds && !last) return kSecond / 2;
      if (!seconds) continue;
      // The kernel asks the chip at each read, at some instant between the call and its return.
      const Nanos lag = last && *seconds == last->first + 1 ? after - last->second : kSecond;
      const bool edge = lag < kVaguestEdge;
      last = {*seconds, before};
      // Another chip may have taken its number.
      if ((reading.answered && !edge) || name_of(path) != reading.name) continue;
      const std::lock_guard lock(mutex);
      reading.answered = true;
      reading.less_raw = *seconds * kSecond - after.ns;
      if (!edge) continue;
      reading.ticked = after;
      reading.lag = lag;
      return kReadEvery - 4 * kPollEvery;
    }
    return kReadEvery;
  }
};

CalendarChips& CalendarChips::in_run(std::uint64_t run) {
  if (std::exchange(run_, run) != run) chips_.clear();
  return *this;
}

std::vector<ChipReading> CalendarChips::read() {
  decltype(chips_) present;
  std::error_code none;
  for (fs::directory_iterator each(folder_, none), end; each != end; each.increment(none)) {
    const fs::path& path = each->path();
    const std::pair key{path.filename().string(), name_of(path)};
    std::shared_ptr<Chip>& chip = present[key] = chips_[key];
    if (chip) continue;
    chip = std::make_shared<Chip>();
    chip->path = path;
    chip->reading = {key.second, key.first, number_in(path / "hctosys") == 1};
    chip->reading.other_names = other_names_of(path);
    std::thread([wanted = std::weak_ptr(chip)] {
      for (Nanos rest = 0; !wanted.expired(); sleep_for(rest)) {
        if (const auto held = wanted.lock()) rest = held->find_edge();
      }
    }).detach();
  }
  // With no descriptor to spare, nothing can be listed, and nothing has gone.
  if (!none || none == std::errc::no_such_file_or_directory) chips_ = std::move(present);
  std::vector<ChipReading> readings;
  for (const auto& [key, chip] : chips_) {
    if (!chip) continue;
    const std::lock_guard lock(chip->mutex);
    readings.push_back(chip->reading);
  }
  return readings;
}

}  // namespace meshtime
