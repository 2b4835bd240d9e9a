#include "host/linux/chip_choice.h"

namespace meshtime {
namespace {

constexpr Nanos kLongestStill = 30 * kSecond;
constexpr Nanos kTiesMove = 100 * kMillisecond;
/// Two sound crystals part no faster.
constexpr std::int64_t kChipsPartPpb = 400 * kPpm;

/// The least and the most that the chips of both have counted between them.
std::optional<Interval<Nanos>> counted(const ChipTies& then, const ChipTies& now) {
  std::optional<Interval<Nanos>> spans;
  for (const auto& [name, reading] : now) {
    if (!then.contains(name)) continue;
    const Interval<Nanos> span{reading - then.at(name), reading - then.at(name)};
    spans = span.hull(spans.value_or(span));
  }
  return spans;
}

}  // namespace

std::string_view fault_of(const ChipReading& chip, RawTime now) {
  if (!chip.answered) return "cannot be read";
  if (now.ns + chip.less_raw < kEarliestChipDate) return "has lost its date, or was never set";
  return !chip.ticked || now - *chip.ticked > kLongestStill ? "has stopped, or cannot be read" : "";
}

ChipTies ties_of(std::span<const ChipReading> chips, RawTime now) {
  ChipTies ties;
  for (const ChipReading& chip : chips) {
    if (fault_of(chip, now).empty()) ties[chip.name] = now.ns + chip.less_raw;
  }
  return ties;
}

bool have_moved(const ChipTies& then, const ChipTies& now) {
  const auto same_name = [](const auto& a, const auto& b) { return a.first == b.first; };
  return !std::ranges::equal(then, now, same_name) ||
         counted(then, now).value_or(Interval<Nanos>{}).width() > kTiesMove;
}

CalendarBase base_for(std::uint64_t name, const ChipTies& then, const ChipTies& now) {
  CalendarBase base{.name = name, .tick = kSecond};
  const auto spans = counted(then, now);
  // Of two that disagree on how long the host was off, either may have stood still, or been set.
  base.doubted =
      !now.contains(name) || (spans && spans->width() > kSecond + drift(spans->latest, kChipsPartPpb));
  if (base.doubted) return base;
  ChipTies all = now;
  for (const auto& [lost, reading] : spans ? then : ChipTies())
    all.try_emplace(lost, reading + spans->middle());
  for (const auto& [other, reading] : all) base.aliases.push_back({other, now.at(name) - reading});
  return base;
}

}  // namespace meshtime
