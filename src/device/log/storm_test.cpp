// What a device says of its stamps is held against the real disks, and against every fall.
#include <gtest/gtest.h>

#include "device/log/test_mesh.h"

namespace meshtime {
namespace {

constexpr DeviceId kFall = 20;

enum class Shape : std::uint8_t { tunnel, loop, fork };
/// A stale one was made before the loop was closed, or before the last third of the devices were there.
enum class Survey : std::uint8_t { none, stale, late, first };

/// A mine with no gateway, or one that may claim what it does not keep.
class Storm : public testing::TestWithParam<std::uint64_t> {
 protected:
  /// Along the tunnels. A fork's last third branches off at the middle of the rest.
  [[nodiscard]] DeviceId distance(DeviceId one, DeviceId other, Shape as) const {
    const auto [low, high] = std::minmax(one, other);
    if (as == Shape::loop) return std::min(high - low, length - (high - low));
    if (as == Shape::tunnel || high < trunk || low >= trunk) return high - low;
    return high - trunk + 1 + std::max(low, trunk / 2) - std::min(low, trunk / 2);
  }

  void link(Shape as, DeviceId devices) {
    mesh.is_parted = [this, as, devices](DeviceId one, DeviceId other) {
      return distance(one, other, as) > reach || std::max(one, other) >= devices;
    };
  }

  void lay_out() {
    mesh.range = kMaxDevices;
    const bool stale = survey == Survey::stale;
    link(stale && shape == Shape::loop ? Shape::tunnel : shape, stale && GetParam() % 5 < 2 ? trunk : length);
    if (stale || survey == Survey::first) mesh.survey();
    link(shape, length);
    if (GetParam() % 7 == 0) mesh.nodes[0].discards = true;
    mesh.run(75 * kSecond);
  }

  [[nodiscard]] std::vector<DeviceId> holders_of(const StampResult& stamp) const {
    std::vector<DeviceId> holders = mesh.holders_of(stamp);
    std::erase_if(holders, [&](DeviceId one) { return mesh.nodes[one].unreadable || !mesh.nodes[one].log; });
    return holders;
  }

  /// A fall is any run of adjacent devices, so it must reach from each holder to each other.
  [[nodiscard]] bool outlasts_any_fall(const StampResult& stamp) const {
    const std::vector<DeviceId> holders = holders_of(stamp);
    for (DeviceId first = 0; shape == Shape::loop && first < length; ++first) {
      if (std::ranges::all_of(holders, [&](DeviceId one) { return (one + length - first) % length < kFall; }))
        return false;
    }
    return shape == Shape::loop || std::ranges::any_of(holders, [&](DeviceId one) {
             return std::ranges::any_of(holders,
                                        [&](DeviceId other) { return distance(one, other, shape) >= kFall; });
           });
  }

  /// Empties or kills the disk of one of a stamp's holders, or restarts its issuer.
  void strike(const StampResult& stamp) {
    const std::vector<DeviceId> holders = holders_of(stamp);
    const DeviceId victim =
        mesh.random.below(2) == 0
            ? std::ranges::max(holders, {}, [&](DeviceId one) { return distance(one, issuer, shape); })
            : holders.at(mesh.random.next() % holders.size());
    for (LogMesh::Node& node : mesh.nodes) node.unreadable = false;
    if (victim == issuer) return mesh.start(issuer);
    if (mesh.random.below(2) == 0) return mesh.wipe(victim);
    mesh.nodes[victim].unreadable = true;
    mesh.get(victim, stamp.id);
  }

  void judge_answers() {
    for (const StampResult& stamp : issued) {
      const StampResult got = mesh.get(issuer, stamp.id);
      EXPECT_LE(got.copies, std::ssize(holders_of(stamp))) << stamp.id;
      EXPECT_TRUE(got.clear != true || outlasts_any_fall(stamp)) << stamp.id;
      ++judged;
      called_clear += got.clear == true ? 1 : 0;
    }
  }

  void judge_report() {
    const auto exposed =
        std::ranges::count_if(issued, [&](const auto& one) { return !outlasts_any_fall(one); });
    EXPECT_GE(mesh.report(issuer).exposed, static_cast<std::uint64_t>(exposed));
    ++judged;
  }

