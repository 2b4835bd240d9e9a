// A new unit joins at the far end of a simulated tunnel of sleeping radios.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "device/join/newcomer.h"
#include "device/mac/frames.h"
#include "device/roster/builder.h"
#include "lab/liar/liars.h"
#include "lab/sim/cheap_scheme.h"
#include "lab/sim/simulation.h"
#include "lab/world/cast.h"

namespace meshtime::lab {
namespace {

/// By then the tunnel has a time, and sleeps.
constexpr Counter kSwitchedOn{150 * kSecond};
constexpr const char* kHopping =
    "channels = 16, switch_us = 192, detect_us = 160, interference_m = 190, faded_share = 0.1,";

struct Story {
  KeyPair authority;
  KeyPair key = cheap_scheme().key_from_seed({7});
  DeviceId replaced = 0;
  Counter listed = Counter::never();
  Counter joined = Counter::never();
  Counter timed = Counter::never();
  std::array<int, 2> members_timers{};  ///< Since it was switched on: those with no time, and the rest.
  int false_rosters = 0;
  std::map<DeviceId, Nanos> door_air;

  [[nodiscard]] bool is_over() const { return timed != Counter::never(); }
};

/// A device, or the newcomer that will be one. At the gateway, the authority admits that as soon as it asks.
class Unit final : public Core {
 public:
  Unit(Identity identity, Counter now, CalendarTime calendar, Story& story)
      : identity_(std::move(identity)), calendar_(calendar), story_(story) {
    if (identity_.device != story.replaced) start(now);
  }

  void on_frame(ByteView frame, Counter arrived, Counter now, std::uint8_t channel) override {
    call([&](Device& device) { device.on_frame(frame, arrived, now, channel); });
    if (newcomer_) newcomer_->on_frame(frame, now);
    follow_newcomer(now);
  }
  void on_timer(Counter now) override {
    if (!device_ && !newcomer_) {
      newcomer_ = std::make_unique<join::Newcomer>(
          join::Newcomer::Setup{story_.key, story_.authority.public_key, identity_.roster->rules(),
                                identity_.boot, &cheap_scheme()},
          now);
    }
    call([&](Device& device) { tend(device, now); });
    if (newcomer_) newcomer_->on_timer(now);
    follow_newcomer(now);
  }
  void on_sent(std::uint32_t token, Counter sent, std::size_t bytes) override {
    call([&](Device& device) { device.on_sent(token, sent, bytes); });
  }
  void on_dropped(std::uint32_t token, Counter now) override {
    call([&](Device& device) { device.on_dropped(token, now); });
  }
  void on_disk(DiskResult&& result, Counter now) override {
    call([&](Device& device) { device.on_disk(std::move(result), now); });
  }
  void set_cable(bool up, Counter now) override {
    call([&](Device& device) { device.set_cable(up, now); });
  }
  void set_taps(const Taps& taps) override { device_->set_taps(taps); }
  void on_calendar(CalendarTime calendar, Counter /*now*/) override { calendar_ = calendar; }
  [[nodiscard]] Counter next_timer() const override {
    return device_ ? device_->next_timer() : newcomer_ ? newcomer_->next_timer() : kSwitchedOn;
  }
  DeviceOutput& output() override { return output_; }
  [[nodiscard]] Answer answer(Counter at) const override { return device_ ? device_->answer(at) : Answer{}; }

 private:
  void call(const std::function<void(Device&)>& act) {
    if (!device_) return;
    std::swap(output_, device_->output());
    act(*device_);
    std::swap(output_, device_->output());
  }

  void start(Counter now) {
    device_ = std::make_unique<Device>(identity_, now, calendar_);
    std::ranges::move(output_.frames, std::back_inserter(device_->output().frames));
    output_ = std::exchange(device_->output(), {});
  }

  void follow_newcomer(Counter now) {
    if (!newcomer_) return;
    auto [frames, listen] = std::exchange(newcomer_->output(), {});
    output_ = {.frames = std::move(frames), .listen = std::move(listen)};
    story_.false_rosters = newcomer_->progress().false_rosters;
    if (!newcomer_->roster()) return;
    identity_.roster = std::exchange(newcomer_, nullptr)->roster();
    identity_.key = story_.key;
    story_.joined = now;
    start(now);
  }

  void tend(Device& device, Counter now) {
    device.on_calendar(calendar_, now);
    device.on_timer(now);
    for (const OutgoingFrame& frame : device.output().frames) {
      if (knock_body(frame.bytes))
        story_.door_air[identity_.device] += identity_.roster->rules().ratings.floor(frame.bytes.size());
    }
    if (identity_.device == story_.replaced && device.answer(now).status == Status::synchronized)
      story_.timed = std::min(story_.timed, now);
    if (identity_.device != story_.replaced && now > kSwitchedOn)
      ++story_.members_timers.at(device.answer(now).status == Status::synchronized ? 1 : 0);
    for (const JoinRequest& request : device.take_join_requests()) {
      if (request.key != story_.key.public_key || story_.listed < now) continue;
      story_.listed = now;
      const RosterAuthority authority(story_.authority, kStart + now.ns);
      const NewKey fresh{story_.replaced, request.key};
      const RosterPtr next =
          authority.retire(*authority.rotate(*device.roster(), {&fresh, 1}), {&fresh.device, 1});
      EXPECT_FALSE(device.offer_roster(roster_bytes(*next, roster_bytes(*device.roster()).size()), now));
      break;
    }
  }

