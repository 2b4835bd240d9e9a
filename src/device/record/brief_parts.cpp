#include "device/record/brief_parts.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMostNamed = 64;
constexpr std::size_t kMostRemembered = 16;
constexpr std::size_t kMostFieldsOfALine = 32;
constexpr Interval<Nanos> kEdges{-kMaxCounter, kMaxTime}, kWidths{0, kMaxCounter},
    kInstants{-kMaxCounter, kMaxCounter};

template <class Content>
const Content* content_of(const PartPtr& part) {
  return part ? std::get_if<Content>(&part->content) : nullptr;
}

/// Only for guesses, which need be good only where the numbers are usual.
Nanos gained(Nanos span, std::int64_t ppb) {
  constexpr Nanos kLongest = 1000 * kSecond;
  return std::clamp(span, -kLongest, kLongest) * std::clamp(ppb, -kMaxRatePpb, kMaxRatePpb) / kSecond;
}

/// A multiple of `unit`, within `range`.
Nanos code_multiple(BitCoder& coder, Nanos value, Nanos guess, Nanos unit, Scale& scale,
                    Interval<Nanos> range) {
  const Nanos count = coder.step(value / unit, guess / unit, scale);
  return coder.require(divide_up(range.earliest, unit) <= count && count <= range.latest / unit)
             ? count * unit
             : range.earliest;
}

/// A line as records have it is a run of varints.
std::vector<std::int64_t> fields_of(const Line& line, MeshTime born) {
  Writer out;
  write_bounds(out, line, born);
  std::vector<std::int64_t> fields;
  for (Reader in(out.view()); !in.rest().empty();) fields.push_back(static_cast<std::int64_t>(in.varint()));
  return fields;
}

}  // namespace

void PartCoder::code(BitCoder& coder, std::vector<SharedBytes>& parts, const Answer& answer,
                     const CommonParts& common, const Roster& roster) {
  roster_ = &roster;
  counter_ = answer.counter.ns;
  time_ = answer.time ? answer.time->ns : counter_;
  parts.resize(coder.count(parts.size(), parts_.size(), size_, kMaxParts));
  for (std::size_t i = 0; i < parts.size() && coder.ok(); ++i)
    parts[i] = code_part(coder, parts[i], i, common);
  parts_ = parts;
}

SharedBytes PartCoder::code_part(BitCoder& coder, const SharedBytes& part, std::size_t place,
                                 const CommonParts& common) {
  auto& ways = ways_.at(std::min(place, ways_.size() - 1));
  const auto same =
      std::ranges::find_if(parts_, [&](const SharedBytes& old) { return part && *old == *part; });
  if (!parts_.empty() && coder.flag(same != parts_.end(), ways[kAsBefore]))
    return parts_[coder.count(static_cast<std::size_t>(same - parts_.begin()), place, place_,
                              parts_.size() - 1)];

  const std::optional<ShortTag> known = part ? common.tag_if_known(part) : std::nullopt;
  const PartPtr opened = part ? read_part(*part, *roster_).value : nullptr;
  const auto* bearing = content_of<BearingPart>(opened);
  const auto* datum = content_of<DatumPart>(opened);
  const auto* mark = content_of<Mark>(opened);
  const auto grain = bearing != nullptr ? grain_of(bearing->bearing, *roster_) : std::nullopt;
  Bytes bytes = part ? *part : Bytes();
  if (coder.flag(known.has_value(), ways[kByTag])) {
    ShortTag tag = known.value_or(ShortTag{});
    coder.raw(tag);
    if (const SharedBytes found = part ? part : common.find(tag); coder.require(found != nullptr))
      bytes = *found;
  } else if (coder.flag(grain.has_value(), ways[kBearing])) {
    bytes = code_bearing(coder, grain ? *bearing : BearingPart{}, grain.value_or(0));
  } else if (coder.flag(datum != nullptr && encode_part(datum->role, *datum->datum) == bytes, ways[kDatum])) {
    bytes = code_datum(coder, datum != nullptr ? *datum : DatumPart{{}, std::make_shared<const Datum>()});
  } else if (coder.flag(mark != nullptr, ways[kMark])) {
    bytes = code_mark(coder, mark != nullptr ? *mark : Mark{});
  } else {
    coder.sized(bytes, 4, kMaxPartBytes);
  }
  // A field that evidence gains, and that is not coded here, sends its entry in the packed form.
  coder.require(!part || bytes == *part);
  const PartPtr found = part || !is_common_part(bytes) ? opened : read_part(bytes, *roster_).value;
  if (const auto* newest = content_of<DatumPart>(found))
    guesses_.at(static_cast<std::size_t>(newest->role)).datum = newest->datum;
  return part ? part : std::make_shared<const Bytes>(std::move(bytes));
}

