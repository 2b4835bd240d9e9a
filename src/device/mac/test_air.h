// A few MACs in range of each other. A frame is heard only where a plan has the receiver on, on its channel.
#pragma once

#include <deque>
#include <map>

#include "device/mac/mac.h"

namespace meshtime {

class TestAir {
 public:
  static constexpr MineRules kChannels{.ratings = {.bit_rate = 250'000,
                                                   .max_frame_bytes = 116,
                                                   .channels = 16,
                                                   .switch_ns = 192 * kMicrosecond,
                                                   .detect_ns = 160 * kMicrosecond,
                                                   .timed_frames = true}};

  struct Received {
    MessageKind kind = MessageKind::record;
    Bytes body;
    Arrival arrival;
  };
  /// Counters all read true time.
  struct Node {
    Node(DeviceId device, const MineRules& rules, bool on_battery)
        : mac({.device = device, .rules = rules, .on_battery = on_battery, .seed = device + 1}, clock),
          slot(device + 1) {}

    UptimeClock clock{Counter{}};
    Mac mac;
    std::int64_t slot;
    bool placed = true;
    bool gateway = false;  ///< As the roster says.
    Counter turn;
    std::vector<Listening> plan{{{{}, Counter::never()}}};
    Nanos listened = 0;
    std::vector<Received> received;
    std::vector<Delivery> deliveries;
    std::map<DeviceId, int> beacons;
  };

  /// It returns once all have met, and those on batteries sleep. With a `gateway` their room is packed, and
  /// it is on mains and nobody's partner.
  explicit TestAir(DeviceId devices, const MineRules& rules = kChannels, bool on_battery = true,
                   std::optional<DeviceId> gateway = {})
      : ratings(rules.ratings), pace(rules), gateway_(gateway) {
    for (DeviceId device = 0; device < devices; ++device) {
      nodes.emplace_back(device, rules, on_battery && device != gateway);
      next_turn(device, false);
    }
    run(60 * pace.period);
    sent.clear();
  }

  bool send(DeviceId from, Parcel parcel) {
    nodes[from].clock.read(now);
    const bool taken = nodes[from].mac.send(std::move(parcel));
    poll(from);
    return taken;
  }

  void inject(DeviceId to, const Bytes& frame) { hand_over(to, {.bytes = frame}); }

  void run(Nanos span) {
    for (const Counter end = now + span; now < end;) {
      Counter next = events_.empty() ? end : std::min(end, events_.begin()->first);
      for (const Node& node : nodes)
        next = std::min({next, node.turn, node.clock.counter_at(node.mac.next_timer())});
      advance(std::max(next, now));
      while (!events_.empty() && events_.begin()->first <= now) events_.extract(events_.begin()).mapped()();
      for (DeviceId device = 0; device < nodes.size(); ++device) serve(device);
    }
  }

  Ratings ratings;
  Pace pace;
  Counter now;
  std::deque<Node> nodes;
  std::vector<OutgoingFrame> sent;  ///< All but beacons in turn.
  std::function<bool(DeviceId from, const OutgoingFrame&)> is_dropped;
  std::function<bool(DeviceId from, const OutgoingFrame&)> is_lost;
  std::function<void(DeviceId from, OutgoingFrame&)> edit;
  std::function<bool(DeviceId from, DeviceId to)> is_cut;
  std::function<bool(DeviceId from, DeviceId to)> is_authentic;  ///< Of a beacon. All are, by default.
  std::optional<DeviceId> echoes_nobody;
  std::function<bool(DeviceId device)> is_vehicle;  ///< As the others take it.

 private:
  void advance(Counter to) {
    for (Node& node : nodes) {
      for (const Listening& each : node.plan)
        node.listened +=
            std::max<Nanos>(0, std::min(each.span.latest, to) - std::max(each.span.earliest, now));
    }
    now = to;
  }

