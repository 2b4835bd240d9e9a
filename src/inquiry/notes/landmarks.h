// The answers of one start of one device that are good enough to narrow its others.
#pragma once

#include "inquiry/catalogue/catalogue.h"

namespace meshtime::inquiry {

struct Landmark {
  Counter counter;
  MeshTime time;  ///< Zero if it had none.
  StampId place;  ///< Of a stamp, or of a journal's entry with a trail.
};

/// Each in the order of their counters. Nothing in them has been verified.
struct Landmarks {
  std::vector<Landmark> mesh;   ///< Synchronized.
  std::vector<Landmark> truth;  ///< Anchored, or with fresh news of a feed.
};

/// With a catalogue, only enough to have the nearest on each side of every reading in the `spans`.
Landmarks find_landmarks(Rows& volume, const Member& issuer, const Catalogue* catalogue,
                         const std::vector<Interval<Counter>>& spans, bool wants_truth);
/// The last landmark before each span of mesh time, and the first after it.
std::vector<Landmark> landmarks_around(const std::vector<Landmark>& all,
                                       const std::vector<Interval<MeshTime>>& spans);

/// Visits the stamps at some places of one start, but for any whose counter is out of range.
void each_stamp(Rows& volume, const Member& issuer, const RangeSet& places,
                const std::function<void(const Entry&, std::size_t)>& visit);

}  // namespace meshtime::inquiry
