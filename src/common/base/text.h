// Bytes as text, and text as a number.
#pragma once

#include <charconv>
#include <optional>
#include <string_view>

#include "common/base/bytes.h"

namespace meshtime {

/// A view of the same memory.
inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Absent unless all of `text` is one number that fits the type. An integer may be given a base.
template <class Number, class... Base>
std::optional<Number> parse_number(std::string_view text, Base... base) {
  Number number{};
  const char* const end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, number, base...);
  if (error != std::errc{} || stop != end) return std::nullopt;
  return number;
}

}  // namespace meshtime
