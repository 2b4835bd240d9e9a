// The figures of a run. Unless a name says otherwise, they are over sound devices from `settle_s` on.
#pragma once

#include "lab/check/index.h"
#include "lab/check/timeline.h"

namespace meshtime::check {

/// By their names in report.json, which end in their units. NaN is "nothing to measure".
using Figures = std::map<std::string, double>;

/// One device's half-widths, in microseconds.
struct DeviceFigures {
  double p50_us = 0;
  double p90_us = 0;
  double group_p90_us = 0;
};

std::vector<DeviceFigures> device_figures(const Index& index);
Figures figures_of(const Index& index, const std::vector<Moment>& timeline,
                   const std::vector<DeviceFigures>& devices);

/// Whether the figures are over it.
inline bool counts(const Index& index, const Observation& seen) {
  return !seen.faulty && seen.true_ns >= index.settled_ns() && !index.revoked(seen);
}
inline double ratio(double part, double whole) { return whole > 0 ? part / whole : kNotKnown; }

/// How soon records were archived, witnessed and clear of a fall.
void add_journeys(const Index& index, Figures& figures);
/// Of the first cut after `settle_s`. Adds nothing without one.
void add_accident(const Index& index, const std::vector<Moment>& timeline, Figures& figures);
/// The main figures again, of vehicles and of fixed devices apart. Adds nothing without vehicles.
void add_kinds(const Index& index, Figures& figures);
/// Adds nothing without battery devices.
void add_power(const Outcome& outcome, Figures& figures);

/// In milliseconds. A stamp that was not issued is infinitely slow.
double wait_ms(const StampRow& stamp);
/// From the event to the archive. Infinite if its record never got there.
double archive_delay_s(const StampRow& stamp);
/// Of the sound answers in [from, to) whose part of the mine holds a quorum, those that say `holdover`.
double holdover_share(const Index& index, Nanos from, Nanos to);

}  // namespace meshtime::check
