#include "device/evidence/part.h"

#include "device/roster/roles.h"
#include "device/wire/fields.h"

namespace meshtime {
namespace {

// The first byte: the format's version, then the kind, to which a role is added.
constexpr std::uint8_t kHalfNamedDatum = kFirstPartKind, kBearing = 0x22, kMark = 0x25, kDatum = 0x26,
                       kSeam = 0x28, kLaterDatum = 0x29, kLaterBearing = 0x2B;
enum BearingFlag : unsigned { kHasBacked = 1, kHasShift = 2 };
constexpr std::size_t kMaxNeighboursNamed = 64;
constexpr unsigned kAllRulers = (1U << kMaxMembers) - 1;

template <class Optionals>
unsigned mask_of(const Optionals& values) {
  unsigned mask = 0;
  for (std::size_t r = 0; r < kMaxMembers; ++r) mask |= flag_if(values[r].has_value(), 1U << r);
  return mask;
}

Writer begin_part(std::uint8_t kind, Role role) {
  Writer out;
  out.byte(static_cast<std::uint8_t>(kind + static_cast<unsigned>(role)));
  return out;
}

template <class Content>
PartPtr hold(Content content) {
  return std::make_shared<const Part>(Part{std::move(content)});
}

/// The role that a part's first byte adds to one of these kinds, each of which has two.
std::optional<Role> role_in(std::uint8_t first, std::initializer_list<std::uint8_t> kinds) {
  for (const std::uint8_t kind : kinds) {
    if (first == kind || first == kind + 1) return static_cast<Role>(first - kind);
  }
  return std::nullopt;
}

std::optional<Role> datum_role(std::uint8_t first) {
  return role_in(first, {kHalfNamedDatum, kDatum, kLaterDatum});
}

/// What 0.6 cannot read has a kind that it does not know, so that it says so.
std::uint8_t kind_for(const Charter& charter) {
  return charter.fork || charter.guarded() ? kLaterDatum : kDatum;
}

/// What 0.2 to 0.4 called the group with this charter.
GroupId half_name(ByteView charter, const Scheme& scheme) {
  Writer out;
  out.raw(bytes_of("meshtime charter"));
  out.raw(charter);
  return name_from(scheme.digest(out.view())).high | 1U;
}

Checked<PartPtr> open_datum(Reader& in, std::uint8_t kind, Role role, const Roster& roster) {
  const Names names = kind < kDatum ? Names::halves : Names::whole;
  const ByteView start = in.rest();
  Datum datum{.charter = read_charter(in, names)};
  datum.group = names == Names::whole
                    ? group_of(datum.charter, roster)
                    : half_name(start.first(start.size() - in.rest().size()), roster.scheme());
  const std::uint64_t has_line = in.varint((1U << datum.size()) - 1);
  for (std::size_t m = 0; m < datum.size(); ++m) {
    if ((has_line >> m & 1U) == 0) continue;
    const Line& line = datum.lines[m].emplace(read_bounds(in, datum.charter.born));
    if (in.ok() && !well_formed(line, roster.rules().ratings))
      return Problem("a member's line breaks the limits on lines");
  }
  if (!in.done() || (kind >= kLaterDatum) != (kind_for(datum.charter) == kLaterDatum))
    return Problem("a datum is malformed");
  if (!large_enough(datum.size(), roster.rules().tolerated_faults))
    return Problem("a datum has too few members");
  if (datum.charter.era != roster.era().number) return Problem("a datum is of another era");
  const auto is_fixed = [&](DeviceId device) {
    const auto entry = roster.entry(device);
    return entry && !entry->vehicle;
  };
  if (!std::ranges::all_of(datum.charter.members, is_fixed, &Member::device))
    return Problem("a member of a datum is not a fixed device of the mine");
  if (!std::ranges::all_of(datum.charter.guards, is_fixed))
    return Problem("a guard of a datum is not a fixed device of the mine");
  return hold(DatumPart{role, std::make_shared<const Datum>(std::move(datum))});
}

Interval<Nanos> checked(Reader& in, Nanos earliest, Nanos width) {
  if (earliest <= kMaxTime && width >= 0 && width <= kMaxCounter &&
      RulerClaim::fits({earliest, earliest + width}))
    return {earliest, earliest + width};
  in.fail();
  return {};
}

unsigned later_flags(const Bearing& bearing) {
  return flag_if(bearing.backed != MeshTime{}, kHasBacked) | flag_if(bearing.shift.has_value(), kHasShift);
}

/// What the later kind of bearing has before the rest. Each field that it flags says something.
Bearing read_later_fields(Reader& in) {
  Bearing bearing;
  const std::uint64_t flags = in.varint(kHasBacked | kHasShift);
  if ((flags & kHasBacked) != 0) bearing.backed.ns = in.natural(kMaxSeconds) * kSecond;
  if ((flags & kHasShift) != 0) bearing.shift = in.zigzag(kMaxCounter);
  if (flags == 0 || flags != later_flags(bearing)) in.fail();
  return bearing;
}

Checked<PartPtr> open_bearing(Reader& in, Role role, Bearing bearing, const Roster& roster) {
  bearing.rules = roster.rules();
  bearing.at = in.zigzag(kMaxCounter);
  const std::uint64_t masks = in.varint(kAllRulers << kMaxMembers | kAllRulers);
  Nanos width = 0;
  Nanos age = 0;
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    const bool has_baseline = (masks >> (kMaxMembers + r) & 1U) != 0;
    if ((masks >> r & 1U) == 0) {
      if (has_baseline) in.fail();
      continue;
    }
    const Nanos earliest = bearing.at + in.zigzag(kMaxTime + kMaxCounter);
    const Interval<Nanos> bounds = checked(in, earliest, width + in.zigzag(kMaxCounter));
    bearing.bounds[r] = bounds;
    width = bounds.width();
    if (!has_baseline) continue;
    age += in.zigzag(kOneFaultWindow);
    if (age <= 0 || age > kOneFaultWindow) in.fail();
    const Nanos before = bounds.earliest - age + in.zigzag(2 * kMaxCounter);
    bearing.baselines[r] = {bearing.at - age, checked(in, before, width + in.zigzag(kMaxCounter))};
  }
  const auto read_span = [&] { return in.natural(kMaxCounter / kVoucherUnit + 1) * kVoucherUnit; };
  const auto read_device = [&] { return static_cast<DeviceId>(in.varint(kMaxDevices)); };
  const std::uint64_t head = in.varint(2 * kMaxNeighboursNamed + 1);
  if (head % 2 != 0) bearing.own_feed = read_span();
  bearing.vouchers.resize(head / 2);
  for (Voucher& voucher : bearing.vouchers) voucher = {read_device(), read_span(), read_span()};
  bearing.left_out.resize(in.varint(kMaxNeighboursNamed));
  for (LeftOut& left : bearing.left_out) left = {read_device(), in.byte()};
  if (!in.done()) return Problem("a bearing is malformed");
  return hold(BearingPart{role, std::move(bearing)});
}

Checked<PartPtr> open_mark(Reader& in) {
  const Counter at{in.zigzag(kMaxCounter)};
  const Nanos earliest = in.zigzag(kMaxTime);
  const Interval<Nanos> bounds = checked(in, earliest, in.natural(kMaxCounter));
  if (!in.done()) return Problem("a mark is malformed");
  return hold(Mark{at, {{bounds.earliest}, {bounds.latest}}});
}

}  // namespace

