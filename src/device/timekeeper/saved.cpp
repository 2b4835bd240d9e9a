#include "device/timekeeper/saved.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kSavedVersion = 1;
constexpr unsigned kHistory = 1, kHasRecall = 2, kHasPledge = 4, kHasEnds = 8;
constexpr Nanos kCalendarTick = kMillisecond;

// Absent if the calendar is now too far from what was saved to be believed.
std::optional<Nanos> read_counter(Reader& in, CalendarTime counter_zero) {
  const Wide counter = Wide{in.zigzag(kMaxTime)} - counter_zero.ns;
  if (counter < -kMaxCounter / 2 || counter > kMaxCounter / 2) return std::nullopt;
  return static_cast<Nanos>(counter);
}

}  // namespace

Bytes encode_saved(const Saved& saved, CalendarTime counter_zero) {
  const auto& pledge = saved.pledge;
  Writer out;
  out.byte(kSavedVersion);
  out.varint((saved.history ? kHistory : 0U) | (saved.recall ? kHasRecall : 0U) | (pledge ? kHasPledge : 0U) |
             (pledge && pledge->ends ? kHasEnds : 0U));
  out.natural(saved.lead_s);
  if (saved.recall) {
    out.zigzag(counter_zero.ns + saved.recall->x);
    out.zigzag(saved.recall->y);
    out.zigzag(std::llround(saved.recall->ppb));
  }
  if (pledge) {
    out.word(pledge->group);
    out.natural(pledge->number);
    out.zigzag(pledge->until.ns);
    out.zigzag(pledge->unanchored_until.ns);
  }
  if (pledge && pledge->ends) {
    out.zigzag(counter_zero.ns + pledge->ends->earliest.ns);
    out.natural(pledge->ends->width());
  }
  return out.take();
}

Saved decode_saved(ByteView bytes, CalendarTime counter_zero) {
  if (bytes.empty()) return {};
  Reader in(bytes);
  if (in.byte() != kSavedVersion) in.fail();
  const std::uint64_t flags = in.varint(2 * kHasEnds - 1);
  Saved saved{.history = (flags & kHistory) != 0, .lead_s = in.natural(kMaxLeadSeconds)};
  if ((flags & kHasRecall) != 0) {
    const auto counter = read_counter(in, counter_zero);
    const Trend recall{counter.value_or(0), in.zigzag(kMaxTime),
                       static_cast<double>(in.zigzag(kMaxInputPpb))};
    if (counter) saved.recall = recall;
  }
  if ((flags & kHasPledge) != 0) {
    Pledge& pledge = saved.pledge.emplace();
    pledge.group = in.word<GroupId>();
    pledge.number = in.natural(kMaxTime);
    pledge.until.ns = in.zigzag(kMaxTime + kMaxCounter);
    pledge.unanchored_until.ns = in.zigzag(kMaxTime + kMaxCounter);
    if ((flags & kHasEnds) != 0) {
      const auto earliest = read_counter(in, counter_zero);
      const Nanos width = in.natural(kMaxCounter);
      // The calendar was read to a tick at each of the two starts.
      if (earliest) pledge.ends = {{*earliest - kCalendarTick}, {*earliest + width + kCalendarTick}};
    }
  }
  return in.done() ? saved : Saved{.history = true};
}

}  // namespace meshtime
