// Devices in a row, with nothing above their links. Counters run true, each from its own start.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "device/links/links.h"
#include "device/roster/test_mine.h"

namespace meshtime {

class TestTunnel {
 public:
  static constexpr MineRules kRules{.ratings = {.bit_rate = 250'000, .max_frame_bytes = 116}};
  static constexpr Nanos kBias = kMicrosecond;

  struct Node {
    std::unique_ptr<Links> links;
    Nanos started = 0;
    GroupId group = 7;
    Nanos group_time = 0;  ///< Less true time.
    Bytes payload;
    std::vector<DeviceId> audience;
    bool on = true;
    std::map<DeviceId, int> opened;
    bool roster_doubt = false;
    Beacon spoken;  ///< Its last, with every echo that it wanted.
  };

  /// The first two devices, and the last two, are the members of whichever group they follow.
  explicit TestTunnel(DeviceId devices, const MineRules& rules = kRules) : mine(devices + 200, rules) {
    nodes.resize(devices);
    for (DeviceId device = 0; device < devices; ++device) start(device);
  }

  void start(DeviceId device) {
    Node& node = nodes[device] = {.started = now - random.below(100 * kSecond)};
    node.links = std::make_unique<Links>(Member{device, random.next()}, mine.roster, test_key(device),
                                         counter(device), random.next());
    node.links->set_editor([&node](const Beacon& beacon) { node.spoken = beacon; });
  }

  [[nodiscard]] Counter counter(DeviceId device) const { return {now - nodes[device].started}; }
  [[nodiscard]] Neighbourhood& around(DeviceId device) const { return nodes[device].links->neighbourhood(); }
  [[nodiscard]] bool in_touch(DeviceId device, DeviceId with) const {
    const Neighbour* neighbour = around(device).find(with);
    return neighbour != nullptr && around(device).sound(*neighbour, counter(device));
  }

  /// Puts a frame on the air at `when`, for one receiver.
  void inject(DeviceId to, Bytes body, Nanos when, bool as_message = false) {
    in_air_.emplace(when, Frame{to, std::move(body), as_message});
  }

  void run(Nanos span) {
    for (const Nanos end = now + span; now < end;) {
      Nanos next = in_air_.empty() ? end : std::min(end, in_air_.begin()->first);
      for (const Node& node : nodes) next = std::min(next, node.links->next_round().ns + node.started);
      now = std::max(next, now);
      for (DeviceId device = 0; device < nodes.size(); ++device) serve(device);
      for (; !in_air_.empty() && in_air_.begin()->first <= now; in_air_.erase(in_air_.begin()))
        deliver(in_air_.begin()->second);
    }
  }

  TestMine mine;
  DeviceId reach = 4;
  bool era_has_time = false;
  Random random{1};
  std::deque<Node> nodes;
  Nanos now = 1000 * kSecond;
  /// Sees each beacon on its way to each device in reach. False loses it.
  std::function<bool(DeviceId from, DeviceId to, const Bytes& body)> tap;

 private:
  struct Frame {
    DeviceId to = 0;
    Bytes body;
    bool as_message = false;
  };

  // A frame is handed over as it begins, with the timestamp of its end.
  void deliver(const Frame& frame) {
    Node& node = nodes[frame.to];
    const Counter began = counter(frame.to);
    if (!node.on) return;
    const std::size_t bytes = frame.body.size() + 1;
    const Arrival arrival{began + mine.roster->rules().ratings.floor(bytes) + kBias,
                          frame.as_message ? 0 : bytes};
    if (const Neighbour* sender = node.links->receive(frame.body, arrival, node.roster_doubt)) {
      ++node.opened[sender->claim().device];
      node.links->receive_enclosed(frame.body, *sender, arrival.counter);
    }
  }

  void serve(DeviceId device) {
    Node& node = nodes[device];
    const Counter reading = counter(device);
    std::vector<Message> out;
    if (reading >= node.links->next_round()) {
      around(device).sources(reading);
      node.links->speak({.claim = {.at = node.links->survey_span(reading, false).earliest,
                                   .followed = DatumClaim{node.group}},
                         .payload = node.payload,
                         .audience = node.audience,
                         .sweep_group = node.group,
                         .member = node.group == 7 ? device < 2 : device + 2 >= nodes.size(),
                         .course = Trend{reading.ns, now + node.group_time},
                         .era_has_time = era_has_time},
                        reading, out);
    }
    for (const Message& beacon : out) {
      if (beacon.stamp_token != 0) node.links->on_sent(beacon.stamp_token, reading, beacon.body.size() + 1);
      for (DeviceId to = device - std::min(device, reach); to <= device + reach && to < nodes.size(); ++to) {
        if (to != device && node.on && (!tap || tap(device, to, beacon.body)))
          inject(to, beacon.body, now, beacon.stamp_token == 0);
      }
    }
  }

  std::multimap<Nanos, Frame> in_air_;
};

}  // namespace meshtime