Bytes encode_part(Role role, const Datum& datum) {
  Writer out = begin_part(kind_for(datum.charter), role);
  write(out, datum.charter);
  out.varint(mask_of(datum.lines));
  for (const auto& line : datum.lines) {
    if (line) write_bounds(out, *line, datum.charter.born);
  }
  return out.take();
}

// Rulers have much the same width and the same baseline, so each is written from the last.
Bytes encode_part(Role role, const Bearing& bearing) {
  const unsigned flags = later_flags(bearing);
  Writer out = begin_part(flags != 0 ? kLaterBearing : kBearing, role);
  if (flags != 0) out.varint(flags);
  if ((flags & kHasBacked) != 0) out.natural(bearing.backed.ns / kSecond);
  if (bearing.shift) out.zigzag(*bearing.shift);
  out.zigzag(bearing.at);
  out.varint((mask_of(bearing.baselines) & mask_of(bearing.bounds)) << kMaxMembers | mask_of(bearing.bounds));
  Nanos width = 0;
  Nanos age = 0;
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    const auto& bounds = bearing.bounds[r];
    const auto& baseline = bearing.baselines[r];
    if (!bounds) continue;
    out.zigzag(bounds->earliest - bearing.at);
    out.zigzag(bounds->width() - std::exchange(width, bounds->width()));
    if (!baseline) continue;
    out.zigzag(bearing.at - baseline->x - std::exchange(age, bearing.at - baseline->x));
    out.zigzag(baseline->y.earliest - (bounds->earliest - age));
    out.zigzag(baseline->y.width() - width);
  }
  out.varint(2 * bearing.vouchers.size() + (bearing.own_feed ? 1 : 0));
  if (bearing.own_feed) out.natural(*bearing.own_feed / kVoucherUnit);
  for (const Voucher& voucher : bearing.vouchers) {
    out.varint(voucher.device);
    out.natural(voucher.claim / kVoucherUnit);
    out.natural(voucher.link / kVoucherUnit);
  }
  out.varint(bearing.left_out.size());
  for (const LeftOut& left : bearing.left_out) {
    out.varint(left.device);
    out.byte(left.verdict);
  }
  return out.take();
}

