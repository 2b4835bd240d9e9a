#include "device/timekeeper/saved.h"

#include "device/wire/fields.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kVersion = 2;
enum Flag : unsigned { kHasHistory = 1, kHasRecall = 2, kHasUndertaking = 4, kHasCeiling = 8 };
enum ItemFlag : unsigned { kHasInstant = 1, kHasTruth = 2, kSettled = 4, kUnanchored = 8, kWholeGroup = 16 };

// Absent if the calendar is now too far from what was saved to be believed.
std::optional<Counter> read_instant(Reader& in, CalendarTime calendar_zero) {
  const Nanos then = in.zigzag(kMaxTime);
  if (calendar_zero.ns < -kMaxTime / 2 || calendar_zero.ns > kMaxTime / 2) return std::nullopt;
  const Nanos counter = then - calendar_zero.ns;
  return counter >= -kMaxCounter / 2 && counter <= kMaxCounter / 2 ? std::optional(Counter{counter})
                                                                   : std::nullopt;
}

MeshTime read_time(Reader& in) { return {in.zigzag(kMaxTime)}; }

void write_recall(Writer& out, const Recall& recall, std::optional<CalendarTime> zero) {
  out.varint(flag_if(recall.at && zero, kHasInstant) | flag_if(recall.past_truth.has_value(), kHasTruth));
  if (recall.at && zero) out.zigzag(zero->ns + recall.at->ns);
  out.zigzag(recall.guess.ns);
  write_interval(out, recall.bounds, recall.guess);
  out.zigzag(recall.ppb);
  if (recall.past_truth) out.zigzag(*recall.past_truth);
}

void read_recall(Reader& in, CalendarTime zero, Saved& saved) {
  const std::uint64_t flags = in.varint(kHasInstant | kHasTruth);
  Recall& recall = saved.recall.emplace();
  if ((flags & kHasInstant) != 0) recall.at = read_instant(in, zero);
  recall.guess = read_time(in);
  recall.bounds = read_interval(in, recall.guess);
  recall.ppb = in.zigzag(kMaxRatePpb);
  if ((flags & kHasTruth) != 0) recall.past_truth = in.zigzag(kMaxTime / 2);
}

void write_undertaking(Writer& out, const Undertaking& undertaking, std::optional<CalendarTime> zero) {
  const auto& truth = undertaking.truth;
  out.varint(flag_if(undertaking.at && zero, kHasInstant) | flag_if(truth.has_value(), kHasTruth) |
             flag_if(undertaking.settled, kSettled) | flag_if(undertaking.unanchored, kUnanchored) |
             kWholeGroup);
  if (undertaking.at && zero) out.zigzag(zero->ns + undertaking.at->ns);
  out.word(undertaking.group.name);
  out.word(undertaking.group.rest);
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

Undertaking read_undertaking(Reader& in, CalendarTime zero) {
  const std::uint64_t flags = in.varint(2 * kWholeGroup - 1);
  Undertaking undertaking{.settled = (flags & kSettled) != 0, .unanchored = (flags & kUnanchored) != 0};
  if ((flags & kHasInstant) != 0) undertaking.at = read_instant(in, zero);
  undertaking.group = in.word<GroupName>();
  if ((flags & kWholeGroup) != 0) undertaking.group.rest = in.word<std::uint64_t>();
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

// The first release kept a guess of mesh time, and the end of a voter's last pledge.
Saved read_version_1(Reader& in, CalendarTime zero) {
  constexpr unsigned kHasPledge = 4;
  constexpr unsigned kHasEnds = 8;
  const std::uint64_t flags = in.varint(2 * kHasEnds - 1);
  Saved saved{
      .history = (flags & kHasHistory) != 0, .lead_s = in.natural(kMaxLeadSeconds), .of_version_1 = true};
  if ((flags & kHasRecall) != 0) {
    Recall& recall = saved.recall.emplace(Recall{.at = read_instant(in, zero), .guess = read_time(in)});
    recall.ppb = in.zigzag(kMaxRatePpb);
    // Neither its clock nor its group's time was further than its cap from mesh time.
    recall.bounds = Interval<MeshTime>{recall.guess, recall.guess}.widened(2 * saved.lead_s * kSecond);
  }
  if ((flags & kHasPledge) == 0) return saved;
  in.word<GroupName>();
  in.natural(kMaxTime);
  const MeshTime until{in.zigzag(kMaxTime)};
  in.zigzag(kMaxTime + kMaxCounter);
  saved.history = true;
  if ((flags & kHasEnds) == 0) return saved;
  const auto ends = read_instant(in, zero);
  const Nanos width = in.natural(kMaxCounter / 2);
  saved.undertaking = {.at = ends, .bounds = {until - width - width / 1000 - 1, until}};
  return saved;
}

}  // namespace

Bytes encode_saved(const Saved& saved, std::optional<CalendarTime> calendar_zero) {
  Writer out;
  out.byte(kVersion);
  out.varint(flag_if(saved.history, kHasHistory) | flag_if(saved.recall.has_value(), kHasRecall) |
             flag_if(saved.undertaking.has_value(), kHasUndertaking) |
             flag_if(saved.ceiling.has_value(), kHasCeiling));
  out.varint(saved.era);
  out.natural(saved.lead_s);
  if (saved.recall) write_recall(out, *saved.recall, calendar_zero);
  if (saved.undertaking) write_undertaking(out, *saved.undertaking, calendar_zero);
  if (saved.ceiling) out.zigzag(saved.ceiling->ns);
  return out.take();
}

Saved decode_saved(ByteView bytes, CalendarTime calendar_zero, std::uint32_t era) {
  if (bytes.empty()) return {.era = era};
  Reader in(bytes);
  const std::uint8_t version = in.byte();
  Saved saved;
  if (version == 1) {
    saved = read_version_1(in, calendar_zero);
  } else {
    if (version != kVersion) in.fail();
    const std::uint64_t flags = in.varint(2 * kHasCeiling - 1);
    saved = {static_cast<std::uint32_t>(in.varint(UINT32_MAX)), (flags & kHasHistory) != 0,
             in.natural(kMaxLeadSeconds)};
    if ((flags & kHasRecall) != 0) read_recall(in, calendar_zero, saved);
    if ((flags & kHasUndertaking) != 0) saved.undertaking = read_undertaking(in, calendar_zero);
    if ((flags & kHasCeiling) != 0) saved.ceiling = read_time(in);
  }
  return in.done() ? saved : Saved{.era = era, .history = true};
}

}  // namespace meshtime
