// Surveys that feed each other across random meshes, with as many liars as the assumption allows.
#include <gtest/gtest.h>

#include <numeric>

#include "common/base/random.h"
#include "device/bounds/survey.h"

namespace meshtime {
namespace {

constexpr DeviceId kDevices = 60;
constexpr DeviceId kReach = 4;
constexpr Nanos kAt = 100 * kSecond;

/// Every counter reads true time, which the first few devices know.
struct Mesh {
  Mesh(std::uint64_t seed, std::int64_t links_in_ten) : random(seed), neighbours(kDevices), claims(kDevices) {
    for (DeviceId a = 0; a < kDevices; ++a) {
      for (DeviceId b = a + 1; b <= a + kReach && b < kDevices; ++b) {
        if (random.below(10) >= links_in_ten) continue;
        neighbours[a].push_back(b);
        neighbours[b].push_back(a);
      }
      claims[a] = {.device = a, .at = kAt};
      if (a < kReach) claims[a].truth = RulerClaim{{kAt, kAt}};
    }
  }

  void add_liars() {
    const auto has_liar = [&](DeviceId device) {
      return lies[device] ||
             std::ranges::any_of(neighbours[device], [&](DeviceId each) { return lies[each]; });
    };
    for (int tries = 0; tries < 200; ++tries) {
      const auto device = static_cast<DeviceId>(random.below(kDevices));
      if (!has_liar(device) && std::ranges::none_of(neighbours[device], has_liar)) lies[device] = true;
    }
  }

  /// Liars agree on a lie, back it with a tip from nobody, and name everybody as a neighbour.
  void survey(DeviceId device, bool with_tips) {
    if (lies[device]) {
      const Tip tip{.tighter_by = 1'000, .source = static_cast<std::uint8_t>(random.below(32))};
      claims[device].truth = RulerClaim{{kAt + 5'000, kAt + 6'000}, 0, {tip, tip}};
    }
    if (lies[device] || device < kReach) return;
    std::vector<DeviceId> everybody(kDevices);
    std::iota(everybody.begin(), everybody.end(), 0);
    std::vector<Source> sources;
    for (const DeviceId each : neighbours[device]) {
      sources.push_back({.claim = &claims[each],
                         .when = {kAt - random.below(3'000), kAt + random.below(3'000)},
                         .recent = with_tips,
                         .neighbours = lies[each] ? everybody : neighbours[each]});
    }
    Survey survey({.self = {device, 1}}, kSecond);
    survey.update(sources, {}, kAt, Counter{kAt});
    claims[device].truth = survey.claims(kAt)[0];
  }

  Random random;
  std::vector<std::vector<DeviceId>> neighbours;
  std::vector<Claim> claims;
  std::array<bool, kDevices> lies{};
};

TEST(SurveyMesh, LiarsInEveryNeighbourhoodNeverMakeASoundBoundWrong) {
  int checked = 0;
  for (std::uint64_t seed = 0; seed < 1'500; ++seed) {
    Mesh mesh(seed, 7 + static_cast<std::int64_t>(seed % 4));
    mesh.add_liars();
    for (DeviceId step = 0; step < 3 * kDevices; ++step) {
      const DeviceId device = step % kDevices;
      mesh.survey(device, true);
      const auto& claim = mesh.claims[device].truth;
      if (mesh.lies[device] || !claim) continue;
      ASSERT_TRUE(claim->bounds.contains(kAt)) << seed << " " << device;
      checked += claim->tips[0].tighter_by > 0 ? 1 : 0;
    }
  }
  EXPECT_GT(checked, 10'000);
}

TEST(SurveyMesh, TipsTakeATenthOffAFarDevicesWidth) {
  std::array<Nanos, 2> widths{};
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    for (const bool with_tips : {false, true}) {
      Mesh mesh(seed, 10);
      for (DeviceId device = 0; device < kDevices; ++device) mesh.survey(device, with_tips);
      widths[with_tips ? 1 : 0] += mesh.claims.back().truth.value_or(RulerClaim{}).bounds.width();
    }
  }
  EXPECT_GT(widths[1], widths[0] / 2);
  EXPECT_LT(widths[1], widths[0] * 9 / 10);
}

}  // namespace
}  // namespace meshtime
