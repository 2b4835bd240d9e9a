#include "device/wire/line_change.h"

#include <vector>

#include "common/base/random.h"
#include "device/wire/fields.h"

namespace meshtime {
namespace {

// A whole line begins with its flags, which are below `kChange`. A change adds the serial of the line before.
constexpr unsigned kChange = 0x40;
constexpr unsigned kNextPiece = 0x10;
constexpr unsigned kNewShape = 0x20;
constexpr std::size_t kMaxFields = 40;

// Which of a line's optional fields are written.
enum Shape : unsigned {
  kExact = 1,
  kGrant = 2,
  kGrantEnds = 4,
  kAnchored = 8,
  kFirstTurn = 16,
  kMineWide = 32,
  kBridge = 64,
};

unsigned shape_of(const Line& line) {
  const MeshTime exact_from = line.grant ? line.grant->exact_from : MeshTime{};
  return flag_if(line.exact_until.has_value(), kExact) | flag_if(line.grant.has_value(), kGrant) |
         flag_if(exact_from != MeshTime{} && exact_from != MeshTime::never(), kGrantEnds) |
         flag_if(line.anchored, kAnchored) | flag_if(line.first_turn_ppb.has_value(), kFirstTurn) |
         flag_if(line.mine_wide.has_value(), kMineWide) | flag_if(line.bridge.has_value(), kBridge);
}

// A field that appears starts from what is written as 0.
void reshape(Line& line, unsigned shape) {
  const unsigned changed = shape ^ shape_of(line);
  const auto set = [&]<class Value>(std::optional<Value>& field, unsigned flags, const Value& zero) {
    if ((changed & flags) != 0) field = (shape & flags) != 0 ? std::optional(zero) : std::nullopt;
  };
  set(line.exact_until, kExact, line.knee);
  set(line.grant, kGrant | kGrantEnds,
      {.until = line.knee, .exact_from = (shape & kGrantEnds) != 0 ? line.knee : MeshTime::never()});
  set(line.first_turn_ppb, kFirstTurn, std::int64_t{0});
  set(line.mine_wide, kMineWide, {line.knee, line.knee});
  set(line.bridge, kBridge, {0, {line.counter, line.counter}});
  line.anchored = (shape & kAnchored) != 0;
}

Bytes whole(const Line& line, MeshTime born) {
  Writer out;
  write(out, line, born);
  return out.take();
}

// Every field of a line is a varint.
std::vector<std::uint64_t> fields_of(ByteView bytes) {
  std::vector<std::uint64_t> fields;
  for (Reader in(bytes); !in.rest().empty();) fields.push_back(in.varint());
  return fields;
}

// Catches a change that was applied to another line with the same serial. A liar gains nothing by fooling it,
// as the line is its own.
std::uint16_t check_of(const std::vector<std::uint64_t>& fields) {
  std::uint64_t state = 1;
  for (const std::uint64_t field : fields) state = mix(state + field);
  return static_cast<std::uint16_t>(state);
}

std::vector<std::uint64_t> guess_after(Line line, bool next_piece, unsigned shape, MeshTime born) {
  line.serial = static_cast<std::uint8_t>(line.serial % 15 + 1);
  if (next_piece) {
    const Nanos span = line.after;
    line.counter += span - divide_down(span * line.slope_ppb + kSecond / 2, kSecond + line.slope_ppb);
    line.knee = line.knee + span;
    line.before = span;
    line.slope_before_ppb = line.slope_ppb;
    line.unanchored_until = line.unanchored_until + span;
    if (line.exact_until) line.exact_until = *line.exact_until + span;
    if (line.mine_wide) line.mine_wide = {line.mine_wide->earliest + span, line.mine_wide->latest + span};
  }
  reshape(line, shape);
  return fields_of(whole(line, born));
}

std::optional<Line> read_whole(ByteView bytes, MeshTime born) {
  Reader in(bytes);
  const Line line = read_line(in, born);
  return in.done() ? std::optional(line) : std::nullopt;
}

}  // namespace

Bytes encode_line(const Line& line, const std::optional<Line>& last, MeshTime born) {
  Bytes bytes = whole(line, born);
  if (!last) return bytes;
  const std::vector<std::uint64_t> fields = fields_of(bytes);
  const unsigned shape = shape_of(line);
  const bool reshaped = shape != shape_of(*last);
  const std::vector<std::uint64_t> guess = guess_after(*last, line.knee != last->knee, shape, born);
  if (guess.size() != fields.size()) return bytes;
  std::uint64_t changed = 0;
  for (std::size_t f = 0; f < fields.size(); ++f) changed |= std::uint64_t{fields[f] != guess[f]} << f;
  Writer out;
  out.byte(static_cast<std::uint8_t>(kChange | flag_if(line.knee != last->knee, kNextPiece) |
                                     flag_if(reshaped, kNewShape) | last->serial));
  if (reshaped) out.varint(shape);
  out.word(check_of(fields));
  out.varint(changed);
  for (std::size_t f = 0; f < fields.size(); ++f) {
    if (fields[f] != guess[f]) out.zigzag(static_cast<std::int64_t>(fields[f] - guess[f]));
  }
  return out.view().size() < bytes.size() ? out.take() : bytes;
}

std::optional<Line> decode_line(ByteView bytes, const std::optional<Line>& held, MeshTime born) {
  Reader in(bytes);
  const unsigned kind = in.byte();
  if (kind < kChange) return read_whole(bytes, born);
  if (!held || (kind & ~(kNextPiece | kNewShape)) != (kChange | held->serial)) return std::nullopt;
  const auto shape =
      (kind & kNewShape) != 0 ? static_cast<unsigned>(in.varint(2 * kBridge - 1)) : shape_of(*held);
  std::vector<std::uint64_t> fields = guess_after(*held, (kind & kNextPiece) != 0, shape, born);
  const auto check = in.word<std::uint16_t>();
  const std::uint64_t changed = in.varint((std::uint64_t{1} << std::min(fields.size(), kMaxFields)) - 1);
  Writer out;
  for (std::size_t f = 0; f < fields.size(); ++f) {
    if ((changed >> f & 1U) != 0) fields[f] += static_cast<std::uint64_t>(in.zigzag(kMaxTime));
    out.varint(fields[f]);
  }
  return in.done() && check == check_of(fields) ? read_whole(out.view(), born) : std::nullopt;
}

}  // namespace meshtime
