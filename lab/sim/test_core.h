// A stand-in protocol that stresses the simulator: it beacons, answers at once with tiny frames, writes and
// sleeps.
#pragma once

#include <functional>
#include <memory>

#include "common/base/random.h"
#include "lab/sim/core.h"

namespace meshtime::lab {

/// Its answer's `group` is a digest of all that has happened to it, in order, so any difference shows.
class ChattyCore : public Core {
 public:
  ChattyCore(const Identity& identity, Counter now, Nanos period)
      : random_(identity.boot),
        boot_(identity.boot),
        period_(period),
        timer_(now + random_.below(period)),
        on_battery_(identity.on_battery),
        devices_(identity.roster->size()) {}

  static CoreFactory factory(Nanos period) {
    return [period](const Identity& identity, Counter now, CalendarTime /*calendar*/) {
      return std::make_unique<ChattyCore>(identity, now, period);
    };
  }

  void on_frame(ByteView frame, Counter arrived, Counter now, std::uint8_t /*channel*/) override {
    absorb(arrived.ns);
    absorb(now.ns + frame[0]);
    if (history_ % 16 == 0) send(1 + history_ / 16 % 40);
    if (history_ % 64 == 1) output_.disk.push_back({.token = history_, .puts = {{{frame[0]}, {1}}}});
  }
  void on_sent(std::uint32_t /*stamp_token*/, Counter sent, std::size_t /*frame_bytes*/) override {
    absorb(sent.ns);
  }
  void on_feed(const FeedPulse& pulse) override { absorb(pulse.time.ns); }
  void on_disk(DiskResult&& /*result*/, Counter now) override { absorb(now.ns); }
  void on_cable(ByteView bytes, Counter now) override { absorb(now.ns + bytes[0]); }
  void stamp(const StampRequest& request, Counter /*now*/) override {
    absorb(request.at.ns);
    send(1000);
  }
  void on_timer(Counter now) override {
    timer_ = now + period_ / 2 + random_.below(period_);
    send(300);
    if (on_battery_) output_.listen = {{{now, now + period_ / 3}}, {{now + period_ / 2, now + period_}}};
    output_.cable.push_back(
        {static_cast<DeviceId>(history_ % devices_), {static_cast<std::uint8_t>(history_)}});
  }

  [[nodiscard]] Counter next_timer() const override { return timer_; }
  DeviceOutput& output() override { return output_; }
  [[nodiscard]] Answer answer(Counter at) const override {
    return {.counter = at, .boot = boot_, .group = history_, .group_interval = Interval<MeshTime>{}};
  }

 private:
  void absorb(Nanos value) { history_ = mix(history_ + static_cast<std::uint64_t>(value) + 1); }
  void send(std::size_t bytes) {
    output_.frames.push_back({Bytes(bytes, static_cast<std::uint8_t>(history_)), MessageKind::beacon, 1});
  }

  Random random_;
  BootId boot_;
  Nanos period_;
  Counter timer_;
  bool on_battery_;
  DeviceId devices_;
  std::uint64_t history_ = 0;
  DeviceOutput output_;
};

}  // namespace meshtime::lab
