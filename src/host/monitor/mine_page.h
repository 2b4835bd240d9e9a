// A mine's health as JSON, and as a page that keeps itself up to date from that.
#pragma once

#include "host/monitor/mine_view.h"

namespace meshtime::monitor {

/// One line. docs/gateways.md lists its fields.
std::string mine_json(const MineView& mine);
std::string mine_page(const MineView& mine);

}  // namespace meshtime::monitor
