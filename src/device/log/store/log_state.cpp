#include "device/log/store/log_state.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::uint8_t kIndexVersion = 7;
constexpr std::size_t kMaxWay = 32;

constexpr std::array kSavedSets{&LogState::stored,    &LogState::lost,      &LogState::erased,
                                &LogState::collected, &LogState::copied,    &LogState::far,
                                &LogState::released,  &LogState::withdrawn, &LogState::spared,
                                &LogState::entrusted, &LogState::urgent,    &LogState::past_ration};
/// How many of them each version has, from version 3 on.
constexpr std::array<std::size_t, kIndexVersion - 2> kSetsInVersion{6, 9, 11, kSavedSets.size(),
                                                                    kSavedSets.size()};
/// It kept 48, and some of those may have joined since.
constexpr std::size_t kManyRangesInVersion3 = 24;

/// The places that a row of version 1 or 2, of one of the device's own logs, calls archived.
RangeSet archived_in_old_row(Reader& in, std::uint8_t version) {
  in.varint();
  const Seq end = in.varint(kMaxSeq + 1);
  in.varint();
  in.varint();
  RangeSet archived;
  if (version == 2) {
    RangeSet::read(in);
    archived = RangeSet::read(in);
  }
  in.raw(sizeof(Digest));
  in.varint();
  if (version == 1) {
    archived.add({0, in.varint(kMaxSeq + 1)});
    RangeSet::read(in);
  }
  RangeSet::read(in);
  for (std::size_t spans = in.varint(in.rest().size()); spans > 0; --spans) {
    in.raw(sizeof(DeviceId) + sizeof(BootId));
    in.varint();
    in.varint();
  }
  if (version == 2) {
    RangeSet::read(in);
    for (std::size_t ways = in.varint(in.rest().size()); ways > 0; --ways) net::read_devices(in, kMaxWay);
  }
  return archived & RangeSet(0, end);
}

/// Before version 5, these counted as `far` once both ways had been tried.
RangeSet only_stopped_short(const std::vector<Copy>& copies) {
  RangeSet nearer;
  RangeSet whole_way;
  for (const Copy& copy : copies) {
    RangeSet& set = copy.short_by > 0 ? nearer : whole_way;
    if (copy.kind == Copy::Kind::far) set = set | copy.held;
  }
  return nearer - whole_way;
}

}  // namespace

RangeSet held_once(std::span<const Copy> copies, Copy::Kind kind, Uptime since) {
  RangeSet once;
  for (const Copy& copy : copies) {
    if (copy.kind == kind && copy.said >= since) once = once | copy.held;
  }
  return once;
}

RangeSet held_twice(std::span<const Copy> copies, Copy::Kind kind, Uptime since) {
  RangeSet once;
  RangeSet twice;
  for (const Copy& copy : copies) {
    if (copy.kind != kind || copy.said < since) continue;
    twice = twice | (once & copy.held);
    once = once | copy.held;
  }
  return twice;
}

RangeSet assured_once(std::span<const Copy> copies) {
  RangeSet once;
  for (const Copy& copy : copies) once = once | copy.assured;
  return once;
}

RangeSet safely_archived(std::span<const Copy> copies, Uptime since) {
  return held_twice(copies, Copy::Kind::archive, since) | held_once(copies, Copy::Kind::collector, since);
}

const Copy* find_copy(std::span<const Copy> copies, const Copy& like) {
  const auto found = std::ranges::find_if(copies, [&](const Copy& one) { return one.is_at(like); });
  return found == copies.end() ? nullptr : &*found;
}

RangeSet LogState::not_at(DeviceId gateway, const RangeSet& places) const {
  const Copy* copy = copy_at(gateway, Copy::Kind::archive);
  return copy == nullptr ? places : places - copy->held;
}

RangeSet LogState::spared_at(DeviceId device, Copy::Kind kind) const {
  const Copy* copy = copy_at(device, kind);
  return copy == nullptr ? spared : spared - copy->shown;
}

