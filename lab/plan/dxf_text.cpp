#include "lab/plan/dxf_text.h"

#include <iconv.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>

#include "common/base/text.h"

namespace meshtime::planning {
namespace {

std::optional<std::string> to_utf8(std::string bytes, const char* encoding) {
  iconv_t opened = iconv_open("UTF-8", encoding);
  if (reinterpret_cast<std::intptr_t>(opened) == -1) return std::nullopt;
  const std::unique_ptr<void, int (*)(iconv_t)> converter(opened, iconv_close);
  std::string text(4 * bytes.size(), '\0');
  char* from = bytes.data();
  char* to = text.data();
  std::size_t left = bytes.size();
  std::size_t room = text.size();
  iconv(opened, &from, &left, &to, &room);
  // Some code pages hold a letter back, in case an accent follows.
  iconv(opened, nullptr, nullptr, &to, &room);
  text.resize(text.size() - room);
  return left == 0 ? std::optional(text) : std::nullopt;
}

/// Takes the escapes that the text begins with, each of `prefix` and four hex digits, and gives their bytes.
std::string take_escapes(std::string_view& text, std::string_view prefix) {
  std::string bytes;
  while (text.starts_with(prefix) && text.size() >= prefix.size() + 4) {
    const auto unit = parse_number<std::uint16_t>(text.substr(prefix.size(), 4), 16);
    if (!unit) break;
    bytes += {static_cast<char>(*unit >> 8U), static_cast<char>(*unit)};
    text.remove_prefix(prefix.size() + 4);
  }
  return bytes;
}

}  // namespace

std::string dxf_encoding(std::string_view version, std::string_view code_page) {
  if (version >= "AC1021" || (version.empty() && code_page.empty())) return "UTF-8";
  std::string name(code_page.empty() ? "ANSI_1252" : code_page);
  for (char& letter : name) letter = static_cast<char>(std::toupper(static_cast<unsigned char>(letter)));
  for (const std::string_view prefix : {"ANSI_", "DOS"}) {
    if (name.starts_with(prefix)) name.replace(0, prefix.size(), "CP");
  }
  // What follows a slash would be an option of iconv's.
  return name.substr(0, name.find('/'));
}

std::optional<std::string> decode_dxf_text(std::string_view stored, const std::string& encoding) {
  constexpr std::array<std::pair<std::string_view, const char*>, 6> kEscapes{{{"\\U+", "UTF-16BE"},
                                                                              {"\\M+1", "CP932"},
                                                                              {"\\M+2", "CP950"},
                                                                              {"\\M+3", "CP949"},
                                                                              {"\\M+4", "CP1361"},
                                                                              {"\\M+5", "CP936"}}};
  const bool is_ascii = std::ranges::all_of(stored, [](unsigned char letter) { return letter < 0x80; });
  const auto escaped = to_utf8(std::string(stored), is_ascii ? "ASCII" : encoding.c_str());
  if (!escaped) return std::nullopt;
  std::string text;
  for (std::string_view rest = *escaped; !rest.empty();) {
    const std::size_t before = rest.size();
    for (const auto& [prefix, page] : kEscapes) {
      const std::string bytes = take_escapes(rest, prefix);
      const auto letters = bytes.empty() ? "" : to_utf8(bytes, page);
      if (!letters) return std::nullopt;
      text += *letters;
    }
    if (rest.size() < before) continue;
    text += rest.front();
    rest.remove_prefix(1);
  }
  return text;
}

}  // namespace meshtime::planning
