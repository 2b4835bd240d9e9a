// Turns what the stations noted into the checker's rows, in an order that no thread affects.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "lab/check/recorder.h"
#include "lab/describe/journeys.h"
#include "lab/sim/crew.h"
#include "lab/sim/forecast_watch.h"
#include "lab/sim/surface.h"

namespace meshtime::lab {

/// Used between epochs. Everything that it is given must outlive it.
class Chronicle {
 public:
  Chronicle(const Surroundings& world, std::span<const std::unique_ptr<Station>> stations,
            check::Recorder& recorder)
      : world_(world),
        stations_(stations),
        recorder_(recorder),
        forecasts_(world.director, stations, recorder.outcome()),
        breakdowns_(stations.size()) {}

  void note_round(Nanos now, std::span<const DeviceAnswer> answers,
                  std::span<const std::uint32_t> components);
  /// Takes a sample of what the half-widths are made of, and of the physical limit.
  void note_breakdown(Nanos now);
  /// Opens a row for a stamp that a running device is asked for.
  void note_order(const StampOrder& order, std::uint32_t component);
  /// Empties the stations' lists.
  void collect();
  /// Adds up the totals, and looks for each issued record on the disks and in the archive.
  void close(const Surface& surface, Crew& crew);

 private:
  struct Breakdown {
    BoundTerms sum;
    Nanos limit_sum = 0;
    std::int64_t samples = 0;
    std::int64_t limit_samples = 0;
  };

  void add_totals();
  void add_breakdowns();

  const Surroundings& world_;
  std::span<const std::unique_ptr<Station>> stations_;
  check::Recorder& recorder_;
  ForecastWatch forecasts_;
  Journeys journeys_;
  Nanos next_exposures_ = 0;
  std::uint32_t rounds_ = 0;
  std::vector<std::uint64_t> tickets_;  ///< For each row of stamps.
  std::vector<Digest> records_;         ///< Likewise.
  std::vector<Breakdown> breakdowns_;
  double deepest_ = 0;
};

}  // namespace meshtime::lab
