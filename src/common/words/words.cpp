#include "common/words/words.h"

#include <utf8proc.h>

#include <cstdlib>
#include <memory>

#include "common/base/bytes.h"
#include "common/base/error.h"

namespace meshtime {
namespace {

constexpr unsigned kFold =
    UTF8PROC_STABLE | UTF8PROC_COMPOSE | UTF8PROC_COMPAT | UTF8PROC_CASEFOLD | UTF8PROC_IGNORE;

std::string mapped(std::string_view text, unsigned options) {
  utf8proc_uint8_t* made = nullptr;
  const auto size =
      utf8proc_map(bytes_of(text).data(), std::ssize(text), &made, static_cast<utf8proc_option_t>(options));
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(made, std::free);
  if (size < 0) throw BadInput("that text is not UTF-8");
  return {made, made + size};
}

enum class Kind : std::uint8_t { other, letter, digit };

Kind kind_of(utf8proc_int32_t point) {
  const utf8proc_category_t category = utf8proc_category(point);
  if (category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_LO) return Kind::letter;
  return category >= UTF8PROC_CATEGORY_ND && category <= UTF8PROC_CATEGORY_NO ? Kind::digit : Kind::other;
}

}  // namespace

std::string composed(std::string_view text) {
  return mapped(text, unsigned{UTF8PROC_STABLE} | UTF8PROC_COMPOSE);
}

std::string fold_case(std::string_view text) { return mapped(text, kFold); }

std::vector<std::string> words_of(std::string_view text) {
  const std::string plain = mapped(text, kFold | UTF8PROC_STRIPMARK);
  std::vector<std::string> words;
  Kind last = Kind::other;
  for (std::string_view rest = plain; !rest.empty();) {
    utf8proc_int32_t point = 0;
    const auto size =
        static_cast<std::size_t>(utf8proc_iterate(bytes_of(rest).data(), std::ssize(rest), &point));
    const Kind kind = kind_of(point);
    if (kind != Kind::other) {
      if (kind != last) words.emplace_back();
      if (words.back() == "0") words.back().clear();
      words.back() += rest.substr(0, size);
    }
    last = kind;
    rest.remove_prefix(size);
  }
  return words;
}

}  // namespace meshtime
