// The report of a run, for programs and for people.
#pragma once

#include <filesystem>

#include "lab/check/analysis.h"

namespace meshtime::check {

/// Writes report.json, report.html, timeline.csv and devices.csv.
void write_report(const Analysis& analysis, const std::filesystem::path& folder);

}  // namespace meshtime::check
