#include "host/monitor/plan_page.h"

#include "host/web/html.h"

namespace meshtime {

extern const char* const kPlanBody;
extern const char* const kPlanScript;

std::string monitor::plan_page(std::string_view json) { return web::html_page(kPlanBody, kPlanScript, json); }

}  // namespace meshtime
