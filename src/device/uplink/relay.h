// Hands packets to the next device, one at a time from each of two queues, so that records never hold up the
// rest.
#pragma once

#include <array>
#include <list>

#include "device/uplink/packet.h"

namespace meshtime::uplink {

class Relay {
 public:
  /// Of records, and of all else. The last relay before a lone gateway carries the whole mine's health.
  static constexpr std::array<std::size_t, 2> kMaxQueuedBytes{48'000, 96'000};
  /// A packet is dropped once this many neighbours have not taken it. Its issuer sends it again.
  static constexpr std::size_t kMaxTries = 4;

  Relay(Context& context, Routes& routes) : context_(context), routes_(routes) {}

  /// False if there is no room for it, or no way on.
  bool send(Packet packet);
  void on_transferred(std::uint64_t token, bool taken);

 private:
  struct Queue {
    std::list<Packet> packets;
    std::size_t bytes = 0;
    std::vector<DeviceId> tried;  ///< With the first packet. The last of them has it in hand, if `busy`.
    bool busy = false;
  };

  [[nodiscard]] std::optional<Step> next_step(const Packet& packet, std::vector<DeviceId> tried) const;
  void pump(std::size_t index);
  static void pop(Queue& queue);

  Context& context_;
  Routes& routes_;
  std::array<Queue, 2> queues_;
};

}  // namespace meshtime::uplink
