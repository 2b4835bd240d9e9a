// Runs the stations of one region in order of time.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "lab/sim/airwaves.h"
#include "lab/sim/atlas.h"
#include "lab/sim/station.h"

namespace meshtime::lab {

/// A frame on its way to a station in another region.
struct Crossing {
  Nanos start = 0;
  Link link;
  std::shared_ptr<const Broadcast> broadcast;
};

/// For one thread at a time. Everything that it is given must outlive it.
class alignas(64) Region {
 public:
  Region(std::uint32_t number, const Atlas& atlas, const Airwaves& airwaves,
         std::span<const std::unique_ptr<Station>> stations)
      : number_(number), atlas_(atlas), airwaves_(airwaves), all_stations_(stations) {}

  /// Reads the atlas and the stations' agendas afresh, at the start of an epoch.
  void reseat();
  /// Takes frames from other regions, and empties the list.
  void admit(std::vector<Crossing>& crossings);
  /// Does everything up to and including `safe`, but stops before a frame that it sent out could be answered.
  /// Returns the number of steps.
  std::size_t run(Nanos safe);

  [[nodiscard]] Nanos next() const;
  /// The earliest start of a frame over one of its borders, unless another region's frame causes it.
  [[nodiscard]] Nanos earliest_frame(const Border& border) const;
  /// Frames for other regions. The caller empties it.
  std::vector<Crossing>& outbox() { return outbox_; }

 private:
  struct Turn {
    Nanos at = kForever;
    std::uint32_t seat = 0;
  };

  void update(std::uint32_t seat);
  void deliver(const std::shared_ptr<const Broadcast>& broadcast, const Link& link);

  std::uint32_t number_;
  Nanos reached_ = 0;  ///< The instant of its last step.
  const Atlas& atlas_;
  const Airwaves& airwaves_;
  std::span<const std::unique_ptr<Station>> all_stations_;
  std::vector<Station*> stations_;
  std::vector<Turn> turns_;      ///< A tournament: the root is at 1, and the seats are the second half.
  std::vector<Crossing> inbox_;  ///< The latest first.
  std::vector<Crossing> outbox_;
  std::vector<Link> scratch_;
};

}  // namespace meshtime::lab
