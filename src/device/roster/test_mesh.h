// Memberships along a tunnel, with a lossy radio and a disk each, for tests and measurements.
#pragma once

#include <functional>

#include "common/base/error.h"
#include "common/base/memory_rows.h"
#include "device/roster/membership.h"
#include "device/roster/test_mine.h"

namespace meshtime {

class TestMesh {
 public:
  struct Node {
    std::optional<Membership> running;
    std::optional<Credentials> credentials;
    MemoryRows disk;
    bool disk_full = false;
    bool unreadable = false;
    std::size_t sent = 0;
  };

  /// Each device hears `reach` others each way, and loses `loss` of what they send.
  TestMesh(DeviceId devices, DeviceId reach, double loss)
      : mine(devices), nodes(devices), reach_(reach), loss_(loss) {
    for (DeviceId device = 0; device < devices; ++device) start(device);
  }

  /// Starts a device afresh from the founding roster and whatever is on its disk.
  Membership& start(DeviceId device) {
    Node& node = nodes[device];
    node.credentials = {mine.roster, test_key(device)};
    Membership& running = node.running.emplace(device, *node.credentials, random_.next(), now);
    drain(device);
    return running;
  }

  Membership& at(DeviceId device) {
    std::optional<Membership>& running = nodes[device].running;
    return running ? *running : start(device);
  }

  void offer(DeviceId device, const Roster& roster) {
    at(device).offer(ByteView(roster_bytes(roster)).subspan(roster.section(1).size()), now).raise<BadInput>();
    drain(device);
  }

  void run(Nanos span) {
    for (const Counter end = now + span; now < end;) {
      Counter next = end;
      for (const Node& node : nodes) next = std::min(next, node.running ? node.running->next_timer() : end);
      now = std::max(now, next);
      for (DeviceId device = 0; device < nodes.size(); ++device) {
        std::optional<Membership>& running = nodes[device].running;
        if (!running || running->next_timer() > now) continue;
        running->on_timer(now);
        drain(device);
      }
    }
  }

  /// The devices that are running and hold `version`.
  [[nodiscard]] std::size_t holding(std::uint32_t version) const {
    return static_cast<std::size_t>(std::count_if(nodes.begin(), nodes.end(), [&](const Node& node) {
      return node.running && node.running->roster()->version() == version;
    }));
  }

  /// Messages sent by all devices since the last call.
  std::size_t take_sent() {
    std::size_t total = 0;
    for (Node& node : nodes) total += std::exchange(node.sent, 0);
    return total;
  }

  /// Does what a device has asked for, and what that makes its neighbours ask for.
  void drain(DeviceId first) {
    for (std::vector<DeviceId> busy{first}; !busy.empty();) {
      const DeviceId device = busy.back();
      busy.pop_back();
      Node& node = nodes[device];
      if (!node.running) continue;
      const MembershipOutput output = std::exchange(node.running->output(), {});
      if (output.credentials) node.credentials = output.credentials;
      for (const DiskRequest& request : output.disk) {
        node.running->on_disk(serve(node, request), now);
        busy.push_back(device);
      }
      for (const Message& message : output.messages) broadcast(device, message, busy);
    }
  }

  TestMine mine;
  std::vector<Node> nodes;
  Counter now;
  DeviceId cut_before = 0;  ///< Nothing passes between this device and lower numbers.
  std::function<bool(DeviceId sender, DeviceId hearer)> is_outsider;

 private:
  static DiskResult serve(Node& node, const DiskRequest& request) {
    if (node.disk_full && !request.puts.empty()) return {request.token, "the disk is full"};
    if (node.unreadable && !request.reads.empty()) return {request.token, "the disk cannot be read"};
    return apply_request(node.disk, request);
  }

  void broadcast(DeviceId sender, const Message& message, std::vector<DeviceId>& heard) {
    ++nodes[sender].sent;
    for (DeviceId device = sender - std::min(sender, reach_);
         device <= sender + reach_ && device < nodes.size(); ++device) {
      std::optional<Membership>& running = nodes[device].running;
      const bool cut = (device < cut_before) != (sender < cut_before);
      if (device == sender || cut || !running || random_.unit() < loss_) continue;
      running->on_message(message.body, now, is_outsider && is_outsider(sender, device));
      heard.push_back(device);
    }
  }

  DeviceId reach_;
  double loss_;
  Random random_{1};
};

}  // namespace meshtime
