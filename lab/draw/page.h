// A page that can draw a mine and its plots.
#pragma once

#include <string>
#include <string_view>

namespace meshtime::draw {

/// As `web::html_page`, with the scripts of this folder before `script`.
std::string html_page(std::string_view body, std::string_view script, std::string_view json);

}  // namespace meshtime::draw
