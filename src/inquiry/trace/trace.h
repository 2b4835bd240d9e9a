// Recomputes a stamp's bounds from the mine's link samples, believing no device's claim.
#pragma once

#include <list>

#include "inquiry/judge/judge.h"
#include "inquiry/trace/trace_sources.h"

namespace meshtime::inquiry {

/// The way from one source to the stamp.
struct Strand {
  Traced scale = Traced::mine;
  bool required = true;                   ///< See `Source`.
  Interval<Nanos> stated;                 ///< What the record's own evidence gives.
  std::optional<Interval<Nanos>> traced;  ///< Absent if the archive lacks the trails for it.
  std::vector<Hop> hops;                  ///< For one ruler in one round, from the source on.
  std::size_t trails = 0;                 ///< How many signed trails that round had.
  /// Too many of the rulers, or of the members' own trails, are at odds with the record for one liar to
  /// explain.
  bool at_odds = false;

  [[nodiscard]] bool contradicts() const { return at_odds || (traced && !traced->overlaps(stated)); }
  [[nodiscard]] bool agrees() const { return traced && !contradicts(); }
  /// The issuer's own trail is missing, so the last hop is as its neighbours logged it.
  [[nodiscard]] bool by_witnesses() const { return !hops.empty() && hops.back().rebuilt; }
};

enum class TraceVerdict : std::uint8_t { traced, not_enough_evidence, contradicted };

/// `traced` if no strand contradicts the stamp, at least one agrees, and every required one does.
TraceVerdict verdict_of(const std::vector<Strand>& strands);
std::string_view name(TraceVerdict verdict);

/// Keeps its last few rounds, so records are best traced in order of time. Not thread-safe.
class Tracer {
 public:
  /// The judge must outlive it.
  explicit Tracer(const Judge& judge)
      : judge_(judge),
        archive_(judge.archive()),
        verifier_(archive_.roster()),
        book_(archive_, judge.covers()) {}

  /// One strand for each scale that the stamp bounds. The record must have been verified.
  std::vector<Strand> trace(const Record& record);

 private:
  /// What the rounds around a stamp say of one source.
  struct Reach {
    std::array<std::vector<Sample>, kMaxMembers>
        samples;  ///< For each ruler; the nearest before comes first.
    std::array<std::vector<Answer>, kMaxMembers> members_said;
    Interval<Counter>
        usable;  ///< The issuer's readings from which its counter may carry a bound to the stamp.
  };

  Strand follow(const Source& source, const Member& issuer, const Answer& answer);
  Strand follow_from(std::int64_t last_round, const Source& source, const Member& issuer,
                     const Answer& answer);
  /// True if the round reaches enough of the rulers.
  bool sample(std::int64_t number, const Origin& origin, const Member& issuer, Reach& reach, Strand& strand);
  /// For the rulers that stopped before the issuer's first round, as a member's earlier start did.
  void sample_stopped(std::int64_t last_round, const Origin& origin, const Member& issuer, Reach& reach);
  void conclude(const Reach& reach, const Source& source, const Member& issuer, const Answer& answer,
                Strand& strand) const;
  Round& round_of(std::int64_t number);
  Interval<Counter> usable_readings(const Member& issuer, Counter reading);

  const Judge& judge_;
  const Archive& archive_;
  Verifier verifier_;
  TrailBook book_;
  std::map<DeviceId, StretchesByStart> stretches_;
  std::list<std::pair<std::int64_t, Round>> rounds_;  ///< The last used first.
};

}  // namespace meshtime::inquiry
