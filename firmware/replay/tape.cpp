#include "firmware/replay/tape.h"

#include "common/base/text.h"
#include "device/record/accusation.h"
#include "device/record/bit_coder.h"

namespace meshtime::tape {
namespace {

Bytes read_bytes(Reader& in) {
  const ByteView bytes = in.sized();
  return {bytes.begin(), bytes.end()};
}

/// Takes the place of a `Writer`, and compares.
struct Matcher {
  Reader in;

  void varint(std::uint64_t value) { require(in.varint() == value); }
  void zigzag(std::int64_t value) { require(read_wrapped(in) == value); }
  void sized(ByteView bytes) { require(std::ranges::equal(in.sized(), bytes)); }
  void require(bool same) {
    if (!same) in.fail();
  }
};

template <class... Numbers>
void numbers(auto& out, Numbers... values) {
  (out.zigzag(static_cast<std::int64_t>(values)), ...);
}

template <class Items, class Write>
void list(auto& out, const Items& items, Write write) {
  out.varint(items.size());
  for (const auto& item : items) write(item);
}

void write_rows(auto& out, const std::vector<Row>& rows) {
  list(out, rows, [&](const Row& row) {
    out.sized(row.key);
    out.sized(row.value);
  });
}

template <class T>
void write_interval(auto& out, const std::optional<Interval<T>>& interval) {
  numbers(out, interval.has_value());
  if (interval) numbers(out, interval->earliest.ns, interval->latest.ns);
}

void write_answer(auto& out, const Answer& answer) {
  numbers(out, answer.status, answer.reason, answer.counter.ns, answer.boot, answer.era.number,
          answer.era.name.high, answer.era.name.low, answer.anchored, answer.group.high, answer.group.low,
          answer.time.value_or(MeshTime::never()).ns);
  write_interval(out, answer.interval);
  write_interval(out, answer.group_interval);
  write_interval(out, answer.true_interval);
}

void write_output(auto& out, const DeviceOutput& output, Counter next_timer) {
  numbers(out, next_timer.ns, output.restarted.value_or(0), output.listen.has_value());
  if (output.listen) {
    list(out, *output.listen, [&](const Listening& each) {
      numbers(out, each.span.earliest.ns, each.span.width(), each.channel);
    });
  }
  list(out, output.frames, [&](const OutgoingFrame& frame) {
    out.sized(frame.bytes);
    numbers(out, frame.kind, frame.stamp_token, frame.channel, frame.departure, frame.at.ns,
            frame.not_before.ns);
  });
  list(out, output.disk, [&](const DiskRequest& request) {
    out.varint(request.token);
    list(out, request.erases, [&](const Bytes& key) { out.sized(key); });
    write_rows(out, request.puts);
    list(out, request.reads, [&](const KeyRange& range) {
      out.sized(range.from);
      out.sized(range.to);
      // No limit is the largest size, which differs between machines.
      numbers(out, std::min<std::size_t>(range.limit, UINT32_MAX), range.descending);
    });
  });
  list(out, output.stamps, [&](const StampResult& stamp) {
    numbers(out, stamp.ticket, stamp.copies, stamp.in_doubt);
    out.sized(bytes_of(stamp.error));
    out.sized(bytes_of(stamp.id));
    write_answer(out, stamp.answer);
    out.sized(stamp.record);
    list(out, stamp.receipts, [&](const Receipt& receipt) { out.sized(encode_receipt(receipt)); });
  });
  list(out, output.accusations, [&](const Accusation& each) { out.sized(encode_accusation({each})); });
}

}  // namespace

Bytes encode(const Call& call) {
  Writer out;
  out.byte(static_cast<std::uint8_t>(call.kind));
  numbers(out, call.now.ns, call.reading);
  out.varint(call.number);
  for (const ByteView field : {call.bytes, call.work_done, call.result}) out.sized(field);
  return out.take();
}

std::optional<Call> decode_call(ByteView bytes) {
  Reader in(bytes);
  const Call call{static_cast<Kind>(in.varint(kKindNames.size() - 1)),
                  {read_wrapped(in)},
                  read_wrapped(in),
                  in.varint(),
                  in.sized(),
                  in.sized(),
                  in.sized()};
  return in.done() ? std::optional(call) : std::nullopt;
}

Bytes encode(const Identity& identity) {
  Writer out;
  out.word(identity.device);
  out.word(identity.boot);
  out.raw(identity.key.seed);
  out.raw(identity.key.public_key);
  out.byte(identity.on_battery ? 1 : 0);
  out.byte(identity.clocks.calendar.one_crystal ? 1 : 0);
  return out.take();
}

Identity decode_identity(ByteView bytes) {
  Reader in(bytes);
  Identity identity{
      in.word<DeviceId>(), in.word<BootId>(), {in.array<32>(), in.array<32>()}, nullptr, in.byte() != 0};
  identity.clocks.calendar.one_crystal = in.byte() != 0;
  return identity;
}

Bytes encode(const DiskResult& result) {
  Writer out;
  out.varint(result.token);
  out.sized(bytes_of(result.error));
  list(out, result.rows, [&](const std::vector<Row>& rows) { write_rows(out, rows); });
  return out.take();
}

DiskResult decode_disk_result(ByteView bytes) {
  Reader in(bytes);
  DiskResult result{in.varint(), std::string(as_text(in.sized()))};
  result.rows.resize(static_cast<std::size_t>(in.varint(bytes.size())));
  for (std::vector<Row>& rows : result.rows) {
    rows.resize(static_cast<std::size_t>(in.varint(bytes.size())));
    for (Row& row : rows) row = {read_bytes(in), read_bytes(in)};
  }
  return result;
}

Bytes describe(const Answer& answer) {
  Writer out;
  write_answer(out, answer);
  return out.take();
}

Bytes describe(const DeviceOutput& output, Counter next_timer) {
  Writer out;
  write_output(out, output, next_timer);
  return out.take();
}

bool matches(const Answer& answer, ByteView described) {
  Matcher matcher{Reader(described)};
  write_answer(matcher, answer);
  return matcher.in.done();
}

bool matches(const DeviceOutput& output, Counter next_timer, ByteView described) {
  Matcher matcher{Reader(described)};
  write_output(matcher, output, next_timer);
  return matcher.in.done();
}

}  // namespace meshtime::tape
