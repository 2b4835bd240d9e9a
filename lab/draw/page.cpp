#include "lab/draw/page.h"

#include "host/web/html.h"

namespace meshtime {

extern const char* const kDrawingScript;

std::string draw::html_page(std::string_view body, std::string_view script, std::string_view json) {
  return web::html_page(body, std::string(kDrawingScript).append(script), json);
}

}  // namespace meshtime
