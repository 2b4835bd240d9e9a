// The ways from the gateways out to any device, by what devices have reported of their neighbours.
#pragma once

#include <map>

#include "device/health/checkup.h"

namespace meshtime::monitor {

/// Reports may be old or false, so a way is only a guess. Relays on one that fails cost ever more.
class Ways {
 public:
  struct Sought {
    DeviceId device = 0;
    int misses = 0;
  };
  struct Plan {
    std::vector<Errand> errands;  ///< One for each gateway that is used, with no nonce yet.
    std::vector<DeviceId> unreachable;
    int hops = 0;  ///< Of the longest way.
  };

  /// `asker` is the gateway whose report it is.
  Ways(const MineReport& report, const Roster& roster, DeviceId asker);

  /// Those beyond `most_in_a_tree` are left for another time.
  Plan plan(std::span<const Sought> sought, std::size_t most_in_a_tree);
  /// These did not answer by the last plan. The `salt` makes a second caller try other ways than the first.
  void blame(std::span<const DeviceId> unanswered, std::uint64_t salt);

 private:
  static constexpr std::int64_t kNoWay = INT64_MAX;

  struct Node {
    std::vector<DeviceId> beside;  ///< Fixed devices, by the word of either end.
    std::optional<DeviceId> via;
    Nanos age = 0;
    bool relays = false;
    bool vehicle = false;
    std::int64_t suspicion = 0;  ///< What it costs as a relay,
    std::int64_t directly = 0;   ///< and to reach with none.
    // By the last plan:
    std::int64_t cost = kNoWay;
    DeviceId parent = 0;
    DeviceId gateway = 0;
    int hops = 0;
  };
  class Tree;

  void find_cheapest();
  /// The devices wherever the vehicle may have got to. It keeps a link with only some of those in its reach.
  [[nodiscard]] std::vector<DeviceId> search_for(const Sought& vehicle) const;

  std::vector<Node> nodes_;
  std::vector<DeviceId> gateways_;
  std::multimap<DeviceId, DeviceId> last_stops_;  ///< The relays that were to hand each device the question.
};

}  // namespace meshtime::monitor
