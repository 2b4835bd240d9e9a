// The gap between two devices' stamps, by the trails that tie their counters to each other. It owes nothing
// to the datum, so it is as tight as the two are near. See docs/pairs.md; verifier/pairs.py must find the
// same.
#pragma once

#include "inquiry/order.h"
#include "inquiry/pairs/link_survey.h"

namespace meshtime::inquiry {

class Catalogue;
class Archive;

/// At least those of a device's soundly signed trails whose `time` is in the span.
using TrailSource = std::function<std::vector<LoggedLinks>(DeviceId, Interval<Nanos>)>;

/// A bundle of 0.5 went by every link, even between devices that the survey puts apart, and one of 0.6 by any
/// that it does not.
enum class Believed : std::uint8_t { surveyed_links, possible_links, every_link };

/// The archive must outlive it.
TrailSource trails_of(const Archive& archive, const Catalogue* catalogue, Believed believed);

/// Remembers the trails that it has lately read, so it is not thread-safe.
class PairBook {
 public:
  PairBook(RosterPtr roster, TrailSource source) : roster_(std::move(roster)), source_(std::move(source)) {}
  /// The archive must outlive it.
  explicit PairBook(const Archive& archive, const Catalogue* catalogue = nullptr,
                    Believed believed = Believed::surveyed_links);
  PairBook(const PairBook&) = delete;
  PairBook& operator=(const PairBook&) = delete;

  /// `inquiry::compare`, as tightly as the trails prove.
  Comparison compare(const Timing& first, const Timing& second);
  /// The same order, but it reads no trail where the stamps themselves prove one.
  Order order(const Timing& first, const Timing& second);

 private:
  /// An instant at which trails were logged: its time, and whether they are dense.
  using RoundName = std::pair<Nanos, bool>;
  /// The trails of a few minutes.
  struct Block {
    std::map<DeviceId, std::map<std::pair<RoundName, BootTag>, std::optional<LoggedLinks>>> trails;
    std::map<RoundName, LinkSurvey> surveys;
  };
  struct Tie {
    Sample sample;
    std::size_t hops = 0;  ///< 0 if it is by the two trails' intervals.
  };

  Block& block_at(Nanos time);
  const LoggedLinks* trail(StartTag start, RoundName round);
  std::optional<Tie> by_links(const Timing& ruler, const Timing& target, RoundName round);
  std::optional<Tie> by_intervals(const Timing& ruler, const Timing& target, RoundName round);
  std::vector<Tie> ties_around(const Timing& ruler, const Timing& target, Nanos time);
  std::optional<TiedGap> gap(const Timing& ruler, const Timing& target);
  [[nodiscard]] bool moves(const Timing& timing) const;

  RosterPtr roster_;
  TrailSource source_;
  std::map<std::int64_t, Block> blocks_;
};

}  // namespace meshtime::inquiry
