// Hands packets to the next device, one at a time from each of two queues, so that records never hold up the
// rest.
#pragma once

#include <array>
#include <list>

#include "device/uplink/packet.h"

namespace meshtime::uplink {

class Relay {
 public:
  /// In full batches. The last relay before a lone gateway carries the whole mine's health.
  static constexpr std::size_t kMaxQueuedRecords = 12;
  static constexpr std::size_t kMaxQueuedOtherBytes = 96'000;
  /// A packet is dropped once this many neighbours have not taken it. Its issuer sends it again.
  static constexpr std::size_t kMaxTries = 4;

  Relay(Context& context, Routes& routes) : context_(context), routes_(routes) {}

  /// False if there is no room for it, or no way on.
  bool send(Packet packet);
  /// `waiting` is the neighbour's own, if it took the packet.
  void on_transferred(std::uint64_t token, std::optional<std::uint8_t> waiting);
  /// Records keep off a sleeping radio while the wave of reports passes.
  void expect_wave(Interval<Counter> passing) { wave_ = passing; }
  void run() { pump(0); }

  [[nodiscard]] Counter next_timer() const;
  /// How many packets of records are here. Those who send more slow down by it, so backlogs stay with their
  /// issuers.
  [[nodiscard]] std::uint8_t waiting() const {
    return static_cast<std::uint8_t>(std::min<std::size_t>(queues_[0].packets.size(), 255));
  }

 private:
  struct Queue {
    std::list<Packet> packets;
    std::size_t bytes = 0;
    std::vector<DeviceId> tried;  ///< With the first packet. The last of them has it in hand, if `busy`.
    bool busy = false;
    Counter started;
    Counter resume_at;
  };

  [[nodiscard]] std::optional<Step> next_step(const Packet& packet, std::vector<DeviceId> tried) const;
  void pump(std::size_t index);
  static void pop(Queue& queue);

  Context& context_;
  Routes& routes_;
  std::array<Queue, 2> queues_;
  Interval<Counter> wave_;
};

}  // namespace meshtime::uplink