Bytes PartCoder::code_bearing(BitCoder& coder, BearingPart part, unsigned grain) {
  Bearing& bearing = part.bearing;
  std::uint8_t& role = role_after_.at(static_cast<std::size_t>(role_));
  if (!coder.flag(part.role == Role{role}, is_usual_role_))
    role = coder.natural(static_cast<std::uint8_t>(part.role), 1, guesses_.size() - 1);
  const Nanos last_width = guesses_.at(static_cast<std::size_t>(std::exchange(role_, Role{role}))).width;
  Guess& guess = guesses_.at(role);
  if (guess.width == 0) guess.width = last_width;
  if (coder.flag(grain != grain_, regrains_)) grain_ = coder.natural(grain, 3, kCoarsestGrain);
  bearing.at = code_multiple(coder, bearing.at, wrapped_difference(counter_, kSecond / 2),
                             Grid(grain_, *roster_).x, at_, kInstants);
  bool is_first = true;
  for (std::size_t r = 0; r < kMaxMembers && coder.ok(); ++r) {
    if (role_ == Role::truth && r > 0 ? coder.flag(bearing.bounds[r].has_value(), Odds{1})
                                      : coder.flag(bearing.bounds[r].has_value(), guess.has_ruler.at(r)))
      code_ruler(coder, bearing, r, guess, rulers_.at(std::exchange(is_first, false) ? 0 : 1));
  }
  guess.baselines = bearing.baselines;
  if (coder.flag(bearing.backed != MeshTime{}, guess.has_backing)) {
    bearing.backed.ns = code_multiple(coder, bearing.backed.ns, wrapped_sum(time_, guess.lead - 2 * kSecond),
                                      kSecond, backed_, {0, kMaxTime});
  }
  if (coder.flag(bearing.shift.has_value(), guess.has_shift))
    bearing.shift = guess.shift = coder.step(bearing.shift.value_or(0), guess.shift, shift_);
  code_neighbours(coder, bearing, guess);
  return coder.ok() ? encode_part(role_, bearing) : Bytes();
}

