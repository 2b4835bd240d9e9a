#include "device/wire/line_change.h"

#include <vector>

#include "common/base/random.h"

namespace meshtime {
namespace {

// A whole line begins with its flags, which are below `kChange`. A change adds the serial of the line before.
constexpr unsigned kChange = 0x40;
constexpr unsigned kNextPiece = 0x10;
constexpr std::size_t kMaxFields = 40;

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

std::vector<std::uint64_t> guess_after(Line line, bool next_piece, MeshTime born) {
  line.serial = static_cast<std::uint8_t>(line.serial % 15 + 1);
  if (next_piece) {
    const Nanos span = line.after;
    line.counter += span - divide_down(span * line.slope_ppb + kSecond / 2, kSecond + line.slope_ppb);
    line.knee = line.knee + span;
    line.before = span;
    line.slope_before_ppb = line.slope_ppb;
    line.unanchored_until = line.unanchored_until + span;
    if (line.exact_until) line.exact_until = *line.exact_until + span;
  }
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
  const std::vector<std::uint64_t> guess = guess_after(*last, line.knee != last->knee, born);
  if (guess.size() != fields.size()) return bytes;
  std::uint64_t changed = 0;
  for (std::size_t f = 0; f < fields.size(); ++f) changed |= std::uint64_t{fields[f] != guess[f]} << f;
  Writer out;
  out.byte(static_cast<std::uint8_t>(kChange | (line.knee != last->knee ? kNextPiece : 0) | last->serial));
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
  if (!held || (kind & ~kNextPiece) != (kChange | held->serial)) return std::nullopt;
  std::vector<std::uint64_t> fields = guess_after(*held, (kind & kNextPiece) != 0, born);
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
