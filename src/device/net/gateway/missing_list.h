// Which silent devices a gateway names in each advert, so that the holders of their copies send those up.
#pragma once

#include "device/net/advert.h"
#include "device/net/gateway/mine_table.h"

namespace meshtime::net {

/// A device is named in the first round after it falls silent, and then ever more rarely while it stays so.
/// When a silent device reports again, holders may be back too, so all are named anew. So they are when the
/// archives' edition changes, as those may have lost what was sent.
class MissingList {
 public:
  static constexpr int kMostRoundsBetween = 64;

  MissingList(const Context& context, const MineTable& table) : context_(context), table_(table) {}

  /// Called once a round. Those named longest ago go first, and among them the nearest. Devices
  /// that were revoked before this gateway heard them go last. An advert outgrows a frame only for devices
  /// that have never been named.
  std::vector<Missing> next_round(std::uint16_t edition);

 private:
  struct Turn {
    int gap = 0;  ///< The rounds that it waited, or waits, since it was last named.
    int rounds_left = 0;
    std::uint64_t named_in = 0;
    bool silent = false;
  };

  /// Counts a round for each missing device, and gives those whose turn it is, in order.
  std::vector<DeviceId> take_due(bool anew);
  /// The hops from each missing device to any that last reported here, for those within reach of a far copy.
  [[nodiscard]] std::map<DeviceId, int> distances() const;

  const Context& context_;
  const MineTable& table_;
  std::map<DeviceId, Turn> missing_;
  std::uint64_t rounds_ = 0;
  std::uint16_t edition_ = 0;
};

}  // namespace meshtime::net