void PartCoder::code_ruler(BitCoder& coder, Bearing& bearing, std::size_t ruler, Guess& guess,
                           RulerScales& scales) {
  // The member's line, run backward from the stamp's time, foretells its counter. True time is its own line.
  const Line line = guess.datum ? guess.datum->lines[ruler].value_or(Line{}) : Line{};
  const Nanos at = bearing.at;
  const Nanos since = wrapped_difference(at, counter_);
  const Nanos elapsed = wrapped_sum(wrapped_difference(time_, line.knee.ns), wrapped_sum(since, guess.lead));
  const std::int64_t slope_ppb = elapsed < 0 ? line.slope_before_ppb : line.slope_ppb;
  const Nanos foretold =
      wrapped_sum(elapsed, line.counter + gained(since, guess.gain_ppb) - gained(elapsed, slope_ppb));

  const Grid fine(grain_, *roster_);
  const Interval<Nanos> given = bearing.bounds[ruler].value_or(Interval<Nanos>{});
  const Nanos width = code_multiple(coder, given.width(), guess.width, fine.y, scales.width, kWidths);
  const Nanos early = wrapped_difference(foretold, width / 2);
  const Nanos earliest = code_multiple(coder, given.earliest, early, fine.y, scales.edge, kEdges);
  bearing.bounds[ruler] = {earliest, earliest + width};
  guess.lead = std::clamp(wrapped_sum(guess.lead, wrapped_difference(earliest, early)), -kMaxTime, kMaxTime);
  guess.width = width;
  std::optional<Sample>& baseline = bearing.baselines[ruler];
  if (!coder.flag(baseline.has_value(), has_baseline_)) return;

  const std::optional<Sample>& old = guess.baselines[ruler];
  if (old && coder.flag(baseline == old, guess.keeps_baseline)) {
    baseline = old;
    coder.require(at - kOneFaultWindow <= old->x && old->x < at);
    return;
  }
  const Grid coarse(grain_ + kBaselineIsCoarserBy, *roster_);
  const Sample base = baseline.value_or(Sample{});
  const Sample like = (ruler > 0 ? bearing.baselines[ruler - 1] : std::nullopt)
                          .value_or(Sample{at - kOneFaultWindow * 7 / 8, {0, width}});
  const Nanos age =
      at - code_multiple(coder, base.x, like.x, coarse.x, scales.age, {at - kOneFaultWindow, at - 1});
  const Nanos wide =
      code_multiple(coder, base.y.width(), like.y.width(), coarse.y, scales.base_width, kWidths);
  const Nanos level = earliest + (width - wide) / 2 - age + gained(age, line.slope_ppb);
  const Nanos before = code_multiple(coder, base.y.earliest, level - gained(age, guess.gain_ppb), coarse.y,
                                     scales.base, kEdges);
  baseline = {at - age, {before, before + wide}};
  const std::int64_t gain_ppb = std::clamp(level - before, -kSecond, kSecond) * kSecond / age;
  guess.lead += gained(since, guess.gain_ppb) - gained(since, gain_ppb);
  guess.gain_ppb = gain_ppb;
}

void PartCoder::code_neighbours(BitCoder& coder, Bearing& bearing, Guess& guess) {
  const auto is_ranked = [](const Voucher& one) {
    return span_of_rank(rank_of_span(one.claim)) == one.claim &&
           span_of_rank(rank_of_span(one.link)) == one.link;
  };
  const bool ranks = coder.flag(std::ranges::all_of(bearing.vouchers, is_ranked), are_ranks_);
  const auto code_span = [&](Nanos span, Nanos like, Scale& scale) {
    if (!ranks) return code_multiple(coder, span, like, kVoucherUnit, scale, kWidths);
    return span_of_rank(code_multiple(coder, rank_of_span(span), rank_of_span(like), 1, scale,
                                      {0, rank_of_span(kMaxCounter)}));
  };
  Voucher last{.claim = guess.width / 2, .link = 2 * kMicrosecond};
  if (coder.flag(bearing.own_feed.has_value(), guess.has_feed))
    bearing.own_feed =
        coder.natural(bearing.own_feed.value_or(0) / kVoucherUnit, 5, kMaxCounter / kVoucherUnit) *
        kVoucherUnit;
  bearing.vouchers.resize(
      coder.count(bearing.vouchers.size(), guess.vouchers.size(), guess.named, kMostNamed));
  for (Voucher& voucher : bearing.vouchers) {
    voucher.device = code_device(coder, voucher.device);
    const auto old = std::ranges::find(guess.vouchers, voucher.device, &Voucher::device);
    voucher.claim = code_span(voucher.claim, last.claim, claim_);
    voucher.link = code_span(voucher.link, old == guess.vouchers.end() ? last.link : old->link, link_);
    last = voucher;
  }
  guess.vouchers = bearing.vouchers;
  bearing.left_out.resize(coder.count(bearing.left_out.size(), 0, left_out_, kMostNamed));
  for (LeftOut& left : bearing.left_out)
    left = {code_device(coder, left.device), coder.natural(left.verdict, 2, 0xFF)};
}

