#include "device/timekeeper/saved.h"

#include <cstdlib>

#include "device/wire/fields.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kVersion = 3;
enum Flag : unsigned {
  kHasHistory = 1,
  kHasRecall = 2,
  kHasUndertaking = 4,
  kHasCeiling = 8,
  kHasTie = 16,
  kBrisk = 32,
  kInDoubt = 64,
  kRebooted = 128,
  kRoughCeiling = 256,
  kNamedEra = 512,
  kHasExtras = 1024
};
/// A reader skips those that it does not know, so each must be safe to lose.
enum Extra : unsigned { kCalendarLag = 1, kPlace, kSeating, kChips, kOverBy, kChipCourse, kUnratedChip };
enum ClockFlag : unsigned { kByCalendar = 1, kByCounter = 2 };
enum ItemFlag : unsigned { kHasInstant = 1, kHasTruth = 2, kSettled = 4, kUnanchored = 8, kWholeGroup = 16 };
enum RecallFlag : unsigned { kHasGroup = 4, kHasPrediction = 8, kHasWholeGroup = 16, kHasSeam = 32 };

// What to add to a saved instant, for a reading of this start's counter.
using Carry = std::optional<Nanos>;

Carry carry_to(Nanos zero) {
  return zero >= -kMaxTime / 2 && zero <= kMaxTime / 2 ? Carry(-zero) : std::nullopt;
}

// On the counter of the start that saved it.
Counter read_instant(Reader& in) { return {in.zigzag(kMaxTime)}; }

// It is lost if the clock is now too far from what was saved to be believed.
void carry_over(std::optional<Counter>& instant, Carry carry) {
  const bool believed = instant && carry && std::abs(instant->ns + *carry) <= kMaxCounter / 2;
  instant = believed ? std::optional(*instant + *carry) : std::nullopt;
}

// Each clock's name, and what it read when the counter read 0.
void write_clocks(Writer& out, std::optional<CalendarTime> calendar_zero, const HostClocks& clocks) {
  out.varint(flag_if(calendar_zero.has_value(), kByCalendar) | flag_if(clocks.counter.name != 0, kByCounter));
  if (calendar_zero) {
    out.word(clocks.calendar.name);
    out.zigzag(calendar_zero->ns - clocks.calendar.shift);
  }
  if (clocks.counter.name == 0) return;
  out.word(clocks.counter.name);
  out.zigzag(clocks.counter.origin);
}

/// The clocks that a state was saved against.
struct SavedClocks {
  struct Clock {
    std::uint64_t name;
    Nanos zero;
  };
  std::optional<Clock> calendar;
  std::optional<Clock> counter;
  std::optional<Clock> unrated;
  ByteView chips;
};

SavedClocks read_clocks(Reader& in) {
  const std::uint64_t flags = in.varint(kByCalendar | kByCounter);
  SavedClocks clocks;
  if ((flags & kByCalendar) != 0) clocks.calendar = {in.word<std::uint64_t>(), in.zigzag(kMaxTime)};
  if ((flags & kByCounter) != 0) clocks.counter = {in.word<std::uint64_t>(), in.zigzag(kMaxTime)};
  return clocks;
}

// Two readings are subtracted only on a clock that is known to have run between them.
Carry carry_from(const SavedClocks& then, CalendarTime calendar_zero, const HostClocks& clocks,
                 Saved& saved) {
  const auto between = [](Nanos zero_then, Nanos zero_now) {
    return carry_to(zero_now) ? carry_to(zero_now - zero_then) : std::nullopt;
  };
  const CalendarBase& base = clocks.calendar;
  const bool counter_ran_on = then.counter && then.counter->name == clocks.counter.name;
  // A chip needs no battery to show a pause.
  const auto calendar = then.calendar || !counter_ran_on ? then.calendar : then.unrated;
  CalendarVerdict verdict;
  if (calendar && calendar->name == base.name) verdict.ahead.emplace();
  if (calendar && base.witness != nullptr) verdict = base.witness->judge(calendar->name, then.chips);
  Carry by_calendar;
  if (calendar && verdict.ahead) {
    saved.chips_differ = verdict.ahead->half_width();
    by_calendar = between(calendar->zero, calendar_zero.ns - base.shift - verdict.ahead->middle());
  }
  // A counter is far finer, and nobody can have set it. But it stands still while its host is paused.
  if (counter_ran_on) {
    const Carry by_counter = between(then.counter->zero, clocks.counter.origin);
    const Counter written = saved.recall ? saved.recall->at.value_or(Counter{}) : Counter{};
    if (verdict.may_have_paused > 0) {
      saved.leap = {verdict.may_have_paused, true};
    } else if (by_counter && by_calendar && base.witness != nullptr && base.witness->is_off_date() &&
               *by_counter - *by_calendar > base.tick + drift(written.ns + *by_counter, kTimelinePpb)) {
      saved.leap = {*by_counter - *by_calendar + (then.calendar ? 0 : saved.chips_differ)};
    }
    saved.by_counter = !saved.leap || saved.leap->onto_date || !then.calendar;
    if (saved.by_counter) return by_counter;
  }
  saved.calendar_failed = then.calendar && !verdict.ahead && !verdict.pending && base.witness != nullptr;
  return by_calendar;
}

