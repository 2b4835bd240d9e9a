// Puts together a web page that needs no other file, with the style and helpers in this folder.
#pragma once

#include <string>
#include <string_view>

namespace meshtime::web {

/// `body` and `script` are trusted. `json` may hold any text; the script gets it from `pageData()`.
std::string html_page(std::string_view body, std::string_view script, std::string_view json);

}  // namespace meshtime::web
