// A mine's health as JSON, and as a page that keeps itself up to date from that.
#pragma once

#include "host/ipc/protocol.h"
#include "host/monitor/mine_view.h"

namespace meshtime::monitor {

/// One line. docs/formats-json.md lists its fields.
std::string mine_json(const MineView& mine, const ipc::Alarms& alarms);
std::string alarms_json(const ipc::Alarms& alarms);
std::string mine_page(const MineView& mine, const ipc::Alarms& alarms);

}  // namespace meshtime::monitor
