#include "device/log/log_state.h"

#include "device/log/items.h"

namespace meshtime {
namespace {

constexpr std::uint8_t kIndexVersion = 2;

}  // namespace

Row index_row(const LogId& log, const LogState& state, bool own) {
  Writer out;
  out.reserve(128);
  out.byte(kIndexVersion);
  for (const std::uint64_t field : {state.order, state.end, state.bytes, state.checkpoint}) out.varint(field);
  state.have.write(out);
  state.archived.write(out);
  if (own) {
    out.raw(state.head);
    out.varint(state.linked);
    state.copied.write(out);
    out.varint(state.held_spans.size());
    for (const HeldSpan& held : state.held_spans) {
      out.word(held.holder);
      out.word(held.boot);
      out.varint(held.span.first);
      out.varint(held.span.end);
    }
    state.far.write(out);
    out.varint(state.far_holders.size());
    for (const Route& route : state.far_holders) write_devices(out, route);
  }
  return {log_key(Table::index, log), out.take()};
}

std::optional<LogState> decode_log_state(ByteView value, bool own) {
  Reader in(value);
  const std::uint64_t version = in.varint(kIndexVersion);
  LogState state{in.varint(), in.varint(kMaxSeq + 1), in.varint(), in.varint()};
  if (version == kIndexVersion) {
    state.have = RangeSet::read(in);
    state.archived = RangeSet::read(in);
  } else {
    state.bytes *= 2;  // Version 1 counted the rows alone, which take about half of the file.
  }
  if (own) {
    state.head = in.array<32>();
    state.linked = in.varint();
    if (version != kIndexVersion) {
      state.archived.add({0, in.varint(kMaxSeq + 1)});
      state.have = RangeSet::read(in);
      state.far = state.archived;
    }
    state.copied = RangeSet::read(in);
    state.held_spans.resize(in.varint(kMaxHeldSpans));
    for (HeldSpan& held : state.held_spans)
      held = {in.word<DeviceId>(), in.word<BootId>(), {in.varint(), in.varint()}};
  }
  if (own && version == kIndexVersion) {
    state.far = RangeSet::read(in);
    state.far_holders.resize(in.varint(kMaxRoutes));
    for (Route& route : state.far_holders) route = read_devices(in, kMaxHops);
  }
  state.end_at_start = state.end;
  return in.done() && version > 0 ? std::optional(std::move(state)) : std::nullopt;
}

}  // namespace meshtime
