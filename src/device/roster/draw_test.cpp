#include "device/roster/draw.h"

#include <gmock/gmock.h>

#include <cmath>

#include "common/base/random.h"
#include "device/roster/rules.h"
#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

using Survey = std::map<DeviceId, std::set<DeviceId>>;

/// The device at that place in a tunnel, whose numbers say nothing of their places.
DeviceId device_at(DeviceId place, DeviceId devices) { return place * 101 % devices; }

Survey tunnel_of(DeviceId devices) {
  Survey links;
  for (DeviceId place = 0; place < devices; ++place) {
    for (DeviceId other = place + 1; other < std::min(place + 5, devices); ++other) {
      links[device_at(place, devices)].insert(device_at(other, devices));
      links[device_at(other, devices)].insert(device_at(place, devices));
    }
  }
  return links;
}

std::vector<Lot> lots_of(const Survey& survey) {
  std::vector<Lot> lots;
  for (const auto& [device, links] : survey) lots.push_back({true, {}, {links.begin(), links.end()}});
  return lots;
}

std::vector<DeviceId> draw(const std::vector<Lot>& lots, int salt) {
  return draw_evenly(lots, bytes_of(std::to_string(salt)), ed25519());
}

// At random, one roster in eight has no quorum there.
TEST(Draw, ThreeQuartersOfASurveyedTunnelHaveAQuorum) {
  constexpr DeviceId kDevices = 400;
  const TestMine mine(kDevices);
  for (Nanos date = 0; date < 40; ++date) {
    const RosterPtr roster =
        RosterAuthority(mine.authority, {date}).survey(*mine.roster, tunnel_of(kDevices));
    const std::vector<DeviceId> voters = draw_voters(*roster, all_devices(*roster));
    for (const DeviceId first : {0U, kDevices / 4}) {
      std::size_t seated = 0;
      for (DeviceId place = first; place < first + kDevices * 3 / 4; ++place)
        seated += static_cast<std::size_t>(std::ranges::count(voters, device_at(place, kDevices)));
      EXPECT_GE(seated, roster->quorum()) << date;
    }
  }
}

TEST(Draw, WithNoSurveyEachZoneHasItsShare) {
  std::vector<Lot> lots(310);
  for (std::size_t device = 0; device < lots.size(); ++device)
    lots[device] = {true, {"level-" + std::to_string(device % 5)}};
  for (int salt = 0; salt < 40; ++salt) {
    std::array<int, 5> seats{};
    for (const DeviceId voter : draw(lots, salt)) ++seats.at(voter % 5);
    EXPECT_THAT(seats, testing::Each(testing::AllOf(testing::Ge(5), testing::Le(7))));
  }
}

// However liars are placed, they are no likelier to take too many seats than if each seat were drawn apart.
TEST(Draw, GivesEveryDeviceTheSameChanceAndLiarsNoBetterOdds) {
  constexpr DeviceId kDevices = 100;
  constexpr int kDraws = 4'000;
  std::vector<Lot> lots = lots_of(tunnel_of(kDevices));
  lots[7].eligible = false;
  lots.resize(kDevices + 21, {.eligible = true});
  std::vector<int> seated(lots.size());
  std::array<int, 3> too_many{};
  for (int salt = 0; salt < kDraws; ++salt) {
    const std::vector<DeviceId> voters = draw(lots, salt);
    const std::set<DeviceId> distinct(voters.begin(), voters.end());
    ASSERT_EQ(distinct.size(), kMaxVoters);
    for (const DeviceId voter : voters) ++seated[voter];
    // A fifth of the mine lies: at even steps along the tunnel, in pairs, or all together.
    std::array<int, 3> liars{};
    for (DeviceId liar = 0; liar < 24; ++liar) {
      const std::array places{liar * 4, liar / 2 * 8 + liar % 2, liar + 50};
      for (std::size_t way = 0; way < liars.size(); ++way)
        liars.at(way) += distinct.contains(device_at(places.at(way), kDevices)) ? 1 : 0;
    }
    for (std::size_t way = 0; way < liars.size(); ++way) too_many.at(way) += liars.at(way) > 9 ? 1 : 0;
  }
  const double chance = 31.0 / 120;
  for (std::size_t device = 0; device < lots.size(); ++device) {
    EXPECT_NEAR(seated[device], lots[device].eligible ? kDraws * chance : 0,
                lots[device].eligible ? 4.5 * std::sqrt(kDraws * chance * (1 - chance)) : 0);
  }
  // The binomial's tail is 7.5%.
  EXPECT_THAT(too_many, testing::Each(testing::Lt(kDraws * 0.075)));
}

TEST(Draw, IsMadeAfreshOnlyByASurvey) {
  constexpr DeviceId kDevices = 400;
  const TestMine mine(kDevices);
  const auto kept = [](const RosterPtr& before, const RosterPtr& after) {
    const std::vector<DeviceId> old = nominees(*before);
    return std::ranges::count_if(nominees(*after),
                                 [&](DeviceId each) { return std::ranges::count(old, each) > 0; });
  };
  const RosterAuthority authority(mine.authority, {1});
  const RosterPtr surveyed = authority.survey(*mine.roster, tunnel_of(kDevices));
  EXPECT_LT(kept(surveyed, RosterAuthority(mine.authority, {2}).survey(*mine.roster, tunnel_of(kDevices))),
            12);
  EXPECT_EQ(kept(surveyed, authority.rename(*surveyed, {{3, "gas-3"}})), 31);
  EXPECT_GE(kept(surveyed, authority.enrol(*surveyed, {{{test_key(kDevices).public_key}}})), 26);
  EXPECT_GE(kept(surveyed, authority.revoke(*surveyed, {{nominees(*surveyed).front()}})), 26);
}

}  // namespace
}  // namespace meshtime