MeshTime read_time(Reader& in) { return {in.zigzag(kMaxTime)}; }

void write_recall(Writer& out, const Recall& recall) {
  out.varint(flag_if(recall.at.has_value(), kHasInstant) | flag_if(recall.past_truth.has_value(), kHasTruth) |
             flag_if(recall.group != 0, kHasWholeGroup) |
             flag_if(recall.predicted_ppb.has_value(), kHasPrediction) |
             flag_if(recall.seam != Seam{}, kHasSeam));
  if (recall.at) out.zigzag(recall.at->ns);
  out.zigzag(recall.guess.ns);
  write_interval(out, recall.bounds, recall.guess);
  out.zigzag(recall.ppb);
  if (recall.past_truth) out.zigzag(*recall.past_truth);
  if (recall.group != 0) write_name(out, recall.group);
  if (recall.predicted_ppb) out.zigzag(*recall.predicted_ppb);
  if (recall.seam != Seam{}) write(out, recall.seam);
}

void read_recall(Reader& in, Saved& saved) {
  const std::uint64_t flags = in.varint(2 * kHasSeam - 1);
  Recall& recall = saved.recall.emplace();
  if ((flags & kHasInstant) != 0) recall.at = read_instant(in);
  recall.guess = read_time(in);
  recall.bounds = read_interval(in, recall.guess);
  recall.ppb = in.zigzag(kMaxRatePpb);
  if ((flags & kHasTruth) != 0) recall.past_truth = in.zigzag(kMaxTime / 2);
  if ((flags & kHasGroup) != 0) recall.group = in.word<std::uint64_t>();
  if ((flags & kHasWholeGroup) != 0) recall.group = read_name(in);
  if ((flags & kHasPrediction) != 0) recall.predicted_ppb = in.zigzag(kMaxRatePpb);
  if ((flags & kHasSeam) != 0) recall.seam = read_seam(in);
}

void write_undertaking(Writer& out, const Undertaking& undertaking) {
  const auto& truth = undertaking.truth;
  out.varint(flag_if(undertaking.at.has_value(), kHasInstant) | flag_if(truth.has_value(), kHasTruth) |
             flag_if(undertaking.settled, kSettled) | flag_if(undertaking.unanchored, kUnanchored) |
             kWholeGroup);
  if (undertaking.at) out.zigzag(undertaking.at->ns);
  write_name(out, undertaking.group);
  out.zigzag(undertaking.bounds.earliest.ns);
  out.natural(undertaking.bounds.width());
  out.zigzag(undertaking.ppb);
  out.natural(undertaking.spread_ppb);
  if (!truth) return;
  out.zigzag(truth->offset.earliest);
  out.natural(truth->offset.width());
  out.zigzag(truth->at.ns);
  out.natural(truth->spread_ppb);
}

Undertaking read_undertaking(Reader& in) {
  const std::uint64_t flags = in.varint(2 * kWholeGroup - 1);
  Undertaking undertaking{.settled = (flags & kSettled) != 0, .unanchored = (flags & kUnanchored) != 0};
  if ((flags & kHasInstant) != 0) undertaking.at = read_instant(in);
  undertaking.group = (flags & kWholeGroup) != 0 ? read_name(in) : in.word<std::uint64_t>();
  undertaking.bounds.earliest = read_time(in);
  undertaking.bounds.latest = undertaking.bounds.earliest + in.natural(kMaxCounter);
  undertaking.ppb = in.zigzag(kMaxRatePpb);
  undertaking.spread_ppb = in.natural(100 * kMaxRatePpb);
  if ((flags & kHasTruth) == 0) return undertaking;
  auto& truth = undertaking.truth.emplace(Undertaking::AgainstTruth{});
  truth.offset.earliest = in.zigzag(kMaxTime / 2);
  truth.offset.latest = truth.offset.earliest + in.natural(kMaxCounter);
  truth.at.ns = in.zigzag(kMaxTime);
  truth.spread_ppb = in.natural(kMaxRatePpb);
  return undertaking;
}

