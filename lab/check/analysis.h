// Everything that is worked out from a run.
#pragma once

#include "lab/check/goals.h"
#include "lab/check/promises.h"

namespace meshtime::check {

/// Refers into an outcome, which must outlive it and not change.
struct Analysis {
  explicit Analysis(const Outcome& outcome)
      : index(outcome),
        violations(check_promises(index)),
        timeline(timeline_of(index)),
        devices(device_figures(index)),
        figures(figures_of(index, timeline, devices)),
        goals(goals_of(index, timeline, figures)) {}

  [[nodiscard]] bool has_unread() const { return figures.at("stamps_on_unread_disks") > 0; }

  Index index;
  Violations violations;
  std::vector<Moment> timeline;
  std::vector<DeviceFigures> devices;
  Figures figures;
  Goals goals;
};

/// A figure for people: four or so digits, `inf`, or `-` for one that there was nothing to measure for.
std::string show(double value);
/// The figures, a coarse timeline and the first violations of each kind, as lines for a terminal.
std::string summary_of(const Analysis& analysis);
/// Such as `at most 200`; empty for a figure that is only shown.
std::string limit_of(const Goal& goal);
/// Every goal with its figure, its limit and whether it was met, then the broken promises.
std::string acceptance_of(const Analysis& analysis);

}  // namespace meshtime::check
