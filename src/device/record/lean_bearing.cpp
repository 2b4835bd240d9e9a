#include "device/record/lean_bearing.h"

#include <algorithm>

#include "device/record/entry.h"

namespace meshtime {
namespace {

constexpr Nanos kGrainsInAWidth = 512;
constexpr unsigned kCoarsestGrain = 12;
/// A baseline only gives a rate, and is much longer than the span over which that is used.
constexpr unsigned kBaselineIsCoarserBy = 5;
constexpr std::size_t kMostNamed = 64;
constexpr std::size_t kMostRemembered = 16;

/// Bounds are multiples of `y`, at a multiple of `x`, over which no ruler can drift by more than `y`.
struct Grid {
  Grid(unsigned grain, const Roster& roster)
      : slope_ppb(std::max<std::int64_t>(between_devices(roster.rules().ratings, false, false).slope_ppb,
                                         50 * kPpm)),
        y(Nanos{1} << grain),
        x(y * static_cast<Nanos>(std::bit_floor(static_cast<std::uint64_t>(kSecond / slope_ppb) | 1U))) {}

  [[nodiscard]] Sample round(const Sample& exact) const {
    const Nanos step = divide_down(exact.x, x) * x - exact.x;
    const Interval<Nanos> moved =
        Interval<Nanos>{exact.y.earliest + step, exact.y.latest + step}.widened(drift(step, slope_ppb));
    return {exact.x + step, {divide_down(moved.earliest, y) * y, divide_up(moved.latest, y) * y}};
  }

  std::int64_t slope_ppb;
  Nanos y;
  Nanos x;
};

/// Instants only move back, so nothing seems younger than it is.
Bytes rounded(BearingPart part, unsigned grain, const Roster& roster) {
  const Grid fine(grain, roster);
  const Grid coarse(grain + kBaselineIsCoarserBy, roster);
  Bearing& bearing = part.bearing;
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    if (auto& bounds = bearing.bounds[r]) bounds = fine.round({bearing.at, *bounds}).y;
    if (auto& baseline = bearing.baselines[r]) baseline = coarse.round(*baseline);
  }
  bearing.at = fine.round({bearing.at}).x;
  return encode_part(part.role, bearing);
}

template <class Content>
const Content* content_of(const PartPtr& part) {
  return part ? std::get_if<Content>(&part->content) : nullptr;
}

/// The coarsest grid that the part lies on, if any.
std::optional<unsigned> grain_of(const BearingPart& part, const Bytes& bytes, const Roster& roster) {
  if (part.bearing.shift || part.bearing.backed != MeshTime{}) return std::nullopt;
  std::uint64_t edges = 1U << kCoarsestGrain;
  for (const auto& bounds : part.bearing.bounds) {
    if (bounds)
      edges |= static_cast<std::uint64_t>(bounds->earliest) | static_cast<std::uint64_t>(bounds->latest);
  }
  for (auto grain = static_cast<unsigned>(std::countr_zero(edges)) + 1; grain-- > 0;) {
    if (rounded(part, grain, roster) == bytes) return grain;
  }
  return std::nullopt;
}

/// Only for guesses, which need be good only where the numbers are usual.
Nanos gained(Nanos span, std::int64_t ppb) {
  constexpr Nanos kLongest = 1000 * kSecond;
  return std::clamp(span, -kLongest, kLongest) * std::clamp(ppb, -kMaxRatePpb, kMaxRatePpb) / kSecond;
}

/// A multiple of `unit`, within `range`.
Nanos code_multiple(BitCoder& coder, Nanos value, Nanos guess, Nanos unit, unsigned order,
                    Interval<Nanos> range) {
  const Nanos count = coder.step(value / unit, guess / unit, order);
  return coder.require(divide_up(range.earliest, unit) <= count && count <= range.latest / unit)
             ? count * unit
             : range.earliest;
}

constexpr Interval<Nanos> kEdges{-kMaxCounter, kMaxTime}, kWidths{0, kMaxCounter},
    kInstants{-kMaxCounter, kMaxCounter};

}  // namespace

SharedBytes lean_part(const SharedBytes& part, Nanos width, const Roster& roster) {
  const PartPtr opened = is_common_part(*part) ? nullptr : read_part(*part, roster).value;
  const auto* bearing = content_of<BearingPart>(opened);
  if (bearing == nullptr || width < kGrainsInAWidth) return part;
  const auto grain =
      static_cast<unsigned>(std::bit_width(static_cast<std::uint64_t>(width / kGrainsInAWidth))) - 1;
  Bytes lean = rounded(*bearing, std::min(grain, kCoarsestGrain), roster);
  // A baseline may have become too long.
  return read_part(lean, roster).value ? std::make_shared<const Bytes>(std::move(lean)) : part;
}

void BearingCoder::turn_to(const Answer& answer) {
  counter_ = answer.counter.ns;
  time_ = answer.time.value_or(MeshTime{}).ns;
}

void BearingCoder::note(ByteView part) {
  BitCoder unsent;
  code(unsent, std::make_shared<const Bytes>(part.begin(), part.end()));
}

