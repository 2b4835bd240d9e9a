#include "device/record/label.h"

#include <sodium.h>
#include <array>
#include <bit>
#include <cstdint>

#include <optional>

namespace meshtime {
namespace {

/// Takes one character off the front, as RFC 3629 encodes it.
std::optional<char32_t> take_character(std::string_view& text) {
  constexpr std::array<char32_t, 5> kLeastOfLength{0, 0, 0x80, 0x800, 0x10000};
  const auto lead = static_cast<std::uint8_t>(text[0]);
  const auto ones = static_cast<std::size_t>(std::countl_one(lead));
  if (ones == 1 || ones > 4 || ones > text.size()) return std::nullopt;
  const std::size_t length = ones == 0 ? 1 : ones;
  char32_t character = lead & (0x7FU >> ones);
  for (const char next : text.substr(1, length - 1)) {
    const auto byte = static_cast<std::uint8_t>(next);
    if ((byte & 0xC0U) != 0x80) return std::nullopt;
    character = (character << 6U) | (byte & 0x3FU);
  }
  text.remove_prefix(length);
  const bool surrogate = character >= 0xD800 && character <= 0xDFFF;
  if (character < kLeastOfLength.at(length) || character > 0x10FFFF || surrogate) return std::nullopt;
  return character;
}

/// Control codes, line breaks, and the marks that reorder the text after them.
bool disturbs_a_line(char32_t character) {
  return character < 0x20 || (character >= 0x7F && character <= 0x9F) ||
         (character >= 0x2028 && character <= 0x202E) || (character >= 0x2066 && character <= 0x2069);
}

}  // namespace

std::string_view label_problem(std::string_view text) {
  static_assert(kMaxLabelBytes == 64, "the message below names the limit");
  if (text.size() > kMaxLabelBytes) return "a label can be at most 64 bytes long";
  while (!text.empty()) {
    const auto character = take_character(text);
    if (!character) return "a label must be UTF-8";
    if (disturbs_a_line(*character)) return "a label cannot hold a line break, tab or other control code";
  }
  return {};
}

std::string to_base64(ByteView bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), sodium_base64_VARIANT_ORIGINAL);
  text.pop_back();
  return text;
}

std::string data_text(ByteView data) {
  std::string text;
  for (const std::uint8_t& byte : data) {
    const bool is_plain = byte >= ' ' && byte <= '~' && byte != '\\';
    text += is_plain ? std::string(1, static_cast<char>(byte)) : "\\x" + to_hex(ByteView(&byte, 1));
  }
  return text;
}

}  // namespace meshtime
