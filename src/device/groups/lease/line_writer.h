// A member's own line. Nobody proposes it and nobody approves it: each member steers to the median of all.
#pragma once

#include <optional>
#include <vector>

#include "device/groups/lease/line_ration.h"
#include "device/groups/lease/tally.h"
#include "device/groups/situation.h"

namespace meshtime {

class LineWriter {
 public:
  /// Draws the first piece of a line for a new group.
  LineWriter(const Datum& datum, const Origin& start, const Situation& situation);

  /// Call each round. True if `line` has changed.
  bool review(const GroupView& view, const Situation& situation);
  void count(const Vote& vote, Counter now) { tally_.add(vote, now); }

  [[nodiscard]] GroupId group() const { return group_; }
  [[nodiscard]] const Line& line() const { return line_; }

 private:
  /// A promise about the slopes of later pieces.
  struct Notice {
    MeshTime until;
    std::int64_t slope_ppb = 0;
    std::int64_t within_ppb = 0;
  };
  /// The rate that the next piece should have, and what it would have but for the notices.
  struct Aim {
    double natural_ppb = 0;
    double slew_ppb = 0;
    double unmet_ppb = 0;
    std::int64_t turn_ppb = 0;
    std::optional<Nanos> from_truth;
  };

  /// The mean of the ensemble's inputs around this device.
  struct Regional {
    Counter when;
    std::int64_t regional_ppb = 0;
  };

  [[nodiscard]] double wander_ppb(const Situation& situation, Counter until) const;
  [[nodiscard]] Aim aim_of(const GroupView& view, const Situation& situation, const Trend& at_knee,
                           Nanos span) const;
  [[nodiscard]] Interval<std::int64_t> within_notices(Interval<std::int64_t> slopes) const;
  [[nodiscard]] Line next_piece(const GroupView& view, const Situation& situation);
  void give_notice(Line& line, double wanted_ppb, const Situation& situation);
  [[nodiscard]] std::optional<Grant> terms_as_heir(const GroupView& view, const Situation& situation);
  void state_lease(Line& line, const GroupView& view, const Situation& situation);
  void state_support(Line& line, const Charter& charter, const Situation& situation);
  bool lets_others_say(const Line& line, std::size_t member, const GroupView& view,
                       const Situation& situation);

  GroupId group_;
  Counter born_;
  Line line_;
  Counter stated_;
  int restatements_ = 0;               ///< Of the present piece.
  std::optional<Counter> news_since_;  ///< It has had something to say since then.
  bool parent_asked_ = false;
  Counter unbacked_at_{-kMaxCounter};  ///< When it last had no quorum in reach.
  Counter grown_at_{-kMaxCounter};     ///< When, with none, it last heard a new voter.
  std::uint32_t seats_heard_ = 0;
  std::vector<Notice> notices_;
  Tally tally_;
  LineRation ration_;
  std::uint32_t parent_seats_ = 0;  ///< Those that its parent had heard.
  std::optional<Pledge> parent_;    ///< The parent's time, up to the end of the voters' pledges to it.
  std::optional<Regional> at_vote_;
  std::optional<std::int64_t> leeway_ppb_;  ///< The members', before any has stated the next piece.
};

/// Each member's counter against this device's, by the link between them, if that is live.
RulerTrends members_counters(const Charter& charter, const Situation& situation);

}  // namespace meshtime
