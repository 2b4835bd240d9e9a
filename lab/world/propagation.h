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
  /// In place of `pass`, for a frame that will not be heard. It still counts in its sender's bursts of loss.
  void pass_by(const Transmission& transmission);
  void prefetch_lists() const { __builtin_prefetch(bursts_.data()); }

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

  [[nodiscard]] Random draws_for(const Transmission& transmission) const;
  /// Also gives the sender's place in `bursts_`.
  bool lose(const Transmission& transmission, Random& random, std::size_t& place);
  bool faded(const Transmission& transmission, std::size_t place);

  std::uint64_t reception_seed_;
  std::vector<Burst> bursts_;
  double recovery_;  ///< The chance that a burst ends with a frame.
  RadioSettings settings_;
  std::uint64_t seed_;
  DeviceNumber receiver_;
  std::vector<Fade> fades_;  ///< For each of `bursts_`, one for each pair of channels.
};

}  // namespace meshtime::lab