DeviceId PartCoder::code_device(BitCoder& coder, DeviceId device) {
  const auto width_of = [](std::size_t most) { return static_cast<unsigned>(std::bit_width(most)); };
  const auto found = static_cast<std::size_t>(std::ranges::find(named_, device) - named_.begin());
  if (!named_.empty() && coder.flag(found < named_.size(), is_named_)) {
    const auto place = static_cast<std::size_t>(coder.bits(found, width_of(named_.size() - 1)));
    return coder.require(place < named_.size()) ? named_[place] : 0;
  }
  device = coder.natural(device, static_cast<int>(width_of(roster_->size() / 2)), kMaxDevices);
  if (named_.size() == kMostRemembered) named_.clear();
  return named_.emplace_back(device);
}

Bytes PartCoder::code_datum(BitCoder& coder, const DatumPart& part) {
  const Role role = coder.flag(part.role == Role::group, kMostly) ? Role::group : Role::other;
  const std::shared_ptr<const Datum>& last = guesses_.at(static_cast<std::size_t>(role)).datum;
  Datum datum = *part.datum;
  const bool goes_on = last && coder.flag(datum.charter == last->charter, keeps_charter_);
  if (goes_on) {
    datum.charter = last->charter;
  } else {
    Writer out;
    write(out, datum.charter);
    Bytes charter = out.take();
    coder.sized(charter, 6, kMaxPartBytes);
    Reader in(charter);
    datum.charter = read_charter(in);
    coder.require(in.done());
  }
  Line like{.knee = datum.charter.born};
  for (std::size_t m = 0; m < datum.size() && coder.ok(); ++m) {
    std::optional<Line>& line = datum.lines[m];
    const std::optional<Line> old = goes_on ? last->lines[m] : std::nullopt;
    if (old && coder.flag(line == old, keeps_line_)) {
      line = old;
    } else if (coder.flag(line.has_value(), kMostly)) {
      line = like = code_line(coder, line.value_or(like), old.value_or(like), datum.charter.born);
    }
  }
  return coder.ok() ? encode_part(role, datum) : Bytes();
}

// A member's next line goes on from its last, and states much the same of the times around its knee.
Line PartCoder::code_line(BitCoder& coder, const Line& line, Line guess, MeshTime born) {
  const Nanos later = code_multiple(coder, line.knee - guess.knee, 0, kSecond, knee_, kInstants);
  if (!coder.require(guess.knee + later >= born && guess.knee + later - born <= kMaxCounter)) return guess;
  guess.knee = guess.knee + later;
  guess.counter += later - gained(later, guess.slope_ppb);
  guess.slope_before_ppb = guess.slope_ppb;
  guess.unanchored_until = guess.unanchored_until + later;
  if (guess.exact_until) guess.exact_until = *guess.exact_until + later;
  if (guess.grant) guess.grant->until = guess.grant->until + later;
  std::vector<std::int64_t> fields = fields_of(line, born);
  std::vector<std::int64_t> guessed = fields_of(guess, born);
  fields.resize(coder.count(fields.size(), guessed.size(), fields_, kMostFieldsOfALine));
  guessed.resize(fields.size());
  Writer out;
  for (std::size_t i = 0; i < fields.size(); ++i)
    out.natural(coder.step(fields[i], guessed[i], of_line_.at(std::min(i, of_line_.size() - 1))));
  Reader in(out.view());
  const Line found = read_bounds(in, born);
  coder.require(in.done());
  return found;
}

Bytes PartCoder::code_mark(BitCoder& coder, Mark mark) {
  const Nanos at = code_multiple(coder, mark.at.ns, counter_, 1, mark_at_, kInstants);
  const Nanos width =
      code_multiple(coder, mark.bounds.width(), mark_.bounds.width(), 1, mark_width_, kWidths);
  const Nanos early = wrapped_sum(time_, wrapped_difference(at - width / 2, counter_));
  const MeshTime earliest{code_multiple(coder, mark.bounds.earliest.ns, early, 1, mark_edge_, kEdges)};
  mark_ = {{at}, {earliest, earliest + width}};
  return encode_part(mark_);
}

}  // namespace meshtime
