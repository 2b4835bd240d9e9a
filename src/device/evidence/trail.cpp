#include "device/evidence/trail.h"

#include "device/evidence/series.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kTrailVersion = 3;
constexpr std::uint8_t kHalfNamedVersion = 2;  ///< It has only the first half of a group's name.
// The flags of a trail, above its status.
constexpr unsigned kStatusBits = 3, kAnchored = 4, kHasTime = 8, kHasGroup = 16, kHasTruth = 32,
                   kNewGroup = 64, kHasPulse = 128;
constexpr Nanos kTimeUnit = 1'000;
constexpr Nanos kLinkUnit = 250;
constexpr std::size_t kMaxNeighboursInNote = kMaxTrailsInNote * kMaxTrailLinks;

/// Bounds, as a series of starts near some instant and one of widths.
class BoundsSeries {
 public:
  void write(Writer& out, Interval<Nanos> bounds, Nanos near, Nanos unit) {
    const std::int64_t earliest = divide_down(bounds.earliest - near, unit);
    starts_.write(out, earliest);
    widths_.write(out, divide_up(bounds.latest - near, unit) - earliest);
  }

  Interval<Nanos> read(Reader& in, Nanos near, Nanos unit) {
    const Nanos offset = starts_.read(in, kMaxTime / unit) * unit;
    const Nanos width = widths_.read(in, kMaxCounter / unit) * unit;
    if (width >= 0 && offset >= -kMaxCounter - near && offset <= kMaxTime - near)
      return {near + offset, near + offset + width};
    in.fail();
    return {};
  }

 private:
  TrailSeries starts_, widths_;
};

template <class T>
Interval<Nanos> plain(Interval<T> bounds) {
  return {bounds.earliest.ns, bounds.latest.ns};
}

template <class T>
Interval<T> on_scale(Interval<Nanos> bounds) {
  return {{bounds.earliest}, {bounds.latest}};
}

/// Writes or reads the trails of one note, each from those before it.
class TrailCoder {
 public:
  void write(Writer& out, const Trail& trail) {
    const Answer& answer = trail.answer;
    const bool has_time = answer.time && answer.interval;
    const Nanos near = trail.round * kTrailGap;
    out.varint(static_cast<unsigned>(answer.status) | (answer.anchored ? kAnchored : 0U) |
               (has_time ? kHasTime : 0U) | (answer.group_interval ? kHasGroup : 0U) |
               (answer.true_interval ? kHasTruth : 0U) | (trail.group != group_ ? kNewGroup : 0U) |
               (trail.pulse ? kHasPulse : 0U));
    if (std::exchange(group_, trail.group) != trail.group) write_name(out, trail.group);
    rounds_.write(out, trail.round);
    counters_.write(out, answer.counter.ns);
    if (answer.time && answer.interval) {
      mesh_.write(out, plain(*answer.interval), near, kTimeUnit);
      out.natural(divide_down(answer.time->ns - near, kTimeUnit) -
                  divide_down(answer.interval->earliest.ns - near, kTimeUnit));
    }
    if (answer.group_interval) of_group_.write(out, plain(*answer.group_interval), near, kTimeUnit);
    if (answer.true_interval) truth_.write(out, plain(*answer.true_interval), near, kTimeUnit);
    if (trail.pulse) {
      out.zigzag(trail.pulse->reading - answer.counter.ns);
      pulses_.write(out, trail.pulse->time, near, kLinkUnit);
    }
    const std::span links = std::span(trail.links).first(std::min(trail.links.size(), kMaxTrailLinks));
    out.varint(links.size());
    for (const TrailLink& link : links) write(out, link, answer.counter.ns);
  }

