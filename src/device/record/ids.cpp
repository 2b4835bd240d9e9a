#include "device/record/ids.h"

#include "common/base/problem.h"
#include "common/base/text.h"

namespace meshtime {
namespace {

template <class Number>
bool take_field(std::string_view& text, Number& number, unsigned base, bool last) {
  const std::size_t size = last ? text.size() : text.find('-');
  if (size == std::string_view::npos || (base == 16 && size != 16)) return false;
  const std::string_view field = text.substr(0, size);
  text.remove_prefix(last ? size : size + 1);
  // `from_chars` would cost the firmware a kilobyte.
  number = 0;
  for (const char letter : field) {
    const std::size_t place = std::string_view("0123456789abcdefABCDEF").find(letter);
    const std::size_t digit = place < 16 ? place : place - 6;
    if (digit >= base || __builtin_mul_overflow(number, base, &number) ||
        __builtin_add_overflow(number, digit, &number))
      return false;
  }
  return !field.empty();
}

}  // namespace

std::string to_string(const StampId& id) {
  return joined_text(id.log.device, "-", to_hex(id.log.boot), "-", id.seq, "-", id.index);
}

std::optional<StampId> parse_stamp_id(std::string_view text) {
  StampId id;
  const bool whole = take_field(text, id.log.device, 10, false) && take_field(text, id.log.boot, 16, false) &&
                     take_field(text, id.seq, 10, false) && take_field(text, id.index, 10, true);
  if (!whole || id.seq > kMaxSeq || id.index >= kMaxStamps) return std::nullopt;
  return id;
}

void write_log_id(Writer& out, const LogId& log) {
  out.word(log.device);
  out.word(log.boot);
  out.byte(static_cast<std::uint8_t>(log.stream));
}

LogId read_log_id(Reader& in) {
  return {in.word<DeviceId>(), in.word<BootId>(), static_cast<Stream>(in.varint(1))};
}

}  // namespace meshtime
