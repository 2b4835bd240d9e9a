// A census by whole devices, on a radio that is slow, lossy and mostly asleep.
#include <gtest/gtest.h>

#include "device/roster/builder.h"
#include "lab/sim/cheap_scheme.h"
#include "lab/sim/simulation.h"
#include "lab/world/cast.h"

namespace meshtime::lab {
namespace {

constexpr Counter kCalledAt{100 * kSecond};

/// The device at which the authority calls a census, and asks until it is finished.
class Caller final : public Core {
 public:
  Caller(Identity identity, Counter now, CalendarTime calendar, const Cast& cast,
         std::vector<DeviceId>& alive)
      : device_(std::move(identity), now, calendar), cast_(cast), alive_(alive) {}

  void on_frame(ByteView frame, Counter arrived, Counter now, std::uint8_t channel) override {
    device_.on_frame(frame, arrived, now, channel);
  }
  void on_sent(std::uint32_t stamp_token, Counter sent, std::size_t frame_bytes) override {
    device_.on_sent(stamp_token, sent, frame_bytes);
  }
  void on_dropped(std::uint32_t stamp_token, Counter now) override { device_.on_dropped(stamp_token, now); }
  void on_disk(DiskResult&& result, Counter now) override { device_.on_disk(std::move(result), now); }
  void on_timer(Counter now) override {
    if (now >= kCalledAt && alive_.empty()) ask(now);
    device_.on_timer(now);
  }
  [[nodiscard]] Counter next_timer() const override { return device_.next_timer(); }
  DeviceOutput& output() override { return device_.output(); }
  [[nodiscard]] Answer answer(Counter at) const override { return device_.answer(at); }

 private:
  void ask(Counter now) {
    const Roster& roster = *device_.roster();
    if (!std::exchange(called_, true)) {
      const RosterAuthority authority(cast_.authority(roster.scheme()), {});
      EXPECT_FALSE(device_.census(authority.call_census(roster, 1), now).problem);
    }
    const CensusReport report = device_.census({}, now).value;
    if (!report.finished) return;
    for (const Bytes& answer : report.answers)
      alive_.push_back(census_answerer(answer, 1, roster).value_or(kMaxDevices));
  }

  Device device_;
  const Cast& cast_;
  std::vector<DeviceId>& alive_;
  bool called_ = false;
};

TEST(Census, CrossesFortyHopsOfSleepingRadios) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 220
power = {}
radio = {bit_rate = 250_000, max_frame_bytes = 116, overhead_bytes = 17, timestamps = "mac", loss = 0.1}
event = [{at_s = 0, do = "kill", devices = [5, 9, 14, 22, 31, 38, 44, 52, 60, 67, 75, 83, 90, 99, 104, 111]}]
)",
                                           "tunnel,from,to,length_m\nmain,portal,,4800\n");
  const Cast cast(scenario);
  const RosterPtr roster = cast.roster(cheap_scheme());
  std::vector<DeviceId> found;
  const auto cores = [&](Identity identity, Counter now, CalendarTime calendar) -> std::unique_ptr<Core> {
    if (identity.device != cast.id_of(0)) return make_device(std::move(identity), now, calendar);
    return std::make_unique<Caller>(std::move(identity), now, calendar, cast, found);
  };
  const SimResult result = simulate(scenario, {.cores = cores});
  std::vector<DeviceId> alive = all_devices(*roster);
  for (const DeviceNumber dead : result.outcome.events.at(0).devices) std::erase(alive, cast.id_of(dead));
  EXPECT_EQ(draw_voters(*roster, found), draw_voters(*roster, alive));
}

}  // namespace
}  // namespace meshtime::lab