  const Shape shape = static_cast<Shape>(GetParam() % 3);
  const Survey survey = static_cast<Survey>(GetParam() % 4);
  const DeviceId length = 30 + 9 * static_cast<DeviceId>(GetParam() % 5);
  const DeviceId trunk = length * 2 / 3;
  const DeviceId reach = 2 + static_cast<DeviceId>(GetParam() / 12 % 2);
  LogMesh mesh{length, GetParam(), GetParam() % 7 < 2 ? std::set<DeviceId>{0} : std::set<DeviceId>(), 0};
  const DeviceId issuer = static_cast<DeviceId>(1 + mesh.random.next() % (length - 1));
  std::vector<StampResult> issued;
  int judged = 0;
  int called_clear = 0;
};

TEST_P(Storm, CopiesClearAndExposureAreTrueOfTheDisks) {
  constexpr int kSteps = 5;
  lay_out();
  for (int step = 0; step < kSteps; ++step) {
    SCOPED_TRACE(step);
    issued.push_back(mesh.await(mesh.stamp(issuer)));
    ASSERT_EQ(issued.back().error, "");
    mesh.run(kClearWithin);
    judge_report();
    judge_answers();
    if (step == 2 && survey == Survey::late) mesh.survey();
    strike(issued.at(mesh.random.next() % issued.size()));
    // A client's question finds a loss at once, and would tell the report of it.
    if (step % 2 == 0) {
      mesh.run(15 * kSecond);
      judge_answers();
    }
    mesh.run(kClearWithin);
    judge_report();
  }
  EXPECT_EQ(judged, 34);
  // Saying nothing would pass all that.
  if (shape == Shape::tunnel) {
    const bool is_surveyed = survey >= Survey::late || (survey == Survey::stale && GetParam() % 5 >= 2);
    EXPECT_TRUE(called_clear > 0 || !is_surveyed);
    for (LogMesh::Node& node : mesh.nodes) node.unreadable = false;
    mesh.run(5 * kClearWithin);
    EXPECT_EQ(mesh.report(issuer).exposed, 0U);
    for (const StampResult& stamp : issued) EXPECT_TRUE(outlasts_any_fall(stamp)) << stamp.id;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Storm, testing::Range<std::uint64_t>(0, 60));

/// A tunnel of 28 makes a hairpin, and a stamp at its end is clear. Then a cross-cut is holed through, from
/// device 5 to the one given. The flag is whether the tunnel was surveyed.
class Crosscut : public testing::TestWithParam<std::tuple<bool, DeviceId>> {
 protected:
  void SetUp() override {
    mesh.range = kMaxDevices;
    mesh.is_parted = [this](DeviceId one, DeviceId other) {
      const auto [low, high] = std::minmax(one, other);
      return high - low > 3 && !(is_open && low == 5 && high == far_end);
    };
    if (std::get<bool>(GetParam())) mesh.survey();
    mesh.run(75 * kSecond);
    stamp = mesh.await(mesh.stamp(0));
    mesh.run(2 * kClearWithin);
    ASSERT_TRUE(is_called_clear());
    ASSERT_LE(5 + 1 + mesh.holders_of(stamp).back() + 1 - far_end, kFall);
  }

  /// With no survey, only the report ever calls it so.
  bool is_called_clear() {
    return mesh.get(0, stamp.id).clear == true ||
           (!std::get<bool>(GetParam()) && mesh.report(0).exposed == 0);
  }

  void tell_of_an_opening(DeviceId device, std::uint8_t hops_left) {
    mesh.nodes[device].log->on_message(1, MessageKind::uplink,
                                       Bytes{static_cast<std::uint8_t>(net::Notice::opening), hops_left},
                                       mesh.nodes[device].now());
  }

  void expect_exposed_for(Nanos span) {
    for (const Nanos end = mesh.now + span; mesh.now < end; mesh.run(kSecond / 2)) {
      ASSERT_FALSE(is_called_clear());
      ASSERT_EQ(mesh.report(0).exposed, 1U);
    }
  }

  const DeviceId far_end = std::get<DeviceId>(GetParam());
  LogMesh mesh{28, far_end, {}, 0};
  bool is_open = false;
  StampResult stamp;
};

TEST_P(Crosscut, ExposesTheStampAndARestartDoesNotForgetThat) {
  is_open = true;
  mesh.run(20 * kSecond);
  expect_exposed_for(kClearWithin);
  mesh.start(0);
  mesh.run(kSecond / 2);
  expect_exposed_for(30 * kSecond);
}

TEST_P(Crosscut, IsNotMissedByAnIssuerThatWasFrozenAsItOpened) {
  auto frozen = std::move(mesh.nodes[0].log);
  is_open = true;
  mesh.run(18 * kSecond);
  mesh.nodes[0].log = std::move(frozen);
  expect_exposed_for(kClearWithin);
}

TEST_P(Crosscut, IsToldThoughItsEndsHaveJustBeenPaused) {
  std::unique_ptr<Log> near = std::move(mesh.nodes[5].log);
  std::unique_ptr<Log> far = std::move(mesh.nodes[far_end].log);
  mesh.run(3 * kSecond);
  mesh.nodes[5].log = std::move(near);
  mesh.nodes[far_end].log = std::move(far);
  is_open = true;
  mesh.run(20 * kSecond);
  expect_exposed_for(30 * kSecond);
}

TEST_P(Crosscut, IsToldThoughItsNewsHasFirstComeTheLongWayRound) {
  for (const DeviceId device : {5U, far_end}) tell_of_an_opening(device, 0);
  is_open = true;
  mesh.run(20 * kSecond);
  expect_exposed_for(30 * kSecond);
}

TEST_P(Crosscut, IsLearntByAnIssuerThatMissedItsNews) {
  mesh.run(5 * kClearWithin);
  is_open = mesh.nodes[0].deaf = true;
  mesh.run(3 * kSecond);
  mesh.nodes[0].deaf = false;
  mesh.run(kClearWithin);
  EXPECT_FALSE(is_called_clear()) << "the old proof stands";
}

TEST_P(Crosscut, IsNotHiddenByAnOpeningThatAStrangerHasJustMadeUp) {
  for (const DeviceId device : {0U, 5U, far_end}) tell_of_an_opening(device, 10);
  mesh.run(40 * kSecond);
  ASSERT_TRUE(is_called_clear());
  is_open = true;
  mesh.run(25 * kSecond);
  expect_exposed_for(kClearWithin);
}

TEST_P(Crosscut, IsRememberedThoughOneEndDiesAndTheOtherLosesItsDisk) {
  is_open = true;
  mesh.run(kClearWithin);
  mesh.stop(far_end);
  mesh.wipe(5);
  mesh.run(2 * kClearWithin);
  mesh.start(0);
  mesh.run(kSecond);
  for (int second = 0; second < 180; second += 5, mesh.run(5 * kSecond)) {
    ASSERT_NE(mesh.get(0, stamp.id).clear, true) << second;
    ASSERT_TRUE(mesh.report(0).exposed == 1 || !std::get<bool>(GetParam())) << second;
  }
}

INSTANTIATE_TEST_SUITE_P(Lengths, Crosscut,
                         testing::Combine(testing::Bool(), testing::Values(12U, 14U, 20U)));

}  // namespace
}  // namespace meshtime
