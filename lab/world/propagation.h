// What the way from its sender does to a frame: loss, fades, jamming and delay.
#pragma once

#include <vector>

#include "common/base/random.h"
#include "lab/world/air_counts.h"
#include "lab/world/frames.h"
#include "lab/world/mine.h"

namespace meshtime::lab {

struct Passage {
  Fate fate = Fate::heard;
  Arrivals arrivals;
};

/// For one receiver. A frame's fate does not depend on the order in which different senders' frames come.
class Propagation {
 public:
  Propagation(const RadioSettings& settings, std::uint64_t seed, DeviceNumber receiver);

  /// Each sender's frames must come in order. `jammed` is the share that is lost to jamming.
  Passage pass(const Transmission& transmission, const Link& link, double jammed);

 private:
  struct Burst {
    DeviceNumber sender = 0;
    bool lost = false;
  };
  /// Both ends of a link draw the same spells for a pair of channels.
  struct Fade {
    Random random{0};
    Nanos until = -1;  ///< Negative until it is first drawn.
    bool faded = false;
  };

  /// Also gives the sender's place in `bursts_`.
  bool lose(const Transmission& transmission, Random& random, std::size_t& place);
  bool faded(const Transmission& transmission, std::size_t place);

  RadioSettings settings_;
  std::uint64_t seed_;
  DeviceNumber receiver_;
  std::uint64_t reception_seed_;
  std::vector<Burst> bursts_;
  std::vector<Fade> fades_;  ///< For each of `bursts_`, one for each pair of channels.
};

}  // namespace meshtime::lab
