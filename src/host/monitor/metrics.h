// A device's report, and a gateway's view of the mine, as metrics.
#pragma once

#include <string>
#include <vector>

#include "host/ipc/protocol.h"
#include "host/monitor/mine_view.h"

namespace meshtime::monitor {

/// A counter if its name ends in `_total`, and otherwise a gauge.
struct Metric {
  struct Sample {
    std::string label_value;
    double value = 0;
    std::vector<std::pair<std::string, std::string>> more_labels;
  };

  std::string name;
  std::string help;
  std::string label;  ///< Empty if it has none.
  std::vector<Sample> samples;
};

std::vector<Metric> list_metrics(const ipc::Report& report);
/// What stands in for them while the daemon does not answer.
std::vector<Metric> metrics_without_daemon();
void add_mine_metrics(std::vector<Metric>& metrics, const MineView& mine);
void add_alarm_metrics(std::vector<Metric>& metrics, const ipc::Alarms& alarms);
/// The text exposition format, less the last line's end.
std::string to_prometheus(const std::vector<Metric>& metrics);

}  // namespace meshtime::monitor
