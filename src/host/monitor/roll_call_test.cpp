#include "host/monitor/roll_call.h"

#include <gmock/gmock.h>

#include "common/base/random.h"
#include "device/roster/test_mine.h"
#include "host/monitor/silence.h"
#include "host/monitor/spot_checks.h"

namespace meshtime::monitor {
namespace {

/// A tunnel in which each device hears three on each side, with a gateway at each end.
class RollCallTest : public testing::Test {
 protected:
  static constexpr DeviceId kLast = 119;

  RollCallTest() {
    std::vector<RosterEntry> entries;
    for (DeviceId device = 0; device <= kLast; ++device) {
      keys.push_back(test_key(device));
      entries.push_back({.key = keys.back().public_key, .gateway = device % kLast == 0});
      HeardDevice& heard = report.devices.emplace_back(HeardDevice{device});
      for (DeviceId back = 1; back <= std::min(device, 3U); ++back) heard.neighbours.push_back(device - back);
    }
    roster = open_roster(build_roster(test_key(~0U), {}, entries));
  }

  [[nodiscard]] Bytes answers_to(const Errand& errand) const {
    Writer out;
    std::vector<std::pair<DeviceId, std::size_t>> way;  // Each with where its branch ends.
    for (std::size_t place = 0; place < errand.tree.size(); ++place) {
      const auto [device, asked, below] = errand.tree[place];
      std::erase_if(way, [&](const auto& each) { return each.second < place; });
      const bool hears = !dead.contains(device) && (way.empty() || way.back().first + 3 - device <= 6);
      if (hears && asked) {
        const SharedKey agreed = ed25519().agree(keys[device], errand.asker).value_or(SharedKey{});
        out.sized(seal_checkup({device}, errand.nonce, agreed, ed25519()));
      }
      way.emplace_back(device, place + below);
      if (!hears || liars.contains(device)) place += below;
    }
    return out.take();
  }

  /// Returns those with a fresh answer at the end.
  std::set<DeviceId> call(const std::set<DeviceId>& devices, const std::vector<Panel>& panels = {}) {
    std::uint64_t nonce = 0;
    now = 0;
    RollCall call(
        report, *roster, 0, std::vector(devices.begin(), devices.end()), false, [&] { return ++nonce; }, now,
        panels);
    for (; !call.finished() && now < 60 * kSecond; now += 100 * kMillisecond) {
      Gathered gathered{.hop_time = hop_time};
      for (const Errand& errand : call.run(now)) {
        roots.insert(errand.tree[0].device);
        const Bytes answers = answers_to(errand);
        if (!answers.empty())
          gathered.answers.push_back({errand.nonce, now < rationed_until ? Bytes() : answers});
      }
      call.take(gathered, now);
    }
    EXPECT_TRUE(call.finished());
    roll = call.roll();
    std::set<DeviceId> fresh;
    for (const auto& [device, response] : roll) {
      if (response.answer && now - response.asked_at <= kAnswerLasts) fresh.insert(device);
    }
    return fresh;
  }

