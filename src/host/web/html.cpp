#include "host/web/html.h"

#include <fmt/format.h>

namespace meshtime {

extern const char* const kSharedStyle;
extern const char* const kSharedScript;

std::string web::html_page(std::string_view body, std::string_view script, std::string_view json) {
  // In JSON a '<' can only be inside a string, where its escape means the same and cannot end the element.
  std::string data;
  for (const char letter : json) letter == '<' ? data += "\\u003c" : data += letter;
  return fmt::format(R"(<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="{}">
<link rel="icon" href="data:,">
<title>meshtime</title>
<style>
{}</style>
</head>
<body>
{}<script id="data" type="application/json">{}</script>
<script>
'use strict';
{}{}</script>
</body>
</html>
)",
                     "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; "
                     "connect-src 'self'; img-src data:",
                     kSharedStyle, body, data, kSharedScript, script);
}

}  // namespace meshtime
