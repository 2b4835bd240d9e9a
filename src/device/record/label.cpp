#include "device/record/label.h"

#include <sodium.h>

#include <cstdint>

#include "common/base/characters.h"
#include "common/base/text.h"

namespace meshtime {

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

std::string data_for_people(ByteView data) {
  std::string text;
  for (std::string_view rest = as_text(data); !rest.empty();) {
    const std::string_view from = rest;
    const auto character = take_character(rest);
    if (!character) return data_text(data);
    const std::string_view taken = from.substr(0, from.size() - rest.size());
    text +=
        taken.size() > 1 && !disturbs_a_line(*character) ? std::string(taken) : data_text(bytes_of(taken));
  }
  return text;
}

}  // namespace meshtime
