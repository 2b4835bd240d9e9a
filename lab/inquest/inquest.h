// Holds what an inquiry concludes from an archive against the true times that only the lab knows.
#pragma once

#include <deque>

#include "inquiry/pairs/pair_book.h"
#include "inquiry/timeline/events.h"
#include "lab/check/rows.h"

namespace meshtime::lab {

/// A stamp that a sound device issued, as the archive proves it.
struct KnownStamp {
  inquiry::Event event;  ///< With the archive's notes applied.
  Nanos true_ns = 0;
  std::uint32_t component = 0;
  bool burst = false;
};

struct Recovered {
  std::vector<KnownStamp> stamps;  ///< In order of true time.
  std::size_t issued = 0;          ///< By sound devices.
  std::size_t off_true_time = 0;   ///< Whose bounds on true time do not hold it.
};

Recovered recover_stamps(const inquiry::Archive& archive, const std::deque<check::StampRow>& rows,
                         std::size_t threads);

struct PairTally {
  std::size_t pairs = 0;
  std::size_t ordered = 0;
  /// The half-widths of the gaps that rest on links, by their hops. Each list is sorted.
  std::map<std::size_t, std::vector<Nanos>> linked;
  std::size_t wrong = 0;  ///< The gap misses the true one, or the scales were said to conflict.
};

/// Compares random pairs: any two, or with `within`, two that are no further apart than that in true time.
PairTally compare_pairs(const std::vector<KnownStamp>& stamps, std::size_t pairs, std::optional<Nanos> within,
                        inquiry::PairBook* book = nullptr);

struct TraceTally {
  std::size_t drawn = 0;
  std::size_t in_full = 0;
  std::size_t by_witnesses = 0;
  std::size_t most_hops = 0;
  std::vector<double> widening;  ///< Traced width over stated, for each required strand. Sorted.
  std::vector<std::string> failed;
};

/// Traces a random draw of the stamps that state an interval.
TraceTally trace_stamps(const inquiry::Archive& archive, const std::vector<KnownStamp>& stamps,
                        std::size_t count, std::size_t threads);

}  // namespace meshtime::lab
