// What `status` shows of a device's records.
#pragma once

#include "device/log/log_report.h"
#include "json.h"

namespace meshtime::cli {

Json records_json(const LogReport& log);
void print_records(const LogReport& log);

}  // namespace meshtime::cli