  Identity identity_;
  CalendarTime calendar_;
  Story& story_;
  DeviceOutput output_;
  std::unique_ptr<join::Newcomer> newcomer_;
  std::unique_ptr<Device> device_;
};

struct Trial {
  int seed = 1;
  int duration_s = 600;
  int length_m = 900;
  std::string radio = kHopping;
  double loss = 0.05;
  int lie = 0;  ///< The variant of `drain` that a neighbour plays.
  DeviceId more_enrolled = 0;
};

Story play(const Trial& trial) {
  const auto place = static_cast<DeviceNumber>(trial.length_m / 30 - 2);
  const std::string lie =
      fmt::format(R"(event = [{{at_s = 140, do = "lie", how = "drain", variant = {}, devices = [{}]}}])",
                  trial.lie, place - 3);
  const Scenario scenario = parse_scenario(
      fmt::format(R"(seed = {}
duration_s = {}
power = {{work_takes_time = true}}
gateways = {{where = ["portal"]}}
radio = {{{} bit_rate = 250_000, max_frame_bytes = 116, overhead_bytes = 17, timestamps = "mac", loss = {}}}
{})",
                  trial.seed, trial.duration_s, trial.radio, trial.loss, trial.lie != 0 ? lie : ""),
      fmt::format("tunnel,from,to,length_m\nmain,portal,,{}\n", trial.length_m));
  const Cast cast(scenario);
  Story story{.authority = cast.authority(cheap_scheme()), .replaced = cast.id_of(place)};
  std::vector<RosterEntry> more(trial.more_enrolled, {.vehicle = true});
  for (Random random(1); RosterEntry & entry : more)
    std::ranges::generate(entry.key, [&] { return static_cast<std::uint8_t>(random.next()); });
  const RosterPtr roster =
      RosterAuthority(story.authority, kSealed).enrol(*cast.roster(cheap_scheme()), more);
  const auto cores = [&](Identity identity, Counter now, CalendarTime calendar) {
    identity.roster = roster;
    return std::make_unique<Unit>(std::move(identity), now, calendar, story);
  };
  // Only the first seed runs on to be judged, which saves most of the time.
  struct Over : std::exception {};
  const auto end_early = [&](Nanos /*simulated*/, std::size_t /*threads*/) {
    if (story.is_over() && trial.seed > 1) throw Over();
  };
  try {
    const SimResult result = simulate(scenario, {.cores = cores, .liars = make_liar, .progress = end_early});
    const auto& [violations, summary, unchecked] = result.judgement;
    // The judge takes the newcomer for a member from the start, and so may find that it long had no time.
    const bool waited = summary.find(fmt::format("device {}: not synchronized", place)) != std::string::npos;
    EXPECT_EQ(violations, waited && story.joined > Counter{300 * kSecond} ? 1U : 0U) << summary;
  } catch (const Over&) {  // NOLINT(bugprone-empty-catch)
  }
  EXPECT_LT(100 * story.members_timers[0], story.members_timers[1]);
  const auto seconds = [](Counter at) { return at == Counter::never() ? -1 : (at - kSwitchedOn) / kSecond; };
  fmt::print("seed {}: listed after {} s, joined after {} s, synchronized after {} s\n", trial.seed,
             seconds(story.listed), seconds(story.joined), seconds(story.timed));
  return story;
}

int successes(int last_seed, Trial trial) {
  int count = 0;
  for (; trial.seed <= last_seed; ++trial.seed) count += play(trial).is_over() ? 1 : 0;
  return count;
}

TEST(Joining, SleepersOnManyChannelsLetANewUnitIn) { EXPECT_GE(successes(6, {}), 5); }

TEST(Joining, SleepersOnOneLossyChannelDo) { EXPECT_GE(successes(4, {.radio = "", .loss = 0.2}), 3); }

TEST(Joining, ARequestCrossesFortyHops) { EXPECT_GE(successes(3, {.seed = 2, .length_m = 4'800}), 1); }

TEST(Joining, ARosterOfTwentyThousandIsFetched) {
  EXPECT_NE(play({.duration_s = 1'800, .length_m = 300, .more_enrolled = 20'000}).joined, Counter::never());
}

TEST(Joining, AFalseSponsorIsPassedOver) {
  int recovered = 0;
  for (int seed = 1; seed <= 4; ++seed) {
    const Story story = play({.seed = seed, .duration_s = 800, .length_m = 450, .radio = "", .lie = 14});
    recovered += story.false_rosters > 0 && story.is_over() ? 1 : 0;
  }
  EXPECT_GE(recovered, 3);
}

TEST(Joining, AFloodOfKeysGetsLittleAirAndOnlyDelaysARealRequest) {
  constexpr int kDuration = 1'500;
  int joined = 0;
  for (int seed = 1; seed <= 4; ++seed) {
    const Story story = play({.seed = seed, .duration_s = kDuration, .length_m = 450, .lie = 13});
    joined += story.is_over() ? 1 : 0;
    const Nanos flooded = std::min(story.timed, Counter{kDuration * kSecond}) - kSwitchedOn;
    constexpr Nanos kForTheRoster = 500 * kMillisecond;
    for (const auto& [device, air] : story.door_air) EXPECT_LT(air, kForTheRoster + flooded / 400) << device;
  }
  EXPECT_GE(joined, 3);
}

}  // namespace
}  // namespace meshtime::lab