  void read(Reader& in, std::uint8_t version, Trail& trail) {
    Answer& answer = trail.answer;
    const std::uint64_t flags = in.varint(2 * kHasPulse - 1);
    if ((flags & kStatusBits) > static_cast<unsigned>(Status::synchronized)) in.fail();
    answer.status = static_cast<Status>(flags & kStatusBits);
    answer.anchored = (flags & kAnchored) != 0;
    if ((flags & kNewGroup) != 0)
      group_ = version == kHalfNamedVersion ? in.word<std::uint64_t>() : read_name(in);
    trail.group = group_;
    trail.round = rounds_.read(in, kMaxTime / kTrailGap);
    if (trail.round < 0) return in.fail();
    const Nanos near = trail.round * kTrailGap;
    answer.counter.ns = counters_.read(in, kMaxCounter);
    if ((flags & kHasTime) != 0) {
      const auto interval = answer.interval.emplace(on_scale<MeshTime>(mesh_.read(in, near, kTimeUnit)));
      answer.time = interval.earliest + in.natural(interval.width() / kTimeUnit) * kTimeUnit;
    }
    if ((flags & kHasGroup) != 0) {
      answer.group = group_;
      answer.group_interval = on_scale<MeshTime>(of_group_.read(in, near, kTimeUnit));
    }
    if ((flags & kHasTruth) != 0) answer.true_interval = on_scale<TrueTime>(truth_.read(in, near, kTimeUnit));
    if ((flags & kHasPulse) != 0)
      trail.pulse = Pulse{answer.counter.ns + in.zigzag(kMaxCounter), pulses_.read(in, near, kLinkUnit)};
    trail.links.resize(in.varint(kMaxTrailLinks));
    for (TrailLink& link : trail.links) link = read_link(in, answer.counter.ns);
  }

 private:
  struct Neighbour {
    Member member;
    TrailSeries leads{true};  ///< Of its counter over the device's.
    BoundsSeries when;
  };

  void write(Writer& out, const TrailLink& link, Nanos counter) {
    auto known = std::find_if(neighbours_.begin(), neighbours_.end(),
                              [&](const Neighbour& each) { return each.member == link.neighbour; });
    out.varint(static_cast<std::size_t>(known - neighbours_.begin()));
    if (known == neighbours_.end()) {
      out.varint(link.neighbour.device);
      out.word(link.neighbour.boot);
      known = neighbours_.insert(known, {link.neighbour});
    }
    // The link is restated at a reading up to a microsecond earlier, in which two counters part by under 1
    // ns.
    const std::int64_t lead = divide_down(link.theirs - counter, kTimeUnit);
    const Nanos earlier = link.theirs - counter - lead * kTimeUnit;
    const Nanos slip = earlier > 0 ? 1 : 0;
    known->leads.write(out, lead);
    known->when.write(out, {link.when.earliest - earlier - slip, link.when.latest - earlier + slip}, counter,
                      kLinkUnit);
  }

  TrailLink read_link(Reader& in, Nanos counter) {
    const std::size_t index = in.varint(std::min(neighbours_.size(), kMaxNeighboursInNote));
    if (index == neighbours_.size())
      neighbours_.push_back({{static_cast<DeviceId>(in.varint(kMaxDevices)), in.word<BootId>()}});
    Neighbour& known = neighbours_[index];
    return {known.member, counter + known.leads.read(in, 2 * kMaxCounter / kTimeUnit) * kTimeUnit,
            known.when.read(in, counter, kLinkUnit)};
  }

  GroupId group_ = 0;
  TrailSeries rounds_{true}, counters_{true};
  BoundsSeries mesh_, of_group_, truth_, pulses_;
  std::vector<Neighbour> neighbours_;
};

Bytes encode_trails(std::span<const Trail> trails) {
  Writer out;
  out.byte(kTrailVersion);
  const Answer first = trails.empty() ? Answer{} : trails.front().answer;
  out.word(first.boot);
  out.varint(first.era.number);
  out.varint(trails.size());
  TrailCoder coder;
  for (const Trail& trail : trails) coder.write(out, trail);
  return out.take();
}

}  // namespace

Bytes encode_trail(const Trail& trail) { return encode_trails({&trail, 1}); }

Bytes join_trails(std::span<const Bytes> bodies) {
  std::vector<Trail> trails;
  for (const Bytes& body : bodies) {
    for (Trail& trail : read_trails(body)) trails.push_back(std::move(trail));
  }
  return encode_trails(trails);
}

std::vector<Trail> read_trails(ByteView body) {
  Reader in(body);
  const std::uint8_t version = in.byte();
  if (version != kTrailVersion && version != kHalfNamedVersion) return {};
  const Trail blank{.answer = {.reason = Reason::none,
                               .boot = in.word<BootId>(),
                               .era = {static_cast<std::uint32_t>(in.varint(~0U))}}};
  std::vector<Trail> trails(in.varint(kMaxTrailsInNote), blank);
  TrailCoder coder;
  for (Trail& trail : trails) coder.read(in, version, trail);
  return in.done() ? trails : std::vector<Trail>();
}

}  // namespace meshtime
