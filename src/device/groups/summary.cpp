#include "device/groups/summary.h"

#include <bit>
#include <functional>

#include "device/bounds/windows.h"
#include "device/mac/pace.h"

namespace meshtime {
namespace {

// For an heir to outlast its rivals, cross the mine and be surveyed tight.
constexpr std::int64_t kSpreadRounds = 40;

/// The lines that are not far behind the others.
class Lines {
 public:
  Lines(const Datum& datum, std::size_t liars) : liars_(liars) {
    for (const auto& line : datum.lines) {
      if (line) lines_[count_++] = &*line;
    }
    if (count_ == 0) return;
    const MeshTime recent = highest(&Line::knee) - kSegment;
    const auto behind = [&](const Line* line) { return line == nullptr || line->knee < recent; };
    count_ = static_cast<std::size_t>(std::remove_if(lines_.begin(), lines_.end(), behind) - lines_.begin());
  }

  [[nodiscard]] std::size_t size() const { return count_; }
  /// The value at that place from the top, or the lowest if there are too few.
  template <class Field>
  [[nodiscard]] auto ranked(Field field, std::size_t place) const {
    std::array<std::decay_t<std::invoke_result_t<Field, const Line&>>, kMaxMembers> values{};
    for (std::size_t m = 0; m < count_; ++m) {
      values[m] = std::invoke(field, *lines_[m]);
      for (std::size_t at = m; at > 0 && values[at - 1] < values[at]; --at)
        std::swap(values[at - 1], values[at]);
    }
    return values[std::min(place, count_ - 1)];
  }
  template <class Field>
  [[nodiscard]] std::decay_t<std::invoke_result_t<Field, const Line&>> highest(Field field) const {
    return ranked(field, liars_);
  }
  template <class Field>
  [[nodiscard]] auto lowest(Field field) const {
    return ranked(field, count_ > liars_ ? count_ - 1 - liars_ : 0);
  }
  template <class Field>
  [[nodiscard]] std::int64_t middle(Field field) const {
    return (ranked(field, (count_ - 1) / 2) + ranked(field, count_ / 2)) / 2;
  }

 private:
  std::size_t liars_;
  std::array<const Line*, kMaxMembers> lines_{};
  std::size_t count_ = 0;
};

}  // namespace

std::uint32_t all_seats(const Seats& seats) { return (1U << seats.voters.size()) - 1; }

std::optional<MeshTime> change_over(const Charter& heir, GroupId parent, const Summary& of_parent,
                                    const MineRules& rules) {
  if (heir.generation == 0 || heir.parent != parent || of_parent.obstacle == Obstacle::placing_datum ||
      of_parent.obstacle == Obstacle::awaiting_anchor)
    return std::nullopt;
  return std::max(of_parent.exact_until.value_or(MeshTime{}) - kSecond,
                  heir.born + kSpreadRounds * Pace(rules).period);
}

Summary summarize(const Datum& datum, const Roster& roster) {
  const int tolerated = roster.rules().tolerated_faults;
  const Lines lines(datum, static_cast<std::size_t>(tolerated));
  if (lines.size() == 0) return {};
  Summary summary{.lines = lines.size(),
                  .knee = lines.highest(&Line::knee),
                  .exact_until = lines.highest(&Line::exact_until),
                  .leased_until = lines.highest(&Line::leased_until),
                  .pedigree = lines.highest(&Line::pedigree),
                  .seam = lines.highest(&Line::seam),
                  .on_truth = lines.highest(&Line::on_truth),
                  .quorate = lines.highest(&Line::quorate),
                  .asks = lines.highest(&Line::asks),
                  .obstacle = lines.lowest(&Line::obstacle),
                  .seating = lines.highest(&Line::seating),
                  .turn_ppb = lines.middle(&Line::turn_ppb),
                  .first_turn_ppb = lines.highest(&Line::first_turn_ppb),
                  .correction_ppb = lines.middle(&Line::correction_ppb),
                  .leeway_ppb = lines.lowest(&Line::leeway_ppb),
                  .reach = lines.lowest(&Line::reach)};
  const Seats& seats = *roster.seats(roster.seating());
  const std::uint32_t silent = lines
                                   .lowest([](const Line& line) {
                                     return std::pair(std::popcount(line.seats_silent), line.seats_silent);
                                   })
                                   .second;
  summary.seats_heard = all_seats(seats) & ~silent;
  // Its own claim to a pedigree does not protect a group that the voters refuse.
  if (summary.refused()) return summary;
  // Nor does a quorum protect one that is only waiting for a better origin, or for word of the earlier time.
  const bool waits =
      summary.obstacle == Obstacle::awaiting_anchor ||
      (summary.obstacle == Obstacle::earlier_time_unknown && summary.pedigree < Pedigree::disk);
  // In a deep mine, a group on the feeds may still be on its way while a guess is being placed.
  const bool yields =
      summary.guessed() && !summary.asks && datum.charter.generation == 0 && roster.has_anchors();
  const bool established = summary.quorate && !waits && !yields;
  summary.rank =
      static_cast<std::uint8_t>((established ? 128U : 0U) | static_cast<unsigned>(summary.pedigree) << 4U |
                                std::min(static_cast<unsigned>(datum.charter.generation), 15U));
  return summary;
}

}  // namespace meshtime
