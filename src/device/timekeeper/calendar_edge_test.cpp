#include "device/timekeeper/calendar_edge.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "device/timekeeper/durable_state.h"

namespace meshtime {
namespace {

constexpr Nanos kEpoch = 1'800'000'000 * kSecond;

/// A device with a calendar of whole seconds, which reads it when asked and once in each round.
struct Host {
  [[nodiscard]] CalendarTime zero() const {
    const Nanos calendar = set_to + now + scale_down(now, chip_ppb, kSecond);
    return {calendar / kSecond * kSecond - counter().ns};
  }
  [[nodiscard]] Counter counter() const { return {now - started}; }

  void step() {
    now += std::min(durable.next_reading() - counter(), 568 * kMillisecond);
    durable.time_edge(zero(), {}, counter());
    durable.on_timer(counter());
    ++readings;
    if (const auto bytes = durable.poll(counter())) {
      disk = *bytes;
      durable.on_saved(true, counter());
      ++writes;
    }
  }
  void start() {
    started = now;
    durable = {{.calendar = CalendarKind::battery, .calendar_tick = kSecond},
               {},
               zero(),
               {{.one_crystal = chip_ppb == 0}}};
    while (durable.is_worth_waiting(disk, counter().ns)) step();
    durable.restore(disk, {}, counter());
  }
  /// It gives true time throughout.
  void run(Nanos span) {
    for (const Nanos end = now + span; now < end; step()) {
      const MeshTime time{kEpoch + now};
      durable.remember({counter(), {time, time}, time});
    }
  }

  Nanos set_to = kEpoch;
  std::int64_t chip_ppb = 0;
  Nanos now = 0;
  Nanos started = 0;
  int readings = 0;
  int writes = 0;
  Bytes disk;
  DurableState durable{{}, {}, {}};
};

TEST(CalendarEdge, ABlackoutIsTimedFinelyAndRightlyThoughTheCalendarWasSetShortlyBefore) {
  Random random(1);
  for (int trial = 0; trial < 1'000; ++trial) {
    const bool own_crystal = trial % 2 == 0;
    Host host{kEpoch + random.below(kSecond), own_crystal ? random.below(200 * kPpm) - 100 * kPpm : 0};
    host.start();
    host.run(10 * kSecond + random.below(60 * kSecond));
    host.set_to += (random.below(2 * kSecond) - kSecond) / (Nanos{1} << random.below(14));
    host.run((trial % 4 < 2 ? 4 : 7) * kSecond);
    host.now += random.below(20 * kSecond);
    host.start();
    ASSERT_LT(host.counter().ns, 3 * kSecond) << trial;

    const Recall recall = host.durable.known().recall.value();
    const Nanos off_for = host.counter() - recall.at.value();
    const MeshTime saved_at{kEpoch + host.now - off_for};
    ASSERT_TRUE(recall.bounds.widened(drift(off_for, std::abs(host.chip_ppb))).contains(saved_at)) << trial;
    if (trial % 4 < 2) continue;
    ASSERT_LT(recall.bounds.half_width(), (own_crystal ? 25 : 3) * kMillisecond) << trial;
  }
}

TEST(CalendarEdge, WatchingItTakesFewReadingsAndNoMoreWrites) {
  for (const std::int64_t chip_ppb : {std::int64_t{0}, 40 * kPpm}) {
    Host host{kEpoch + 123'456'789, chip_ppb};
    host.start();
    host.run(600 * kSecond);
    EXPECT_LT(host.readings, 600 * 7 / 2);
    EXPECT_LE(host.writes, 600 / 30 + 3);
  }
}

}  // namespace
}  // namespace meshtime