  void next_turn(DeviceId device, bool moved) {
    Node& node = nodes[device];
    node.turn = {next_phase({}, node.slot * pace.slot, pace.period, now.ns + pace.period / 2)};
    node.mac.set_turns({.slot = node.slot,
                        .next = node.turn,
                        .new_round = true,
                        .moved = moved,
                        .placed = node.placed,
                        .packed = gateway_ ? pace.slots / 2 : 0,
                        .gateway = node.gateway});
  }

  // A beacon is its sender, its slot, and the slot in which it came.
  void serve(DeviceId device) {
    Node& node = nodes[device];
    node.clock.read(now);
    if (now >= node.turn) {
      const std::int64_t spoken = remainder_of(now.ns, pace.period) / pace.slot;
      const auto byte = [](auto value) { return static_cast<std::uint8_t>(value); };
      node.mac.send_beacon({{byte(device), byte(node.slot), byte(spoken)}, 1}, {});
      next_turn(device, spoken != node.slot);
    }
    poll(device);
  }

  void poll(DeviceId device) {
    Node& node = nodes[device];
    std::vector<OutgoingFrame> frames;
    std::optional<std::vector<Listening>> plan;
    node.mac.poll(frames, plan);
    if (plan) node.plan = std::move(*plan);
    for (const Delivery& delivery : node.mac.take_deliveries()) node.deliveries.push_back(delivery);
    for (OutgoingFrame& frame : frames) {
      if (edit) edit(device, frame);
      const Counter start = frame.departure == Departure::timed    ? frame.at
                            : frame.departure == Departure::answer ? now + ratings.switch_ns + kAnswerGap
                                                                   : std::max(now, frame.not_before);
      if (frame.departure == Departure::timed && is_dropped && is_dropped(device, frame)) {
        events_.emplace(start - ratings.switch_ns, [this, device, token = frame.stamp_token] {
          nodes[device].clock.read(now);
          nodes[device].mac.on_dropped(token);
        });
      } else {
        events_.emplace(start, [this, device, frame] { begin(device, frame); });
      }
    }
  }

  void begin(DeviceId from, const OutgoingFrame& frame) {
    if (!std::holds_alternative<TurnFrame>(decode_frame(frame.bytes))) sent.push_back(frame);
    if (is_lost && is_lost(from, frame)) return;
    const auto hears = [&](const Listening& each) {
      return each.channel == frame.channel && each.span.contains(now);
    };
    for (DeviceId to = 0; to < nodes.size(); ++to) {
      if (to != from && !(is_cut && is_cut(from, to)) && std::ranges::any_of(nodes[to].plan, hears))
        events_.emplace(now + ratings.floor(frame.bytes.size()), [this, to, frame] { hand_over(to, frame); });
    }
  }

  void hand_over(DeviceId to, const OutgoingFrame& frame) {
    Node& node = nodes[to];
    node.clock.read(now);
    const auto message = node.mac.on_frame(frame.bytes, now, frame.channel);
    if (message && message->arrival.frame_bytes > 0 && message->body.size() == 3) {
      const ByteView body = message->body;
      ++node.beacons[body[0]];
      if (body[0] == gateway_) {
        node.mac.on_overheard(body[0]);
      } else if (to != gateway_) {
        node.mac.on_heard({.device = body[0],
                           .timing = {.slot = body[1], .phase = body[2] * pace.slot},
                           .authentic = !is_authentic || is_authentic(body[0], to),
                           .vehicle = is_vehicle && is_vehicle(body[0]),
                           .gateway = body[0] < nodes.size() && nodes[body[0]].gateway,
                           .echoes_nobody = echoes_nobody == body[0]});
      }
    } else if (message) {
      node.received.push_back(
          {message->kind, {message->body.begin(), message->body.end()}, message->arrival});
    }
    poll(to);
  }

  std::optional<DeviceId> gateway_;
  std::multimap<Counter, std::function<void()>> events_;
};

}  // namespace meshtime
