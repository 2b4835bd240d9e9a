// Random meshes whose liars, as many as the assumption allows, agree to move the ruler.
#include "inquiry/pairs/link_survey.h"

#include <gtest/gtest.h>

#include "common/base/random.h"

namespace meshtime::inquiry {
namespace {

constexpr DeviceId kDevices = 50;
constexpr DeviceId kReach = 4;

/// Every trail is of the same instant.
struct LoggedMesh {
  explicit LoggedMesh(std::uint64_t seed) : random(seed) {
    for (DeviceId device = 0; device < kDevices; ++device)
      trails.push_back({.member = {device, 1}, .counter = random.below(1000 * kSecond)});
    for (DeviceId one = 0; one < kDevices; ++one) {
      for (DeviceId other = one + 1; other <= one + kReach && other < kDevices; ++other) {
        if (random.below(10) > 7 + static_cast<std::int64_t>(seed % 3)) continue;
        log_link(one, other, {-slack(), slack()});
        log_link(other, one, {-slack(), slack()});
      }
    }
  }

  Nanos slack() { return random.below(3) == 0 ? 0 : random.below(3000); }
  void log_link(DeviceId by, DeviceId to, Interval<Nanos> off) {
    trails[by].links.push_back({to, 1, {trails[to].counter + off.earliest, trails[to].counter + off.latest}});
  }

  void choose_liars() {
    const auto has_liar = [&](DeviceId device) {
      return lies[device] || std::ranges::any_of(trails[device].links,
                                                 [&](const DenseLink& each) { return lies[each.device]; });
    };
    for (int tries = 0; tries < 200; ++tries) {
      const auto device = static_cast<DeviceId>(random.below(kDevices));
      if (!has_liar(device) && std::ranges::none_of(trails[device].links, has_liar, &DenseLink::device))
        lies[device] = true;
    }
  }

  /// Each shows a shifted counter to those beyond it, and makes up links to devices that it cannot hear.
  void lie(Nanos by) {
    for (DeviceId device = 0; device < kDevices; ++device) {
      for (DenseLink& link : trails[device].links) {
        const Nanos shift = !lies[std::min(device, link.device)] ? 0 : lies[device] ? -by : by;
        link.theirs = {link.theirs.earliest + shift, link.theirs.latest + shift};
      }
      for (DeviceId other = 0; lies[device] && other < kDevices; ++other) {
        if (other != device && !trails[device].link_to(StartTag{other, 1}) && random.below(4) == 0)
          log_link(device, other, other > device ? Interval<Nanos>{-by, -by} : Interval<Nanos>{by, by});
      }
    }
  }

  /// Their counters were sound. Afterwards each rewrites its own trail: it shifts its accounts, or narrows
  /// them to one end of the other's, and makes up more.
  void forge(Nanos by) {
    for (DeviceId device = 0; device < kDevices; ++device) {
      if (!std::exchange(lies[device], false)) continue;
      for (const DenseLink& link : std::exchange(trails[device].links, {}))
        log_link(device, link.device, {by, by});
      for (DeviceId other = 0; other < kDevices; ++other) {
        if (other > device + kReach && random.below(4) == 0) log_link(device, other, {by, by});
      }
    }
  }

  /// How many ties were found, and how many of them miss.
  std::pair<int, int> survey(int tolerated_faults, bool buries_ruler = false) {
    std::pair<int, int> counts;
    for (int pair = 0; pair < 40; ++pair) {
      const auto ruler = static_cast<DeviceId>(random.below(kDevices));
      const auto target = static_cast<DeviceId>(random.below(kDevices));
      if (ruler == target || lies[ruler] || lies[target]) continue;
      LinkSurvey survey({.tolerated_faults = tolerated_faults}, [&](StartTag start) {
        return buries_ruler && start.first == ruler ? nullptr : &trails[start.first];
      });
      if (const auto found = survey.tie({{ruler, 1}}, {{target, 1}}))
        counts = {counts.first + 1, counts.second + (found->tie.y.contains(trails[ruler].counter) ? 0 : 1)};
    }
    return counts;
  }

  Random random;
  std::vector<LoggedLinks> trails;
  std::array<bool, kDevices> lies{};
};

TEST(LinkSurvey, LiarsInEveryNeighbourhoodMoveNoTie) {
  int found = 0;
  int missed_if_trusted = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    LoggedMesh mesh(seed);
    mesh.choose_liars();
    mesh.lie((seed % 2 == 0 ? 1 : -1) * (Nanos{500} << seed / 2 % 12));
    const auto [ties, missed] = mesh.survey(1);
    ASSERT_EQ(missed, 0) << seed;
    found += ties;
    missed_if_trusted += mesh.survey(0).second;
    // Only a ruler with no trail cannot deny a made-up link.
    ASSERT_EQ(mesh.survey(1, true).second, 0) << seed;
    missed_if_trusted += mesh.survey(0, true).second;
  }
  EXPECT_GT(found, 20'000);
  EXPECT_GT(missed_if_trusted, 100) << "the lies were harmless";
}

TEST(LinkSurvey, AnIssuerThatRewritesItsTrailMovesNoTie) {
  int found = 0;
  int missed_if_trusted = 0;
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    LoggedMesh mesh(seed);
    mesh.choose_liars();
    mesh.forge((seed % 2 == 0 ? 1 : -1) * (Nanos{500} << seed / 2 % 12));
    const auto [ties, missed] = mesh.survey(1);
    ASSERT_EQ(missed, 0) << seed;
    found += ties;
    missed_if_trusted += mesh.survey(0).second;
  }
  EXPECT_GT(found, 10'000);
  EXPECT_GT(missed_if_trusted, 100) << "the forgeries were harmless";
}

TEST(LinkSurvey, ARulerWithNoTrailIsFoundThroughItsNeighbours) {
  LoggedMesh mesh(2);
  LinkSurvey survey({},
                    [&](StartTag start) { return start.first == 10 ? nullptr : &mesh.trails[start.first]; });
  const auto found = survey.tie({{10, 1}}, {{30, 1}}).value_or(LinkSurvey::Found{});
  EXPECT_EQ(found.hops, 5U);
  EXPECT_TRUE(found.tie.y.contains(mesh.trails[10].counter));
  EXPECT_FALSE(survey.tie({{10, 2}}, {{30, 1}})) << "another start of it";
}

}  // namespace
}  // namespace meshtime::inquiry