SharedBytes BearingCoder::code(BitCoder& coder, const SharedBytes& part) {
  Bytes bytes = part ? *part : Bytes();
  PartPtr opened = part ? read_part(bytes, roster_).value : nullptr;
  const auto* given = content_of<BearingPart>(opened);
  const auto grain = given != nullptr ? grain_of(*given, bytes, roster_) : std::nullopt;
  if (coder.flag(grain.has_value())) {
    BearingPart lean = given != nullptr ? *given : BearingPart{};
    code_bearing(coder, lean, grain.value_or(0));
    if (coder.ok()) bytes = encode_part(lean.role, lean.bearing);
  } else {
    coder.sized(bytes, 7, kMaxPartBytes);
    if (!part) opened = read_part(bytes, roster_).value;
    if (const auto* datum = content_of<DatumPart>(opened))
      datums_.at(static_cast<std::size_t>(datum->role)) = datum->datum;
  }
  return coder.ok() ? std::make_shared<const Bytes>(std::move(bytes)) : nullptr;
}

void BearingCoder::code_bearing(BitCoder& coder, BearingPart& part, unsigned grain) {
  part.role = coder.natural(part.role, 1, static_cast<std::uint64_t>(Role::truth));
  if (coder.flag(grain != grain_)) grain_ = coder.natural(grain, 3, kCoarsestGrain);
  part.bearing.at = code_multiple(coder, part.bearing.at, wrapped_difference(counter_, kSecond),
                                  Grid(grain_, roster_).x, 11, kInstants);
  std::optional<Guess>& of_role = guesses_.at(static_cast<std::size_t>(part.role));
  last_ = of_role.value_or(last_);
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    if (coder.flag(part.bearing.bounds[r].has_value())) code_ruler(coder, part, r, last_);
  }
  of_role = last_;
  code_neighbours(coder, part.bearing, last_.width);
}

void BearingCoder::code_ruler(BitCoder& coder, BearingPart& part, std::size_t ruler, Guess& guess) const {
  // The member's line, run backward from the stamp's time, foretells its counter. True time is its own line.
  const auto& datum = datums_.at(static_cast<std::size_t>(part.role));
  const Line line = datum ? datum->lines[ruler].value_or(Line{}) : Line{};
  const Nanos at = part.bearing.at;
  const Nanos since = wrapped_difference(at, counter_);
  const Nanos elapsed = wrapped_sum(wrapped_difference(time_, line.knee.ns), since);
  const Nanos foretold =
      wrapped_sum(elapsed, line.counter + gained(since, guess.gain_ppb) - gained(elapsed, line.slope_ppb));

  const Grid fine(grain_, roster_);
  const Interval<Nanos> given = part.bearing.bounds[ruler].value_or(Interval<Nanos>{});
  const Nanos width = code_multiple(coder, given.width(), guess.width, fine.y, 7, kWidths);
  const Nanos early = wrapped_sum(foretold, wrapped_difference(guess.early, (width - guess.width) / 2));
  const Nanos earliest = code_multiple(coder, given.earliest, early, fine.y, 6, kEdges);
  part.bearing.bounds[ruler] = {earliest, earliest + width};
  guess.early = wrapped_difference(earliest, foretold);
  guess.width = width;
  if (!coder.flag(part.bearing.baselines[ruler].has_value())) return;

  const Grid coarse(grain_ + kBaselineIsCoarserBy, roster_);
  const Sample base = part.bearing.baselines[ruler].value_or(Sample{});
  const Nanos age =
      at - code_multiple(coder, base.x, at - guess.age, coarse.x, 8, {at - kOneFaultWindow, at - 1});
  const Nanos level = earliest - age + gained(age, line.slope_ppb);
  const Nanos before =
      code_multiple(coder, base.y.earliest, level - gained(age, guess.gain_ppb), coarse.y, 3, kEdges);
  const Nanos wide = code_multiple(coder, base.y.width(), width, coarse.y, 3, kWidths);
  part.bearing.baselines[ruler] = {at - age, {before, before + wide}};
  const std::int64_t gain_ppb = std::clamp(level - before, -kSecond, kSecond) * kSecond / age;
  guess.early = wrapped_sum(guess.early, gained(since, guess.gain_ppb) - gained(since, gain_ppb));
  guess.age = age;
  guess.gain_ppb = gain_ppb;
}

void BearingCoder::code_neighbours(BitCoder& coder, Bearing& bearing, Nanos width) {
  const auto code_span = [&](Nanos span, Nanos guess) {
    return code_multiple(coder, span, guess, kVoucherUnit, 5, {0, kMaxCounter + kVoucherUnit});
  };
  Voucher last{.claim = width / 2};
  if (coder.flag(bearing.own_feed.has_value()))
    bearing.own_feed = code_span(bearing.own_feed.value_or(0), last.claim);
  bearing.vouchers.resize(coder.natural(bearing.vouchers.size(), 2, kMostNamed));
  for (Voucher& voucher : bearing.vouchers) {
    voucher = {code_device(coder, voucher.device), code_span(voucher.claim, last.claim),
               code_span(voucher.link, last.link)};
    last = voucher;
  }
  bearing.left_out.resize(coder.natural(bearing.left_out.size(), 0, kMostNamed));
  for (LeftOut& left : bearing.left_out)
    left = {code_device(coder, left.device), coder.natural(left.verdict, 3, 0xFF)};
}

DeviceId BearingCoder::code_device(BitCoder& coder, DeviceId device) {
  const auto width_of = [](std::size_t count) { return static_cast<unsigned>(std::bit_width(count)); };
  const auto found = static_cast<std::size_t>(std::ranges::find(named_, device) - named_.begin());
  const auto place = static_cast<std::size_t>(coder.bits(found, width_of(named_.size())));
  if (place < named_.size()) return named_[place];
  device = coder.natural(device, width_of(roster_.size()), kMaxDevices);
  if (named_.size() + 1 < kMostRemembered) named_.push_back(device);
  return device;
}

}  // namespace meshtime