void write_tie(Writer& out, const Tie& tie) {
  out.natural(tie.at.ns);
  out.zigzag(tie.offset.earliest);
  out.natural(tie.offset.width());
}

Tie read_tie(Reader& in) {
  Tie tie{.at = {in.natural(kMaxTime)}};
  tie.offset.earliest = in.zigzag(kMaxTime / 2);
  tie.offset.latest = tie.offset.earliest + in.natural(kMaxCounter);
  return tie;
}

Bytes encode_course(const Saved& saved, const ChipCourse& chip, CalendarTime calendar_zero) {
  Writer out;
  out.zigzag(chip.at.value_or(Counter{}).ns);
  out.zigzag(chip.zero.earliest - calendar_zero);
  out.natural(chip.zero.width());
  out.zigzag(chip.ppb);
  if (saved.undertaking && saved.undertaking->narrow_ppb) out.natural(*saved.undertaking->narrow_ppb);
  return out.take();
}

void read_course(Reader& in, Saved& saved) {
  ChipCourse& chip = saved.chip.emplace(ChipCourse{read_instant(in)});
  chip.zero.earliest = {in.zigzag(kMaxCounter / 8)};
  chip.zero.latest = chip.zero.earliest + in.natural(kMaxCounter / 8);
  chip.ppb = in.zigzag(kMaxRatePpb);
  if (saved.undertaking && !in.rest().empty()) saved.undertaking->narrow_ppb = in.natural(kMaxRatePpb);
}

Bytes extras_of(const Saved& saved, std::optional<CalendarTime> calendar_zero, std::optional<Nanos> lag,
                std::optional<CalendarTime> unrated_zero, const CalendarBase& base) {
  Writer out;
  const auto add = [&](Extra kind, std::initializer_list<std::int64_t> fields) {
    Writer extra;
    for (const std::int64_t field : fields) extra.natural(field);
    out.varint(kind);
    out.sized(extra.view());
  };
  if (lag) add(kCalendarLag, {*lag});
  if (const auto place = saved.recall ? saved.recall->place : std::nullopt)
    add(kPlace, {place->distance, place->slot, place->neighbours});
  if (saved.seating != 0) add(kSeating, {saved.seating});
  if (const auto end = saved.undertaking ? saved.undertaking->over_by : std::nullopt)
    add(kOverBy, {std::max<Nanos>(end->ns, 0)});
  if (saved.chip && calendar_zero) {
    out.varint(kChipCourse);
    out.sized(encode_course(saved, *saved.chip, *calendar_zero));
  }
  if (unrated_zero) {
    Writer chip;
    chip.word(base.name);
    chip.zigzag(unrated_zero->ns - base.shift);
    out.varint(kUnratedChip);
    out.sized(chip.view());
  }
  if (base.witness != nullptr && (calendar_zero || unrated_zero)) {
    out.varint(kChips);
    out.sized(base.witness->note());
  }
  return out.take();
}

bool read_extras(Reader in, Saved& saved, SavedClocks& clocks) {
  while (!in.rest().empty()) {
    const std::uint64_t kind = in.varint();
    Reader extra(in.sized());
    if (kind == kCalendarLag) saved.calendar_lag = extra.natural(kMaxCounter / 8);
    if (kind == kPlace && saved.recall)
      saved.recall->place = {extra.natural(kUnknownDistance), extra.natural(kMaxSlots),
                             extra.rest().empty() ? 0 : extra.natural(UINT8_MAX)};
    if (kind == kSeating) saved.seating = static_cast<std::uint32_t>(extra.varint(UINT32_MAX));
    if (kind == kOverBy && saved.undertaking) saved.undertaking->over_by = {extra.natural(kMaxTime)};
    if (kind == kChipCourse) read_course(extra, saved);
    if (kind == kUnratedChip) clocks.unrated = {extra.word<std::uint64_t>(), extra.zigzag(kMaxTime)};
    if (kind == kChips) clocks.chips = extra.rest();
    if (!extra.ok()) in.fail();
  }
  return in.ok();
}

