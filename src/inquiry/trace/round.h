// One round of trails, and the bounds that follow from their links alone.
#pragma once

#include "inquiry/trace/trail_book.h"

namespace meshtime::inquiry {

/// What bounds are traced back to: the counters of a datum's members, or true time.
struct Origin {
  GroupId group = 0;
  std::vector<Member> members;  ///< Empty for true time.

  [[nodiscard]] std::size_t rulers() const { return std::max<std::size_t>(1, members.size()); }
  [[nodiscard]] bool is_ruler(std::size_t ruler, const Member& member) const {
    return !members.empty() && members[ruler] == member;
  }
  /// How freely a ruler moves against a device's counter.
  [[nodiscard]] Freedom freedom(const Ratings& ratings, bool vehicle) const {
    return members.empty() ? against_true_time(ratings, vehicle) : between_devices(ratings, vehicle, false);
  }
};

/// A device on the way from the source of a bound.
struct Hop {
  Member device;
  Nanos half_width = 0;            ///< Of its bound on the ruler.
  Nanos link = 0;                  ///< The half-width of the link that it came by.
  std::optional<DeviceId> second;  ///< The other neighbour that it rests on.
  bool feed = false;               ///< It has true time from its own feed.
  bool rebuilt = false;  ///< Its own trail is missing, so its links are as its neighbours logged them.
};

class Round {
 public:
  Round(const std::vector<SignedTrail>& trails, const Roster& roster);

  /// How many signed trails it has.
  [[nodiscard]] std::size_t size() const { return size_; }
  /// What a device said of the time in its own trail.
  [[nodiscard]] std::optional<Answer> answer_of(const Member& member) const;

  /// The device's bounds on one ruler at about the round's instant, by the second-best rule from the source
  /// outward.
  std::optional<Sample> bounds(const Member& member, const Origin& origin, std::size_t ruler);
  /// The same for a ruler that has stopped since an `earlier` round. Each device that had bounds on it then
  /// carries them on, by its own counter.
  std::optional<Sample> bounds_since(Round& earlier, const Member& member, const Origin& origin,
                                     std::size_t ruler) const;
  /// The chain of neighbours that set that bound's upper edge, from the source to the device.
  std::vector<Hop> path(const Member& member, const Origin& origin, std::size_t ruler);

 private:
  /// At some instant the counter of that node was within `theirs`, and this device's within `when`.
  struct Tie {
    std::size_t node = 0;
    Interval<Nanos> theirs;
    Interval<Nanos> when;
  };
  struct Node {
    Member member;
    Nanos at = 0;
    bool vehicle = false;
    std::optional<Answer> answer;  ///< Absent if it has no trail.
    std::optional<Pulse> pulse;
    std::vector<Tie> ties;
    std::vector<std::size_t> heard_by;
  };
  struct Result {
    std::optional<Interval<Nanos>> bounds;
    std::optional<Interval<Nanos>> offered;  ///< What neighbours may use; set once `bounds` is final.
    const Tie* by = nullptr;
    const Tie* second = nullptr;
  };
  using Solution = std::vector<Result>;

  [[nodiscard]] std::optional<std::size_t> find(const Member& member) const;
  std::size_t add(Node node);
  void tie(std::size_t index, const Tie& tie);
  static void centre(Node& rebuilt);
  [[nodiscard]] Interval<Nanos> own_feed(const Node& node) const;
  [[nodiscard]] Result rule(const Node& node, const Solution& known, const Origin& origin,
                            std::size_t ruler) const;
  void spread(Solution& results, const Origin& origin, std::size_t ruler) const;
  const Solution& solve(const Origin& origin, std::size_t ruler);

  MineRules rules_;
  std::size_t size_;
  std::vector<Node> nodes_;
  std::map<std::pair<DeviceId, BootId>, std::size_t> index_;
  std::map<std::pair<GroupId, std::size_t>, Solution> solutions_;
};

}  // namespace meshtime::inquiry
