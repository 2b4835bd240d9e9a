// The latest health of every device, as a gateway has it from the mesh and from other gateways.
#pragma once

#include "device/health/health.h"
#include "device/net/gateway/cable_peers.h"

namespace meshtime::net {

class MineTable {
 public:
  static constexpr std::size_t kMaxNeighbours = 8;

  explicit MineTable(const Context& context) : context_(context), started_(context.now) {}

  /// A report that this gateway has checked itself, and that was `made` no sooner.
  void add(DeviceId device, const Health& health, Uptime made);
  /// Takes what another gateway's `take_news` made, which was within the last `delay`.
  void merge(DeviceId gateway, ByteView news, Nanos delay = CablePeers::kFreshFor);
  /// The reports added since the last call, in pieces that fit a message. There is always one piece.
  std::vector<Bytes> take_news();
  /// Makes news again of every report that came to `gateway`, for one that has missed or forgotten them.
  void repeat_news(DeviceId gateway);
  [[nodiscard]] std::vector<HeardDevice> list(Uptime now) const;
  [[nodiscard]] Nanos listening_for(Uptime now) const { return now - started_; }
  /// It is silent, and may have left records behind. So may one that is revoked.
  [[nodiscard]] bool is_missing(DeviceId device) const;
  /// It has erased or lost entries that no archive has now, though its holders may.
  [[nodiscard]] bool has_lost_entries(DeviceId device) const;
  [[nodiscard]] bool was_heard(DeviceId device) const { return known_.contains(device); }
  [[nodiscard]] bool reported_here(DeviceId device) const;
  [[nodiscard]] std::vector<DeviceId> neighbours_of(DeviceId device) const;

 private:
  struct Report {
    Uptime heard;
    Uptime made;
    Health health;
  };
  struct Known {
    DeviceId gateway = 0;
    Uptime heard;
    Uptime made;
    Uptime first_heard;  ///< In its present start.
    Health health;
    int to_share = 0;                  ///< It is sent twice, as a cable may lose a message.
    std::vector<DeviceId> neighbours;  ///< The last to be named come last.
    std::optional<std::uint8_t> former_boot;
    int swaps = 0;  ///< How many times running it has gone back to its former boot.
    Uptime swapped;
    std::optional<Report> checked;  ///< The last that came to this gateway itself.
  };

  static void take(DeviceId device, Known& known, DeviceId gateway, Uptime heard, Uptime made, Health health);

  const Context& context_;
  Uptime started_;
  std::map<DeviceId, Known> known_;  ///< No more than the roster's devices.
  std::vector<DeviceId> news_;
};

}  // namespace meshtime::net
