// Timekeepers that all hear each other, on extreme clocks and a radio with no delay but the floor.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "device/bounds/test_clock.h"
#include "device/roster/test_mine.h"
#include "device/timekeeper/timekeeper.h"

namespace meshtime {

class TestRoom {
 public:
  static constexpr Nanos kEpoch = 1'800'000'000 * kSecond;
  static constexpr Nanos kFeedError = kMicrosecond;

  struct Node {
    TestClock clock;
    std::unique_ptr<Timekeeper> keeper;
    BootId boot = 0;
    Bytes disk;
    bool cut_off = false;
    bool paused = false;
    bool read_only = false;
    int side = 0;           ///< It hears only those on the same.
    Nanos write_takes = 0;  ///< A start loses the write in hand.
    double failing = 0;     ///< The share of writes that are reported as failed. Half of those have landed.
    std::optional<std::pair<Nanos, Bytes>> writing;
    Nanos feed_error = kFeedError;
    Nanos feed_caution = 0;  ///< How much more than its error its feed states.
    Nanos feed_ahead = 0;    ///< By how much its feed is wrong.
    FeedSource feed_source;
    CounterBase counter_base;
    CalendarBase calendar_base;
  };

  /// The first `anchors` devices have feeds, which are as far off as they admit. Runs may last 400 s.
  TestRoom(DeviceId devices, DeviceId anchors, std::uint64_t seed, const MineRules& rules = {})
      : random(seed), anchors_(anchors) {
    std::vector<RosterEntry> entries;
    entries.reserve(devices);
    for (DeviceId device = 0; device < devices; ++device)
      entries.push_back({.key = test_key(device).public_key, .anchor = device < anchors});
    roster = open_roster(build_roster(test_key(~0U), rules, entries));
    nodes.resize(devices);
    for (DeviceId device = 0; device < devices; ++device) {
      nodes[device].clock = TestClock::extreme({}, 100e9L + random.below(kSecond), random);
      start(device, random.below(kSecond) - kSecond / 2);
    }
  }

  /// Starts a device afresh, from its disk.
  void start(DeviceId device, Nanos calendar_error) {
    Node& node = nodes[device];
    const Nanos reading = node.clock.reading(now);
    node.clock.at_pivot -= node.clock.at(now) - 0.5L;
    node.counter_base.origin += reading;
    node.boot = random.next();
    node.writing.reset();
    node.keeper = make_keeper(device, {}, calendar_error);
    node.keeper->restore(node.disk, {});
  }

  /// Takes a device that is running into the roster's era.
  void change_era(DeviceId device) {
    Node& node = nodes[device];
    node.boot = random.next();
    node.writing.reset();
    const auto last = std::exchange(node.keeper, make_keeper(device, counter(device), 0));
    node.keeper->follow_on(*last, counter(device));
    node.keeper->restore(node.disk, counter(device));
  }

  [[nodiscard]] Counter counter(DeviceId device) const { return {nodes[device].clock.reading(now)}; }
  [[nodiscard]] Answer answer(DeviceId device) const { return nodes[device].keeper->answer(counter(device)); }

  /// Sends a message from outside, now.
  void inject(DeviceId to, const Message& message) {
    in_air_.emplace(now + roster->rules().ratings.floor(message.body.size()) + late +
                        (jitter > 0 ? random.below(jitter) : 0),
                    std::pair(to, message));
  }

  void run(Nanos span) {
    for (const Nanos end = now + span; now < end;) {
      Nanos next = std::min(end, (now / kSecond + 1) * kSecond);
      for (DeviceId device = 0; device < nodes.size(); ++device) next = std::min(next, serve(device));
      now = in_air_.empty() ? next : std::min(next, in_air_.begin()->first);
      for (; !in_air_.empty() && in_air_.begin()->first <= now; in_air_.erase(in_air_.begin())) {
        const auto& [to, message] = in_air_.begin()->second;
        nodes[to].keeper->on_message(message.kind, message.body, {counter(to), message.body.size()},
                                     counter(to));
      }
      for (DeviceId device = 0; feeds && now % kSecond == 0 && device < anchors_; ++device) {
        if ((now / kSecond + device * feed_gap_s / 2) % feed_gap_s != 0) continue;
        const Nanos most = nodes[device].feed_error;
        nodes[device].keeper->on_feed(
            {counter(device),
             {kEpoch + now + nodes[device].feed_ahead + (random.below(2) == 0 ? most : -most)},
             most + nodes[device].feed_caution,
             nodes[device].feed_source});
      }
    }
  }

  Random random;
  RosterPtr roster;
  std::deque<Node> nodes;
  Nanos now = 0;
  bool feeds = true;
  Nanos late = 0;        ///< Each frame is later than the floor by this,
  Nanos jitter = 0;      ///< and by up to this more.
  Nanos feed_gap_s = 1;  ///< The second feed is half of that behind the first.
  DeviceId reach = ~0U;  ///< They stand in a row, and each hears this many others each way.
  std::vector<Accusation> accusations;
  Bytes last_trail;
  /// Sees each message that a device sends. False keeps it off the air.
  std::function<bool(DeviceId, const Message&)> tap;

 private:
  [[nodiscard]] std::unique_ptr<Timekeeper> make_keeper(DeviceId device, Counter at,
                                                        Nanos calendar_error) const {
    const Node& node = nodes[device];
    return std::make_unique<Timekeeper>(Identity{.device = device,
                                                 .boot = node.boot,
                                                 .key = test_key(device),
                                                 .roster = roster,
                                                 .clocks = {node.calendar_base, node.counter_base}},
                                        at, CalendarTime{kEpoch + now + calendar_error});
  }

  /// Returns when the device next needs serving.
  Nanos serve(DeviceId device) {
    Node& node = nodes[device];
    if (node.paused) return now + kSecond;
    if (counter(device) >= node.keeper->next_timer()) node.keeper->on_timer(counter(device));
    KeeperOutput output = std::exchange(node.keeper->output(), {});
    if (output.save) node.writing = {now + node.write_takes, *output.save};
    if (node.writing && now >= node.writing->first) {
      const bool fails = node.failing > 0 && random.unit() < node.failing;
      if (!node.read_only && (!fails || random.below(2) == 0)) node.disk = node.writing->second;
      node.writing.reset();
      node.keeper->on_saved(!node.read_only && !fails, counter(device));
    }
    accusations.insert(accusations.end(), output.accusations.begin(), output.accusations.end());
    if (!output.trails.empty()) last_trail = output.trails.back();
    for (const Message& message : output.messages) {
      if (message.stamp_token != 0)
        node.keeper->on_sent(message.stamp_token, counter(device), message.body.size());
      if (node.cut_off || (tap && !tap(device, message))) continue;
      for (DeviceId to = 0; to < nodes.size(); ++to) {
        if (to == device || std::max(to, device) - std::min(to, device) > reach) continue;
        if (!nodes[to].cut_off && !nodes[to].paused && nodes[to].side == node.side) inject(to, message);
      }
    }
    return std::max<Nanos>(now, std::llround(node.clock.when(node.keeper->next_timer().ns))) +
           2 * node.clock.tick;
  }

  DeviceId anchors_;
  std::multimap<Nanos, std::pair<DeviceId, Message>> in_air_;
};

}  // namespace meshtime
