// Predicts what batteries supply. journal/lab/planning.md says how it was fitted, and how well it does.
#pragma once

#include "host/planning/traffic.h"

namespace meshtime::planning {

/// Each post's mean current in mA, on 802.15.4 in calm. It is 0 for anchors and gateways, which have mains.
std::vector<double> predict_currents(const Mesh& mesh, const Traffic& traffic);

/// Relays do not share their work evenly. This is what the unluckiest draws, of those with a prediction.
double busiest_current(double median_ma, double predicted_ma);

}  // namespace meshtime::planning
