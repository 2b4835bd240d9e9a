#include "lab/check/standard.h"

#include <algorithm>
#include <cmath>

namespace meshtime::check {
namespace {

constexpr std::size_t kSmallFrame = 127;
constexpr std::int64_t kFewChannels = 4;
constexpr double kHeavyLoss = 0.2;

/// Of the median fixed device.
double neighbours_of(const Setup& setup) {
  std::vector<double> counts;
  for (const Site& site : setup.sites) {
    if (!site.vehicle) counts.push_back(static_cast<double>(site.neighbours.size()));
  }
  return percentile(counts, 0.5);
}

}  // namespace

Standard::Standard(const Index& index, const Figures& figures) {
  const Setup& setup = index.setup();
  const std::vector<Event>& events = index.outcome().events;
  reachable = !(figures.at("limit_p99_us") > in_micros(kTight));
  field = setup.batteries || setup.max_frame_bytes <= kSmallFrame;
  working = field && setup.channels > 1;
  slow = setup.frames_per_s < 1;
  undisturbed = std::ranges::none_of(events, [](const Event& e) { return disturbs(e) || floods(e); });
  everyday = undisturbed && index.outcome().faults.empty();
  slews = std::ranges::any_of(events, [](const Event& e) { return e.action == "anchor_down" && e.to_ns; });

  const bool gateways = std::ranges::any_of(setup.sites, &Site::gateway);
  if (!reachable) over_the_limit = slow ? Limit{5, 2.5} : Limit{1.5, 1.2};
  if (working) {
    set_working_limits(index);
  } else if (field) {
    half_width_us = {gateways ? 200.0 : 155.0, 120};
    wait_ms = {1'200, 500};
    burst_wait_ms = {5'500, 3'000};
    if (!gateways) current_ma.most = 1;
  } else if (setup.tolerated_faults == 0) {
    half_width_us = {60, 50};
  } else {
    half_width_us = gateways ? Limit{150} : Limit{106, 85};
  }
}

void Standard::set_working_limits(const Index& index) {
  const Setup& setup = index.setup();
  half_width_us = {200, 120};
  wait_ms = {600, 350};
  burst_wait_ms = {3'000, 2'000};
  current_ma = {0.9, 0.54};
  current_p99_ma = {2.1, 1.5};
  const double neighbours = neighbours_of(setup);
  const bool jammed =
      std::ranges::any_of(index.outcome().events, [](const Event& e) { return e.action == "jam"; });
  if (neighbours >= 16) {
    half_width_us = {150, 80};
    current_ma = {1.2, 0.8};
  } else if (neighbours <= 4) {
    over_the_limit = {3, 2};
    holdover_percent = {1, 0};
  } else if (neighbours <= 6) {
    over_the_limit = {2.5, 1.5};
  } else if (setup.loss >= kHeavyLoss) {
    half_width_us = {500, 250};
  } else if (setup.channels <= kFewChannels || jammed) {
    wait_ms = {1'500};
  } else {
    return;
  }
  // Away from the usual tunnel, the rest is only shown.
  if (neighbours < 16) current_ma.most = kInfinity;
  if (wait_ms.most < 1'500) wait_ms.most = kInfinity;
  burst_wait_ms.most = current_p99_ma.most = kInfinity;
}

}  // namespace meshtime::check
