#include "device/log/log_state.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::uint8_t kIndexVersion = 3;
constexpr std::size_t kMaxWay = 16;

constexpr std::array kSavedSets{&LogState::stored,    &LogState::lost,   &LogState::erased,
                                &LogState::collected, &LogState::copied, &LogState::far};

}  // namespace

RangeSet held_once(std::span<const Copy> copies, Copy::Kind kind) {
  RangeSet once;
  for (const Copy& copy : copies) {
    if (copy.kind == kind) once = std::move(once) | copy.held;
  }
  return once;
}

RangeSet held_twice(std::span<const Copy> copies, Copy::Kind kind) {
  RangeSet once;
  RangeSet twice;
  for (const Copy& copy : copies) {
    if (copy.kind != kind) continue;
    twice = std::move(twice) | (once & copy.held);
    once = std::move(once) | copy.held;
  }
  return twice;
}

RangeSet safely_archived(std::span<const Copy> copies) {
  return held_twice(copies, Copy::Kind::archive) | held_once(copies, Copy::Kind::collector);
}

const Copy* LogState::copy_at(DeviceId device, Copy::Kind kind) const {
  const auto found =
      std::ranges::find_if(copies, [&](const Copy& one) { return one.device == device && one.kind == kind; });
  return found == copies.end() ? nullptr : &*found;
}

Row index_row(const LogId& log, const LogState& state) {
  Writer out;
  out.reserve(128);
  out.byte(kIndexVersion);
  for (const std::uint64_t field :
       {state.order, state.end, state.bytes, state.checkpoint, state.linked, state.keys})
    out.varint(field);
  out.raw(state.head);
  for (const auto set : kSavedSets) (state.*set).write(out);
  out.varint(state.copies.size());
  for (const Copy& copy : state.copies) {
    out.varint(copy.device);
    out.byte(static_cast<std::uint8_t>(copy.kind));
    copy.held.write(out);
    net::write_devices(out, copy.way);
  }
  out.varint(state.notices.size());
  for (const Acknowledgement& notice : state.notices) out.sized(encode_acknowledgement(notice));
  return {log_key(Table::index, log), out.take()};
}

std::optional<LogState> decode_log_state(ByteView value) {
  Reader in(value);
  if (in.byte() != kIndexVersion) return std::nullopt;
  LogState state{in.varint(), in.varint(kMaxSeq + 1), in.varint(), in.varint()};
  state.linked = in.varint();
  state.keys = in.varint();
  state.head = in.array<32>();
  for (const auto set : kSavedSets) state.*set = RangeSet::read(in);
  state.copies.resize(in.varint(kMaxCopies));
  for (Copy& copy : state.copies) {
    copy = {net::read_device(in),
            static_cast<Copy::Kind>(in.varint(static_cast<std::uint8_t>(Copy::Kind::collector))),
            RangeSet::read(in), net::read_devices(in, kMaxWay)};
  }
  state.notices.resize(in.varint(kMaxNotices));
  for (Acknowledgement& notice : state.notices)
    notice = decode_acknowledgement(in.sized()).value_or(Acknowledgement{});
  return in.done() ? std::optional(std::move(state)) : std::nullopt;
}

}  // namespace meshtime
