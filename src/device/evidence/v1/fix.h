// A fix of version 1: the neighbours' signed claims, and the links that carry them to the issuer's counter.
#pragma once

#include <vector>

#include "device/bounds/fix.h"
#include "device/evidence/v1/claim.h"

namespace meshtime::v1 {

struct Witness {
  Statement statement;
  Crossing crossing;
  unsigned rulers = 0;  ///< One bit for each ruler that it counts for.
};

struct Fix {
  Viewpoint view;  ///< Its charter has only the members.
  Nanos at = 0;
  Samples baselines;
  std::vector<Witness> witnesses;
  std::optional<Pulse> pulse;
  RulerBounds bounds;  ///< At `at`: what `evaluate` gives.

  [[nodiscard]] RulerBounds at_reading(Counter reading) const {
    return project_rulers({at, bounds, baselines, view.own_ruler(), view.freedom()},
                          {reading.ns, reading.ns + view.rules.ratings.tick_ns});
  }
};

/// Applies the second-best rule to a fix's witnesses.
RulerBounds evaluate(const Fix& fix);

}  // namespace meshtime::v1