// The first release kept a guess of mesh time, and the end of a voter's last pledge.
Saved read_version_1(Reader& in) {
  constexpr unsigned kHasPledge = 4;
  constexpr unsigned kHasEnds = 8;
  const std::uint64_t flags = in.varint(2 * kHasEnds - 1);
  Saved saved{
      .history = (flags & kHasHistory) != 0, .lead_s = in.natural(kMaxLeadSeconds), .of_version_1 = true};
  if ((flags & kHasRecall) != 0) {
    Recall& recall = saved.recall.emplace(Recall{.at = read_instant(in), .guess = read_time(in)});
    recall.ppb = in.zigzag(kMaxRatePpb);
    // Neither its clock nor its group's time was further than its cap from mesh time.
    recall.bounds = Interval<MeshTime>{recall.guess, recall.guess}.widened(2 * saved.lead_s * kSecond);
  }
  if ((flags & kHasPledge) == 0) return saved;
  in.word<std::uint64_t>();
  in.natural(kMaxTime);
  const MeshTime until{in.zigzag(kMaxTime)};
  in.zigzag(kMaxTime + kMaxCounter);
  saved.history = true;
  if ((flags & kHasEnds) == 0) return saved;
  const auto ends = read_instant(in);
  const Nanos width = in.natural(kMaxCounter / 2);
  saved.undertaking = {.at = ends, .bounds = {until - width - width / 1000 - 1, until}};
  return saved;
}

}  // namespace

Bytes encode_saved(const Saved& saved, std::optional<CalendarTime> calendar_zero, const HostClocks& clocks,
                   std::optional<Nanos> lag, std::optional<CalendarTime> unrated_zero) {
  const Bytes extras = extras_of(saved, calendar_zero, lag, unrated_zero, clocks.calendar);
  Writer out;
  out.byte(kVersion);
  out.varint(flag_if(saved.history, kHasHistory) | flag_if(saved.recall.has_value(), kHasRecall) |
             flag_if(saved.undertaking.has_value(), kHasUndertaking) |
             flag_if(saved.ceiling.has_value(), kHasCeiling) | flag_if(saved.tie.has_value(), kHasTie) |
             flag_if(saved.recall_is_brisk, kBrisk) | flag_if(saved.recall_in_doubt, kInDoubt) |
             flag_if(saved.rebooted_since, kRebooted) | flag_if(saved.ceiling_is_rough, kRoughCeiling) |
             kNamedEra | flag_if(!extras.empty(), kHasExtras));
  out.varint(saved.era.number);
  out.natural(saved.lead_s);
  write_name(out, saved.era.name);
  write_clocks(out, calendar_zero, clocks);
  if (saved.recall) write_recall(out, *saved.recall);
  if (saved.undertaking) write_undertaking(out, *saved.undertaking);
  if (saved.ceiling) out.zigzag(saved.ceiling->ns);
  if (saved.tie) write_tie(out, *saved.tie);
  if (!extras.empty()) out.sized(extras);
  return out.take();
}

Saved decode_saved(ByteView bytes, CalendarTime calendar_zero, EraId era, const HostClocks& clocks) {
  if (bytes.empty()) return {.era = era};
  Reader in(bytes);
  const std::uint8_t version = in.byte();
  Saved saved;
  SavedClocks then;
  if (version == 1) {
    saved = read_version_1(in);
  } else {
    if (version != 2 && version != kVersion) in.fail();
    const std::uint64_t flags = in.varint(2 * kHasExtras - 1);
    saved = {{static_cast<std::uint32_t>(in.varint(UINT32_MAX))},
             (flags & kHasHistory) != 0,
             in.natural(kMaxLeadSeconds)};
    if ((flags & kNamedEra) != 0) saved.era.name = read_name(in);
    if (version == kVersion) then = read_clocks(in);
    if ((flags & kHasRecall) != 0) read_recall(in, saved);
    if ((flags & kHasUndertaking) != 0) saved.undertaking = read_undertaking(in);
    if ((flags & kHasCeiling) != 0) saved.ceiling = read_time(in);
    if ((flags & kHasTie) != 0) saved.tie = read_tie(in);
    if ((flags & kHasExtras) != 0 && !read_extras(Reader(in.sized()), saved, then)) in.fail();
    saved.recall_is_brisk = (flags & kBrisk) != 0;
    saved.recall_in_doubt = (flags & kInDoubt) != 0;
    saved.rebooted_since = (flags & kRebooted) != 0;
    saved.ceiling_is_rough = (flags & kRoughCeiling) != 0;
  }
  saved.outdated = version != kVersion;
  if (!in.done()) return {.era = era, .history = true};
  // In version 1, an instant is a reading of a calendar that has no name.
  const Carry carry = version == 1 && clocks.calendar.follows_unnamed
                          ? carry_to(calendar_zero.ns)
                          : carry_from(then, calendar_zero, clocks, saved);
  if (saved.recall) carry_over(saved.recall->at, carry);
  if (saved.undertaking) carry_over(saved.undertaking->at, carry);
  if (saved.chip) carry_over(saved.chip->at, carry);
  return saved;
}

}  // namespace meshtime
