#include "archive/arrival.h"

#include <fmt/format.h>

#include "common/base/text.h"

namespace meshtime::archive {
namespace {

/// Checkpoints, notes of damage and absent tries go on with a place.
bool is_numbered(ByteView key) { return key[0] == 'C' || key[0] == 'D' || key[0] == 'Y'; }

}  // namespace

std::string to_string(const Cursor& cursor) { return fmt::format("{}-{:016x}", cursor.count, cursor.salt); }

std::optional<Cursor> parse_cursor(std::string_view text) {
  const std::size_t dash = text.find('-');
  const auto count = parse_number<std::uint64_t>(text.substr(0, dash));
  const auto salt =
      dash == std::string_view::npos ? std::nullopt : parse_number<std::uint64_t>(text.substr(dash + 1), 16);
  return count && salt ? std::optional(Cursor{*count, *salt}) : std::nullopt;
}

std::optional<Seq> Arrival::place() const {
  if (const auto row = parse_place(key)) return row->seq;
  if (!is_numbered(key)) return std::nullopt;
  const Seq number = std::min(number_in(key), kMaxSeq);
  return Table{key[0]} == Table::checkpoints && number > 0 ? number - 1 : number;
}

bool Arrival::is_entry() const {
  const auto row = parse_place(key);
  return row && row->kind != RowPlace::Kind::receipt;
}

Arrival arrival_of(const Item& item, Cursor cursor) {
  Arrival arrival{cursor, item.key};
  static const std::size_t place_bytes = entry_key({}, 0).size();
  const std::size_t named =
      parse_place(item.key) ? place_bytes : kShelfBytes + (is_numbered(item.key) ? sizeof(Seq) : 0);
  if (!arrival.is_entry()) arrival.key.resize(std::min(named, item.key.size()));
  return arrival;
}

Bytes encode_arrivals(std::span<const Arrival> arrivals) {
  Writer out;
  out.varint(arrivals.front().cursor.count);
  for (const Arrival& each : arrivals) {
    out.word(each.cursor.salt);
    out.sized(each.key);
  }
  return out.take();
}

std::vector<Arrival> decode_arrivals(ByteView bytes) {
  std::vector<Arrival> arrivals;
  Reader in(bytes);
  for (std::uint64_t count = in.varint(); !in.done(); ++count) {
    const auto salt = in.word<std::uint64_t>();
    const ByteView key = in.sized();
    if (key.size() < kShelfBytes) return {};
    arrivals.push_back({{count, salt}, {key.begin(), key.end()}});
  }
  return arrivals;
}

}  // namespace meshtime::archive
