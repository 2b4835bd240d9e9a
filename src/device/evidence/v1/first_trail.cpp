#include "device/evidence/trail.h"
#include "device/evidence/v1/part.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kTrailVersion = 1;
constexpr unsigned kAnchored = 1, kHasTime = 2, kHasGroup = 4, kHasTruth = 8, kHasPulse = 16;

template <class T>
Interval<T> read_interval(Reader& in, Nanos near) {
  Nanos earliest = 0;
  const bool overflows = __builtin_add_overflow(near, in.zigzag(kMaxTime), &earliest);
  const Nanos width = in.natural(kMaxCounter);
  if (!overflows && earliest >= -kMaxCounter && earliest <= kMaxTime) return {{earliest}, {earliest + width}};
  in.fail();
  return {};
}

std::optional<Trail> decode_first_trail(ByteView bytes) {
  Trail trail;
  Answer& answer = trail.answer;
  Reader in(bytes);
  if (in.byte() != kTrailVersion) return std::nullopt;
  answer.status = static_cast<Status>(in.varint(static_cast<unsigned>(Status::synchronized)));
  answer.reason = Reason::none;
  const std::uint64_t flags = in.varint(2 * kHasPulse - 1);
  answer.anchored = (flags & kAnchored) != 0;
  answer.boot = in.word<BootId>();
  answer.counter.ns = in.zigzag(kMaxCounter);
  trail.group = in.word<std::uint64_t>();
  trail.round = in.natural(kMaxTime / kTrailGap);
  const Nanos near = trail.round * kTrailGap;
  if ((flags & kHasTime) != 0) {
    const Interval<MeshTime> interval = answer.interval.emplace(read_interval<MeshTime>(in, near));
    answer.time = interval.earliest + in.natural(interval.width());
  }
  if ((flags & kHasGroup) != 0) {
    answer.group = trail.group;
    answer.group_interval = read_interval<MeshTime>(in, near);
  }
  if ((flags & kHasTruth) != 0) answer.true_interval = read_interval<TrueTime>(in, near);
  if ((flags & kHasPulse) != 0) trail.pulse = v1::read_pulse(in, answer.counter.ns);
  trail.links.resize(in.varint(kMaxTrailLinks));
  for (TrailLink& link : trail.links) {
    link.neighbour = {.device = static_cast<DeviceId>(in.varint(kMaxDevices)), .boot = in.word<BootId>()};
    link.theirs = in.zigzag(kMaxCounter);
    link.crossing = v1::read_crossing(in, link.theirs, answer.counter.ns);
  }
  return in.done() ? std::optional(std::move(trail)) : std::nullopt;
}

}  // namespace

std::vector<Trail> decode_trails(ByteView body) {
  const auto first = decode_first_trail(body);
  return first ? std::vector{*first} : read_trails(body);
}

}  // namespace meshtime