RangeSet LogState::unshown_at(DeviceId neighbour) const {
  const Copy* copy = spared.empty() ? nullptr : copy_at(neighbour, Copy::Kind::near);
  return copy == nullptr ? RangeSet()
                         : ((spared - copy->shown) & copy->held & copied & sendable()) - collected;
}

void LogState::spare(const RangeSet& places) {
  spared = spared | places;
  for (Copy& copy : copies) copy.shown = copy.shown - places;
}

Row index_row(const LogId& log, const LogState& state) {
  Writer out;
  out.reserve(128);
  // Few rows need the last set or what follows it, and the rest stay legible to the tools of 0.7.
  const std::uint8_t version = state.past_ration.empty() && state.squeezed_in == 0 ? 5 : kIndexVersion;
  out.byte(version);
  for (const std::uint64_t field :
       {state.order, state.end, state.bytes, state.checkpoint, state.linked, state.keys})
    out.varint(field);
  out.raw(state.head);
  for (const auto set : std::span(kSavedSets).first(kSetsInVersion.at(version - 3U))) (state.*set).write(out);
  if (version == kIndexVersion) out.varint(state.squeezed_in);
  out.varint(state.copies.size());
  for (const Copy& copy : state.copies) {
    out.varint(copy.device);
    out.byte(static_cast<std::uint8_t>(copy.kind));
    copy.held.write(out);
    net::write_devices(out, copy.way);
    out.varint(copy.short_by);
  }
  out.varint(state.notices.size());
  for (const Acknowledgement& notice : state.notices) out.sized(encode_acknowledgement(notice));
  for (const Copy& copy : state.copies) copy.shown.write(out);
  state.thin.write(out);
  for (const BootId boot : state.follows) out.word(boot);
  return {log_key(Table::index, log), out.take()};
}

std::size_t ranges_in(const LogState& state) {
  std::size_t count = state.thin.any().ranges().size();
  for (const auto set : kSavedSets) count += (state.*set).ranges().size();
  for (const Copy& copy : state.copies) count += copy.held.ranges().size() + copy.shown.ranges().size();
  return count;
}

std::optional<LogState> decode_log_state(ByteView value) {
  Reader in(value);
  const std::uint8_t version = in.byte();
  if (version == 0 || version > kIndexVersion) return std::nullopt;
  if (version < 3) {
    const RangeSet archived = archived_in_old_row(in, version);
    return in.done() ? std::optional(LogState{.erased = archived, .collected = archived}) : std::nullopt;
  }
  LogState state{in.varint(), in.varint(kMaxSeq + 1), in.varint(), in.varint()};
  state.linked = in.varint();
  state.keys = in.varint();
  state.head = in.array<32>();
  for (const auto set : std::span(kSavedSets).first(kSetsInVersion.at(version - 3U)))
    state.*set = RangeSet::read(in);
  if (version == kIndexVersion) state.squeezed_in = in.varint();
  state.may_be_cut = version == 3 && state.stored.ranges().size() >= kManyRangesInVersion3;
  state.copies.resize(in.varint(kMaxCopies));
  for (Copy& copy : state.copies) {
    copy = {net::read_device(in),
            static_cast<Copy::Kind>(in.varint(static_cast<std::uint8_t>(Copy::Kind::collector))),
            RangeSet::read(in), net::read_devices(in, kMaxWay), version > 3 ? in.varint() : 0};
  }
  state.notices.resize(in.varint(kMaxNotices));
  for (Acknowledgement& notice : state.notices)
    notice = decode_acknowledgement(in.sized()).value_or(Acknowledgement{});
  if (!in.rest().empty()) {
    for (Copy& copy : state.copies) copy.shown = RangeSet::read(in);
  }
  if (!in.rest().empty()) state.thin = version < 5 ? Thinness{{RangeSet::read(in)}} : Thinness::read(in);
  if (version < 5) state.far = state.far - only_stopped_short(state.copies);
  for (Copy& copy : state.copies)
    copy.assured = copy.kind == Copy::Kind::near ? copy.held & state.far : RangeSet();
  while (in.ok() && !in.rest().empty()) state.follows.push_back(in.word<BootId>());
  return in.done() ? std::optional(std::move(state)) : std::nullopt;
}

}  // namespace meshtime
