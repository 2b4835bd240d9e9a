// One round of trails, and the bounds that follow from their links alone.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// A device on the way from the source of a bound.
struct Hop {
  Member device;
  Nanos half_width = 0;            ///< Of its bound on the ruler.
  Nanos link = 0;                  ///< The half-width of the link that it came by.
  std::optional<DeviceId> second;  ///< The other neighbour that it rests on.
  bool feed = false;               ///< It has true time from its own feed.
};

/// The soundly signed trails of every device that can be reached from one trail, at about the same instant.
class Round {
 public:
  /// Empty if there is no sound trail in that place. The archive must outlive it.
  Round(const Archive& archive, const Member& start, Seq seq);

  [[nodiscard]] bool holds(const Member& member, Seq seq) const;
  [[nodiscard]] std::size_t size() const { return nodes_.size(); }

  /// The device's bounds on one ruler of `view`'s subject at its trail's instant, by the second-best rule
  /// from the source outward. Only the subject is taken from `view`.
  std::optional<Sample> bounds(const Member& member, const Viewpoint& view, std::size_t ruler);
  /// The chain of neighbours that set that bound's upper edge, from the source to the device.
  std::vector<Hop> path(const Member& member, const Viewpoint& view, std::size_t ruler);

 private:
  /// When the neighbour's counter was `theirs`, this device's was within `when`.
  struct Tie {
    Member neighbour;
    std::optional<std::size_t> node;
    Nanos theirs = 0;
    Interval<Nanos> when;
  };
  struct Node {
    Member member;
    Seq seq = 0;
    Nanos at = 0;
    bool vehicle = false;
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
  using Key = std::pair<DeviceId, BootId>;

  std::optional<std::size_t> add(Rows& volume, const Member& member, Seq seq);
  void follow(std::size_t index, std::size_t tie);
  [[nodiscard]] Result rule(const Node& node, const Solution& known, Viewpoint& view,
                            std::size_t ruler) const;
  const Solution& solve(Viewpoint view, std::size_t ruler);

  const Archive& archive_;
  Verifier verifier_;
  std::vector<Node> nodes_;
  std::map<Key, std::optional<std::size_t>> index_;
  std::map<std::pair<Subject, std::size_t>, Solution> solutions_;
};

}  // namespace meshtime::inquiry
