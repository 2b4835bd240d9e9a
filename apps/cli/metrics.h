// A device's report as metrics.
#pragma once

#include <string>
#include <vector>

#include "host/ipc/protocol.h"
#include "json.h"

namespace meshtime::cli {

/// A counter if its name ends in `_total`, and otherwise a gauge. It has at most one label.
struct Metric {
  struct Sample {
    std::string label_value;  ///< Never a user's text, so it needs no escaping.
    double value = 0;
  };

  std::string name;
  std::string help;
  std::string label;
  std::vector<Sample> samples;
};

std::vector<Metric> list_metrics(const ipc::Report& report);
/// The text exposition format, less the last line's end.
std::string to_prometheus(const std::vector<Metric>& metrics);
Json to_json(const std::vector<Metric>& metrics);

}  // namespace meshtime::cli
