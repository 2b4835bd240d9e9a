#include "host/linux/chip_choice.h"

#include "common/base/codec.h"

namespace meshtime {
namespace {

constexpr Nanos kLatestChipDate = (Nanos{1} << 32U) * kSecond;
constexpr Nanos kLongestStill = 30 * kSecond;
/// Two sound crystals part no faster.
constexpr std::int64_t kChipsPartPpb = 400 * kPpm;

/// Where a shutdown would have set that chip. Absent if none did, as it is just as far from the date as it
/// was.
std::optional<Interval<Nanos>> if_set(Interval<Nanos> was, Interval<Nanos> is, const ChipNote& then,
                                      const ChipNote& now) {
  if (!then.date || !now.date || was == kUntied) return then.date;
  const Nanos before = was.middle() - then.date->middle();
  const Nanos after = is.middle() - now.date->middle();
  if (std::abs(after - before) < kSecond / 4 && std::abs(after - zone_of(after)) > 2 * kSecond)
    return std::nullopt;
  const auto [west, east] = std::minmax({zone_of(before), zone_of(after)});
  return Interval<Nanos>{then.date->earliest + west, then.date->latest + east};
}

}  // namespace

Nanos zone_of(Nanos past_date) {
  constexpr Nanos kMinute = 60 * kSecond;
  constexpr Nanos kStep = 15 * kMinute;
  const Nanos zone = divide_down(past_date + kMinute, kStep) * kStep;
  return past_date - zone < kMinute && std::abs(zone) <= kMinute * 60 * 14 ? zone : 0;
}

void follow_renumbering(ChipNote& note, std::span<const ChipReading> chips) {
  const auto may_be = [](const ChipReading& chip, std::uint64_t name) {
    return std::ranges::count(chip.other_names, name) > 0;
  };
  for (const ChipReading& chip : chips) {
    const auto was = [&](const auto& tie) { return may_be(chip, tie.first); };
    if (std::ranges::count_if(note.ties, was) != 1) continue;
    const auto tie = std::ranges::find_if(note.ties, was);
    if (std::ranges::count_if(chips, [&](const ChipReading& each) { return may_be(each, tie->first); }) != 1)
      continue;
    auto renamed = note.ties.extract(tie);
    renamed.key() = chip.name;
    note.ties.insert(std::move(renamed));
  }
}

std::string_view fault_of(const ChipReading& chip, RawTime now) {
  if (!chip.answered) return "cannot be read";
  if (now.ns + chip.less_raw < kEarliestChipDate) return "has lost its date, or was never set";
  return !chip.ticked || now - *chip.ticked > kLongestStill ? "has stopped, or cannot be read" : "";
}

Bytes encode(const ChipNote& note) {
  Writer out;
  out.word(note.run);
  out.zigzag(note.reading);
  out.varint(note.ties.size());
  for (const auto& [name, tie] : note.ties) {
    out.word(name);
    out.zigzag(tie.earliest);
    out.natural(tie.width());
  }
  if (note.date) {
    out.zigzag(note.date->earliest);
    out.natural(note.date->width());
  }
  if (note.date && note.leads) {
    out.zigzag(note.leads->calendar);
    out.zigzag(note.leads->date);
  }
  return out.take();
}

std::optional<ChipNote> decode_chip_note(ByteView bytes) {
  Reader in(bytes);
  ChipNote note{in.word<std::uint64_t>(), in.zigzag(kLatestChipDate)};
  for (std::uint64_t left = in.varint(bytes.size()); left > 0; --left) {
    Interval<Nanos>& tie = note.ties[in.word<std::uint64_t>()];
    tie.earliest = in.zigzag(kLatestChipDate);
    tie.latest = tie.earliest + in.natural(kUntied.width());
  }
  if (!in.rest().empty()) {
    Interval<Nanos>& date = note.date.emplace();
    date.earliest = in.zigzag(kLatestChipDate);
    date.latest = date.earliest + in.natural(kUntied.width());
  }
  if (!in.rest().empty()) note.leads = {in.zigzag(kLatestChipDate), in.zigzag(kLatestChipDate)};
  return in.ok() ? std::optional(note) : std::nullopt;
}

CalendarVerdict judge_chips(const ChipNote& then, const ChipNote& now,
                            std::span<const std::uint64_t> failed) {
  std::optional<Interval<Nanos>> ahead;
  for (const auto& [name, was] : then.ties) {
    if (std::ranges::count(failed, name) > 0) continue;
    const auto is = now.ties.find(name);
    if (is == now.ties.end() || is->second == kUntied) return {.pending = true};
    // A chip was not left where it would have had to run backward from.
    const auto is_possible = [&](Interval<Nanos> tie) {
      return now.reading + is->second.latest + kSecond >= then.reading + tie.earliest;
    };
    Interval<Nanos> left = was;
    if (const auto set = if_set(was, is->second, then, now); set && is_possible(*set))
      left = is_possible(was) ? was.hull(*set) : *set;
    const Interval<Nanos> by_this{left.earliest - is->second.latest, left.latest - is->second.earliest};
    // Of two that disagree on how long the host was off, either may have stood still, or been set.
    if (was == kUntied ||
        (ahead &&
         !ahead->widened(kSecond + drift(now.reading - then.reading, kChipsPartPpb)).overlaps(by_this)))
      return {};
    ahead = by_this.hull(ahead.value_or(by_this));
  }
  return {ahead};
}

}  // namespace meshtime