  std::vector<KeyPair> keys;
  RosterPtr roster;
  MineReport report{.gateways_in_touch = {kLast}};
  std::set<DeviceId> dead;
  std::set<DeviceId> liars;  ///< They pass nothing on.
  Nanos hop_time = kMillisecond;
  Nanos rationed_until = 0;
  Nanos now = 0;
  std::set<DeviceId> roots;
  Roll roll;
};

TEST_F(RollCallTest, TheNearestGatewayAsks) {
  EXPECT_THAT(call({100}), testing::ElementsAre(100));
  EXPECT_THAT(roots, testing::ElementsAre(kLast));
  EXPECT_LT(now, kSecond / 2);
}

TEST_F(RollCallTest, TheLivingAnswerPastThreeLiarsThatOfferShortCuts) {
  const MineReport honest = report;
  int whole = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    const auto draw = [&](DeviceId first, DeviceId count) {
      return first + static_cast<DeviceId>(random.below(count));
    };
    report = honest;
    liars = {draw(1, 25), draw(35, 25), draw(90, 25)};
    for (const DeviceId liar : liars) report.devices[liar].neighbours.push_back(draw(0, kLast));
    report.devices[*std::next(liars.begin())].health.via = 0;
    std::set<DeviceId> zone;
    for (const DeviceId first = draw(1, 100); zone.size() < 8;) zone.insert(draw(first, 16));
    dead = {*zone.begin()};
    const std::set<DeviceId> fresh = call(zone);
    EXPECT_FALSE(fresh.contains(*zone.begin())) << seed;
    whole += fresh.size() + 1 == zone.size() ? 1 : 0;
  }
  RecordProperty("whole", whole);
  EXPECT_GE(whole, 90);
}

TEST_F(RollCallTest, AnotherGatewayAsksWhenTheNearestHasJustDied) {
  dead = {kLast};
  EXPECT_THAT(call({90}), testing::ElementsAre(90));
}

TEST_F(RollCallTest, AnswersThatGrowOldWhileOneIsSoughtAreAskedForAgain) {
  hop_time = 40 * kMillisecond;
  dead = {50};
  EXPECT_THAT(call({49, 50}), testing::ElementsAre(49));
  EXPECT_GT(now, kAnswerLasts);
}

TEST_F(RollCallTest, ADeadWitnessThatItsPanelCanSpareLetsNoAnswerGrowOld) {
  hop_time = 40 * kMillisecond;
  dead = {50};
  EXPECT_THAT(call({49}, {{{47, 48, 50}, 2}}), testing::ElementsAre(47, 48, 49));
  EXPECT_LT(now, kAnswerLasts / 2);
}

TEST_F(RollCallTest, ItWaitsForARationAndDoesNotBlameTheDevice) {
  rationed_until = 15 * kSecond;
  EXPECT_THAT(call({5}), testing::ElementsAre(5));
  rationed_until = 100 * kSecond;
  EXPECT_THAT(call({5}), testing::IsEmpty());
  EXPECT_EQ(roll.at(5).lack, Response::Lack::rationed);
}

// Devices from 60 on report to the far gateway, and the three before them have lost 60 and 61.
TEST_F(RollCallTest, OnlyItsOwnAnswerTellsADeviceBeyondAFallFromADeadOneThatAGatewaySpeaksFor) {
  report.gateways_in_touch = {kLast};
  for (HeardDevice& heard : report.devices) heard.gateway = heard.device < 60 ? 0 : kLast;
  for (const DeviceId device : {57U, 58U, 59U}) report.devices[device].health.lost = {60, 61};
  std::uint64_t nonce = 0;
  SpotChecks checks([&] { return ++nonce; });
  int errands_sent = 0;
  const auto ask = [&](std::span<const Errand> errands) {
    Gathered gathered{.hop_time = hop_time};
    for (const Errand& errand : errands) {
      ++errands_sent;
      if (const Bytes answers = answers_to(errand); !answers.empty())
        gathered.answers.push_back({errand.nonce, now < rationed_until ? Bytes() : answers});
    }
    return gathered;
  };
  const auto ever_disputed_in = [&](Nanos span) {
    std::set<DeviceId> disputed;
    for (const Nanos end = now + span; now < end; now += 250 * kMillisecond) {
      if (checks.should_look(now)) checks.look(report, roster, 0, now);
      checks.run(ask, now);
      MineReport told = report;
      checks.set_aside_hearsay(told);
      disputed.merge(disputed_reports(told, *roster, 0));
    }
    return disputed;
  };
  now = 0;
  rationed_until = RollCall::kPatience + 5 * kSecond;
  EXPECT_THAT(ever_disputed_in(60 * kSecond), testing::IsEmpty());
  errands_sent = 0;
  EXPECT_THAT(ever_disputed_in(5 * SpotChecks::kAnswerSettlesFor), testing::IsEmpty());
  EXPECT_LE(errands_sent, 10);
  dead = {61};
  EXPECT_THAT(ever_disputed_in(SpotChecks::kAnswerSettlesFor + 60 * kSecond), testing::ElementsAre(61));
  dead.clear();
  ever_disputed_in(SpotChecks::kAnswerSettlesFor + 20 * kSecond);
  EXPECT_THAT(ever_disputed_in(60 * kSecond), testing::IsEmpty());
}

/// The parameter is how long ago the dead are said to have started.
class DeadStretch : public RollCallTest, public testing::WithParamInterface<Nanos> {};

TEST_P(DeadStretch, AGatewayThatSpeaksForOneDeadDeviceIsNotBelievedOfThoseBehindIt) {
  report.gateways_in_touch = {kLast};
  for (HeardDevice& heard : report.devices) heard.gateway = heard.device < 60 ? 0 : kLast;
  for (const DeviceId device : {58U, 59U}) report.devices[device].health.lost = {60};
  dead = {60, 61, 62, 63};
  for (HeardDevice& heard : report.devices) {
    std::erase_if(heard.neighbours, [&](DeviceId one) { return one > 60 && dead.contains(one); });
    if (dead.contains(heard.device)) heard.running_for = GetParam();
  }
  std::uint64_t nonce = 0;
  SpotChecks checks([&] { return ++nonce; });
  const auto ask = [&](std::span<const Errand> errands) {
    Gathered gathered{.hop_time = hop_time};
    for (const Errand& errand : errands) {
      if (const Bytes answers = answers_to(errand); !answers.empty())
        gathered.answers.push_back({errand.nonce, answers});
    }
    return gathered;
  };
  for (now = 0; now < 180 * kSecond; now += 250 * kMillisecond) {
    if (checks.should_look(now)) checks.look(report, roster, 0, now);
    checks.run(ask, now);
  }
  checks.set_aside_hearsay(report);
  EXPECT_THAT(disputed_reports(report, *roster, 0), testing::ElementsAre(60, 61, 62, 63));
}

INSTANTIATE_TEST_SUITE_P(Starts, DeadStretch, testing::Values(INT64_MAX, kSecond));

}  // namespace
}  // namespace meshtime::monitor
