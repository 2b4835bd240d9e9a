// Everything that is worked out from a run.
#pragma once

#include "lab/check/figures.h"
#include "lab/check/promises.h"

namespace meshtime::check {

/// Refers into an outcome, which must outlive it and not change.
struct Analysis {
  explicit Analysis(const Outcome& outcome)
      : index(outcome),
        violations(check_promises(index)),
        timeline(timeline_of(index)),
        devices(device_figures(index)),
        figures(figures_of(index, timeline, devices)) {}

  Index index;
  Violations violations;
  std::vector<Moment> timeline;
  std::vector<DeviceFigures> devices;
  Figures figures;
};

/// A figure for people: four or so digits, `inf`, or `-` for one that there was nothing to measure for.
std::string show(double value);
/// The figures, a coarse timeline and the first violations of each kind, as lines for a terminal.
std::string summary_of(const Analysis& analysis);

}  // namespace meshtime::check