Bytes encode_part(const Mark& mark) {
  Writer out = begin_part(kMark, Role::group);
  out.zigzag(mark.at.ns);
  out.zigzag(mark.bounds.earliest.ns);
  out.natural(mark.bounds.width());
  return out.take();
}

Bytes encode_part(Seam seam) {
  Writer out = begin_part(kSeam, Role::group);
  write(out, seam);
  return out.take();
}

Seam seam_in(ByteView part) {
  Reader in(part);
  const Seam seam = in.byte() == kSeam ? read_seam(in) : Seam{};
  return in.done() ? seam : Seam{};
}

bool is_common_part(ByteView part) {
  return v1::is_certificate(part) || (!part.empty() && datum_role(part[0]));
}

GroupId group_in(ByteView part, const Roster& roster) {
  Reader in(part);
  return role_in(in.byte(), {kDatum, kLaterDatum}) == Role::group ? group_of(read_charter(in), roster) : 0;
}

Checked<PartPtr> read_part(ByteView bytes, const Roster& roster) {
  Reader in(bytes);
  const std::uint8_t kind = in.byte();
  if (const Seam seam = seam_in(bytes); seam != Seam{}) return hold(seam);
  if (const auto role = datum_role(kind)) return open_datum(in, kind, *role, roster);
  if (const auto role = role_in(kind, {kLaterBearing}))
    return open_bearing(in, *role, read_later_fields(in), roster);
  if (kind < kBearing || kind > kMark)
    return Problem("a part of the evidence is of an unknown kind or version");
  return kind < kMark ? open_bearing(in, static_cast<Role>(kind - kBearing), {}, roster) : open_mark(in);
}

Checked<Grounds> sort_parts(std::span<const PartPtr> parts, const Reading& reading, const Roster& roster) {
  Grounds grounds;
  std::optional<Seam> seam;
  Problem twice;
  const auto set_once = [&](auto& slot, auto value) {
    if (slot) twice = Problem("the evidence holds two parts of one kind");
    slot = std::move(value);
  };
  const auto footing = [&](Role role) -> Footing& {
    return role == Role::group ? grounds.group : grounds.other;
  };
  for (const PartPtr& part : parts) {
    if (const auto* held = std::get_if<DatumPart>(&part->content))
      set_once(footing(held->role).datum, held->datum);
    if (const auto* mark = std::get_if<Mark>(&part->content)) set_once(grounds.mark, *mark);
    if (const auto* held = std::get_if<Seam>(&part->content)) set_once(seam, grounds.seam = *held);
  }
  Viewpoint view{.self = {reading.device, reading.boot},
                 .vehicle = is_listed_as(&RosterEntry::vehicle, reading.device, roster),
                 .rules = roster.rules()};
  for (const PartPtr& part : parts) {
    const auto* held = std::get_if<BearingPart>(&part->content);
    if (held == nullptr || twice) continue;
    view.charter.reset();
    if (held->role != Role::truth) {
      if (!footing(held->role).datum) return Problem("a bearing in the evidence has no datum");
      view.charter = footing(held->role).datum->charter;
    }
    Bearing bearing = held->bearing;
    bearing.freedom = view.freedom();
    // A fork's member has a ruler of its own only while it holds the shift.
    const bool forked = view.charter && view.charter->fork;
    if (view.charter && (bearing.shift || !forked)) bearing.own = view.charter->index_of(view.self);
    if (bearing.shift && !(forked && bearing.own))
      return Problem("a bearing has a shift, but its device is no member of a fork");
    set_once(held->role == Role::truth ? grounds.truth : footing(held->role).bearing,
             std::make_shared<const Bearing>(std::move(bearing)));
  }
  if (twice) return twice;
  return grounds;
}

Problem check_reading(const Reading& reading) {
  const bool in_range = reading.counter.ns >= -kMaxCounter && reading.counter.ns <= kMaxCounter;
  return in_range ? Problem() : Problem("the counter reading is out of range");
}

Checked<Answer> finish_answer(Answer concluded, const Reading& reading, const Roster& roster) {
  if (reading.time && !concluded.time) return Problem("the evidence does not bound mesh time");
  concluded.era = roster.era().id();
  return concluded;
}

Checked<Answer> answer_from(std::span<const PartPtr> parts, const Reading& reading, const Roster& roster) {
  if (Problem problem = check_reading(reading)) return problem;
  const auto [grounds, conflict] = sort_parts(parts, reading, roster);
  if (conflict) return conflict;
  return finish_answer(conclude(grounds, reading, roster.rules().ratings), reading, roster);
}

}  // namespace meshtime
