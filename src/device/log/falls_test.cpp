// In mines of drawn shapes, every stamp is beyond a fall within a minute, with its witnesses, and its issuer
// never says so sooner than it is true.
#include <gtest/gtest.h>

#include "device/log/test_mesh.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

constexpr int kFall = 20;

enum class Surface : std::uint8_t { none, one_gateway, one_that_lies, two_gateways, two_that_go_dark };
constexpr std::uint64_t kSurfaces = 5;

enum class Shape : std::uint8_t { short_drive, headings, pillars };

/// Tunnels, as they are dug from device 0.
class Workings {
 public:
  /// Returns the last device.
  std::size_t dig(std::size_t from, std::size_t steps) {
    for (; steps > 0; --steps) from = tunnels_.emplace_back(from, devices_++).second;
    return from;
  }
  void join(std::size_t one, std::size_t other) { tunnels_.emplace_back(one, other); }

  /// The devices between each two, along the tunnels.
  [[nodiscard]] std::vector<std::vector<int>> distances() const {
    std::vector distances(devices_, std::vector(devices_, 1000));
    for (std::size_t one = 0; one < devices_; ++one) distances[one][one] = 0;
    for (const auto& [one, other] : tunnels_) distances[one][other] = distances[other][one] = 1;
    for (std::size_t by = 0; by < devices_; ++by) {
      for (std::vector<int>& from : distances) {
        for (std::size_t to = 0; to < devices_; ++to)
          from[to] = std::min(from[to], from[by] + distances[by][to]);
      }
    }
    return distances;
  }

 private:
  std::vector<std::pair<std::size_t, std::size_t>> tunnels_;
  std::size_t devices_ = 1;
};

std::size_t draw(Random& random, std::size_t least, std::size_t most) {
  return least + static_cast<std::size_t>(random.below(static_cast<int>(most - least + 1)));
}

/// Device 0 is at the mouth of a drive.
std::vector<std::vector<int>> draw_distances(Shape shape, Random random) {
  const std::size_t length = shape == Shape::short_drive ? draw(random, 32, 40) : draw(random, 60, 66);
  Workings mine;
  mine.dig(0, length);
  for (std::size_t along = draw(random, 3, 12); shape != Shape::short_drive && along + 6 < length;
       along += draw(random, 7, 16)) {
    const std::size_t end = mine.dig(along, shape == Shape::pillars ? 9 : draw(random, 1, 10));
    if (shape == Shape::pillars) mine.join(end, along + draw(random, 3, 6));
  }
  return mine.distances();
}

class DrawnMine {
 public:
  explicit DrawnMine(std::uint64_t seed, bool surveyed = true)
      : surface(static_cast<Surface>(seed % kSurfaces)),
        distances(draw_distances(static_cast<Shape>(seed % 3), Random(seed))),
        mesh(static_cast<DeviceId>(distances.size()), seed, gateways(), 0) {
    const int reach = 2 + static_cast<int>(seed % 4);
    mesh.is_parted = [this, reach](DeviceId a, DeviceId b) { return distances[a][b] > reach; };
    mesh.range = kMaxDevices;
    if (surveyed && static_cast<Shape>(seed % 3) != Shape::short_drive) mesh.survey();
    mesh.loss = 0.2 * mesh.random.unit();
    mesh.nodes[0].discards = surface == Surface::one_that_lies;
    const bool batteries = mesh.random.below(2) == 0;
    for (LogMesh::Node& node : mesh.nodes) {
      node.on_battery = batteries && !gateways().contains(node.device);
      mesh.start(node.device);
    }
    mesh.run(60 * kSecond);
  }

  /// Whether every fall leaves the record and both of its receipts.
  [[nodiscard]] bool is_clear(const StampResult& stamp) const {
    const StampId id = parse_stamp_id(stamp.id).value();
    const auto is_witnessed_on = [&](const TestDisk& disk) {
      std::set<DeviceId> signers;
      walk_log(disk.view(), {id.log, id.seq, id.seq + 1},
               {.on_receipt = [&](const Receipt& receipt) { signers.insert(receipt.holder); }});
      return signers.size() >= kWantedReceipts;
    };
    if (std::ranges::any_of(gateways(),
                            [&](DeviceId one) { return is_witnessed_on(mesh.nodes[one].archive); }))
      return true;
    const std::vector<DeviceId> holders = mesh.holders_of(stamp);
    return std::ranges::any_of(holders, [&](DeviceId one) {
      return one != id.log.device && is_witnessed_on(mesh.nodes[one].disk) &&
             std::ranges::any_of(holders, [&](DeviceId other) { return distances[one][other] >= kFall; });
    });
  }

  const Surface surface;
  const std::vector<std::vector<int>> distances;
  LogMesh mesh;

 private:
  [[nodiscard]] std::set<DeviceId> gateways() const {
    if (surface == Surface::none) return {};
    return surface < Surface::two_gateways ? std::set<DeviceId>{0} : std::set<DeviceId>{0, 1};
  }
};

class Falls : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Falls, EveryStampIsClearInAMinuteAndNoneIsCalledSoTooSoon) {
  DrawnMine mine(GetParam());
  LogMesh& mesh = mine.mesh;
  std::list<std::pair<Nanos, StampResult>> exposed;
  for (int turn = 0; turn < 60 || !exposed.empty(); ++turn) {
    for (DeviceId gateway = 0; gateway < 2 && turn == 20 && mine.surface == Surface::two_that_go_dark;
         ++gateway)
      mesh.nodes[gateway].log->set_cable(false, mesh.nodes[gateway].now());
    if (turn < 60) {
      const auto issuer = static_cast<DeviceId>(mesh.random.next() % mesh.nodes.size());
      const StampResult issued = mesh.await(mesh.stamp(issuer));
      ASSERT_EQ(issued.copies, 3);
      exposed.emplace_back(mesh.now, issued);
    }
    mesh.run(kSecond);
    for (auto next = exposed.begin(); next != exposed.end();) {
      const auto& [issued_at, stamp] = *next;
      const StampId id = parse_stamp_id(stamp.id).value();
      const bool said = mesh.nodes[id.log.device].log->is_clear(id.log, id.seq);
      const Nanos age = mesh.now - issued_at;
      ASSERT_TRUE(said || mesh.report(id.log.device).exposed_for >= age) << stamp.id << " is not reported";
      const bool ended = said || age >= kClearWithin;
      ASSERT_TRUE(!ended || mine.is_clear(stamp))
          << stamp.id << (said ? " is called clear" : " is still exposed");
      next = ended ? exposed.erase(next) : std::next(next);
    }
  }
  mesh.run(kClearWithin);
  for (const LogMesh::Node& node : mesh.nodes)
    EXPECT_EQ(mesh.report(node.device).exposed, 0U) << "a false alarm from " << node.device;
}

INSTANTIATE_TEST_SUITE_P(Seeds, Falls, testing::Range<std::uint64_t>(0, 40));

TEST(CopyOnTheWay, IsNotTakenToBeFarWhereLostAdvertsMakeTheWayToAGatewayTurnBack) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    LogMesh mesh(50, seed, {0}, 4);
    mesh.nodes[0].discards = true;
    if (seed % 2 == 0) mesh.survey();
    mesh.run(30 * kSecond);
    mesh.loss = 0.7;
    for (DeviceId turn = 0; turn < 60; ++turn) {
      const DeviceId issuer = 30 + turn % 15;
      const StampResult issued = mesh.await(mesh.stamp(issuer));
      mesh.run(3 * kSecond);
      const StampId id = parse_stamp_id(issued.id).value();
      const std::vector<DeviceId> holders = mesh.holders_of(issued);
      ASSERT_TRUE(!mesh.nodes[issuer].log->is_clear(id.log, id.seq) ||
                  holders.back() - holders.front() >= kFall)
          << seed << ": " << testing::PrintToString(holders);
    }
  }
}

class Heals : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Heals, InATunnelJustLongerThanAFallEveryStampSpansOneAMinuteAfterTheLastCut) {
  Random random(GetParam());
  const auto length = static_cast<DeviceId>(kFall + 1 + GetParam() % 8);
  LogMesh mesh(length, GetParam(), {}, static_cast<DeviceId>(2 + random.below(3)));
  if (GetParam() % 3 != 0) mesh.survey();
  for (LogMesh::Node& node : mesh.nodes) {
    node.on_battery = GetParam() / 8 % 2 == 0;
    mesh.start(node.device);
  }
  std::vector<StampResult> issued;
  const auto stamp_everywhere = [&] {
    for (DeviceId device = 0; device < length; ++device) issued.push_back(mesh.await(mesh.stamp(device)));
  };
  for (int cuts = 0; cuts < 2; ++cuts) {
    mesh.run(random.below(50 * kSecond));
    const auto cut = static_cast<DeviceId>(3 + random.below(length - 5));
    mesh.is_parted = [cut](DeviceId a, DeviceId b) { return (a < cut) != (b < cut); };
    mesh.run(10 * kSecond);
    stamp_everywhere();
    mesh.run(random.below(90 * kSecond));
    mesh.is_parted = {};
    stamp_everywhere();
  }
  mesh.run(kClearWithin);
  for (const StampResult& stamp : issued) {
    const std::vector<DeviceId> holders = mesh.holders_of(stamp);
    ASSERT_GE(holders.back() - holders.front(), DeviceId{kFall})
        << stamp.id << " is on " << testing::PrintToString(holders) << " of " << length;
  }
}

TEST_P(Heals, SoDoesEveryStampThatABlackoutCatchesOnItsWay) {
  Random random(GetParam());
  const auto length = static_cast<DeviceId>(kFall + 1 + GetParam() % 8);
  LogMesh mesh(length, GetParam(), {}, static_cast<DeviceId>(2 + random.below(3)));
  if (GetParam() % 3 == 0) mesh.survey();
  const auto stamp_everywhere = [&] {
    for (DeviceId device = 0; device < length; ++device) {
      mesh.run(random.below(2 * kMillisecond));
      mesh.stamp(device);
    }
  };
  const auto cut = static_cast<DeviceId>(3 + random.below(length - 5));
  for (int round = 0; round < 20; ++round) {
    if (round == 8) mesh.is_parted = [cut](DeviceId a, DeviceId b) { return (a < cut) != (b < cut); };
    if (round == 19) mesh.is_parted = {};
    mesh.run(random.below(5 * kSecond));
    stamp_everywhere();
  }
  for (DeviceId device = 0; device < length; ++device) {
    mesh.run(random.below(kMillisecond));
    mesh.stop(device);
  }
  for (DeviceId device = 0; device < length; ++device) {
    mesh.run(random.below(200 * kMillisecond));
    mesh.start(device);
  }
  mesh.run(kClearWithin);
  for (const auto& [ticket, stamp] : mesh.results) {
    const std::vector<DeviceId> holders = mesh.holders_of(stamp);
    ASSERT_GE(holders.back() - holders.front(), DeviceId{kFall})
        << stamp.id << " is on " << testing::PrintToString(holders) << " of " << length;
  }
}

TEST_P(Heals, SoDoesEveryStampOfAVehicleThatDrivesToAndFro) {
  Random random(GetParam());
  const auto vehicle = static_cast<DeviceId>(kFall + 2 + GetParam() % 8);
  LogMesh mesh(vehicle + 1, GetParam(), {}, 0, {vehicle});
  const int cut = 6 + static_cast<int>(random.below(12));
  int place = static_cast<int>(random.below(cut));
  bool is_cut = false;
  const auto place_of = [&](DeviceId device) { return device == vehicle ? place : static_cast<int>(device); };
  mesh.is_parted = [&](DeviceId a, DeviceId b) {
    return std::abs(place_of(a) - place_of(b)) > 4 || (is_cut && (place_of(a) < cut) != (place_of(b) < cut));
  };
  mesh.range = kMaxDevices;
  mesh.survey();
  std::vector<StampResult> issued;
  for (int turn = 0, step = 1; turn < 45; ++turn) {
    is_cut = turn >= 10 && turn < 25;
    if (turn < 10 || is_cut ? place + step >= cut : place + step >= static_cast<int>(vehicle)) step = -1;
    if (place + step < 0) step = 1;
    place += step;
    if (turn < 35 && turn % 3 == 0) issued.push_back(mesh.await(mesh.stamp(vehicle)));
    mesh.run(kClearWithin / 10);
  }
  for (const StampResult& stamp : issued) {
    const std::vector<DeviceId> holders = mesh.holders_of(stamp);
    ASSERT_GE(holders[holders.size() - 2] - holders.front(), DeviceId{kFall})
        << stamp.id << " is on " << testing::PrintToString(holders);
  }
}

TEST(HemmedIn, AVehicleWhoseWaysToBothSidesMeetFallsQuiet) {
  for (std::size_t shape = 0; shape < 12; ++shape) {
    // It stands in a ring, from whose far side a heading may lead off.
    const std::size_t ring = 12 + shape % 6;
    Workings mine;
    mine.join(mine.dig(0, ring - 1), 0);
    mine.dig(ring / 2, shape / 6 * 6);
    const auto distances = mine.distances();
    const auto vehicle = static_cast<DeviceId>(distances.size());
    LogMesh mesh(vehicle + 1, ring, {}, 0, {vehicle});
    mesh.is_parted = [&](DeviceId a, DeviceId b) { return distances[a % vehicle][b % vehicle] > 2; };
    mesh.range = kMaxDevices;
    mesh.survey();
    mesh.run(30 * kSecond);
    mesh.await(mesh.stamp(vehicle));
    mesh.run(20 * kSecond);
    const std::size_t messages = mesh.nodes[vehicle].messages;
    mesh.run(20 * kSecond);
    EXPECT_LT(mesh.nodes[vehicle].messages - messages, 20U) << shape;
  }
}

TEST(HemmedIn, ADeviceThatIsCutOffWhileArchivedAndNewEntriesAreBothOwedGoesOnAfterTheHeal) {
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    LogMesh mesh(24, seed, {0}, 3);
    mesh.survey();
    mesh.run(50 * kSecond);
    const auto issuer = static_cast<DeviceId>(10 + seed % 3);
    mesh.stamp_many(issuer, 3);
    mesh.run(20 * kSecond);
    mesh.stamp_many(issuer, 20);
    mesh.run(mesh.random.below(5 * kSecond));
    const DeviceId cut = issuer + static_cast<DeviceId>(seed % 2);
    mesh.nodes[0].log->set_cable(false, mesh.nodes[0].now());
    mesh.is_parted = [cut](DeviceId a, DeviceId b) { return (a < cut) != (b < cut); };
    const StampResult issued = mesh.await(mesh.stamp(issuer));
    // All are frozen, so both debts then fall due at one instant.
    mesh.now += 3 * kClearWithin;
    mesh.run(kClearWithin);
    mesh.is_parted = {};
    mesh.run(kClearWithin);
    const std::vector<DeviceId> holders = mesh.holders_of(issued);
    EXPECT_GE(holders.back() - holders.front(), DeviceId{kFall}) << seed;
  }
}

TEST_P(Heals, SoDoesEveryStampFromASideHeading) {
  Random random(GetParam());
  const int length = kFall + 2 + static_cast<int>(GetParam() % 8);
  const int junction = 6 + static_cast<int>(random.below(length - 12));
  const int reach = 3 + static_cast<int>(random.below(2));
  LogMesh mesh(static_cast<DeviceId>(length + 4), GetParam(), {}, 0);
  const auto along = [&](DeviceId one) {
    return static_cast<int>(one) < length ? static_cast<int>(one) : junction;
  };
  const auto aside = [&](DeviceId one) { return std::max(static_cast<int>(one) + 1 - length, 0); };
  const auto apart = [&](DeviceId a, DeviceId b) {
    return std::abs(along(a) - along(b)) + std::abs(aside(a) - aside(b));
  };
  mesh.is_parted = [&](DeviceId a, DeviceId b) { return apart(a, b) > reach; };
  mesh.range = kMaxDevices;
  mesh.survey();
  mesh.run(30 * kSecond);
  std::vector<StampResult> issued;
  issued.reserve(mesh.nodes.size());
  for (const LogMesh::Node& node : mesh.nodes) issued.push_back(mesh.await(mesh.stamp(node.device)));
  mesh.run(kClearWithin);
  for (const StampResult& stamp : issued) {
    const std::vector<DeviceId> holders = mesh.holders_of(stamp);
    int span = 0;
    for (const DeviceId one : holders) {
      for (const DeviceId other : holders) span = std::max(span, apart(one, other));
    }
    ASSERT_GE(span, kFall) << stamp.id << " is on " << testing::PrintToString(holders) << " of " << length
                           << " at " << junction;
  }
}

TEST_P(Heals, SoDoesEveryStampAmongBypassesAndStubsThoughARelayIsDeadOrABypassIsCut) {
  Random random(GetParam());
  const std::size_t length = kFall + GetParam() % 4;
  Workings mine;
  mine.dig(0, length);
  const std::size_t fork = draw(random, 5, 7);
  const std::size_t bypassed = draw(random, 8, 10);
  const std::size_t last = mine.dig(fork, bypassed - 1);
  mine.join(last, fork + bypassed);
  mine.dig(draw(random, 8, 12), draw(random, 1, 6));
  const auto distances = mine.distances();
  const auto vehicle = static_cast<DeviceId>(distances.size());
  const std::size_t parked = draw(random, 0, length);
  const int reach = 2 + static_cast<int>(GetParam() % 3);
  LogMesh mesh(vehicle + 1, GetParam(), {}, 0, {vehicle});
  mesh.is_parted = [&](DeviceId a, DeviceId b) {
    return distances[a == vehicle ? parked : a][b == vehicle ? parked : b] > reach;
  };
  mesh.range = kMaxDevices;
  mesh.survey();
  if (GetParam() / 4 % 2 != 0) mesh.stop(static_cast<DeviceId>(draw(random, 1, length - 1)));
  for (int gone = 0; GetParam() / 8 % 2 != 0 && gone < reach; ++gone)
    mesh.stop(static_cast<DeviceId>(last) - static_cast<DeviceId>(gone));
  mesh.run(40 * kSecond);
  std::vector<StampResult> issued;
  for (const LogMesh::Node& node : mesh.nodes) {
    if (node.log) issued.push_back(mesh.await(mesh.stamp(node.device)));
  }
  mesh.run(kClearWithin);
  for (const StampResult& stamp : issued) {
    std::vector<DeviceId> holders = mesh.holders_of(stamp);
    std::erase(holders, vehicle);
    int span = 0;
    for (const DeviceId one : holders) {
      for (const DeviceId other : holders) span = std::max(span, distances[one][other]);
    }
    ASSERT_GE(span, kFall) << stamp.id << " is on " << testing::PrintToString(holders);
  }
}

TEST_P(Heals, SoDoesEveryStampWhereADriveForksIntoShorterTipsAtBothEnds) {
  Random random(GetParam());
  Workings mine;
  mine.dig(0, kFall);
  for (const bool at_the_mouth : {true, false}) {
    const std::size_t from_the_end = draw(random, 2, 6);
    mine.dig(at_the_mouth ? from_the_end : kFall - from_the_end, from_the_end - 1);
  }
  const auto distances = mine.distances();
  const int reach = 2 + static_cast<int>(GetParam() % 5);
  LogMesh mesh(static_cast<DeviceId>(distances.size()), GetParam(), {}, 0);
  mesh.is_parted = [&](DeviceId a, DeviceId b) { return distances[a][b] > reach; };
  mesh.range = kMaxDevices;
  mesh.survey();
  mesh.run(40 * kSecond);
  std::vector<StampResult> issued;
  issued.reserve(mesh.nodes.size());
  for (const LogMesh::Node& node : mesh.nodes) issued.push_back(mesh.await(mesh.stamp(node.device)));
  mesh.run(kClearWithin);
  for (const StampResult& stamp : issued) {
    const std::vector<DeviceId> holders = mesh.holders_of(stamp);
    ASSERT_TRUE(net::contains(holders, 0U) && net::contains(holders, DeviceId{kFall}))
        << stamp.id << " is on " << testing::PrintToString(holders);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Heals, testing::Range<std::uint64_t>(0, 32));

/// The parameter is one of the mines with no gateway and with branches.
class ClearByAFarCopy : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ClearByAFarCopy, IsSaidOnlyWhileItIsTrueThoughHoldersLieOrAreWipedOrDestroyed) {
  DrawnMine mine(GetParam());
  LogMesh& mesh = mine.mesh;
  for (int turn = 0; turn < 6; ++turn) {
    const auto issuer = static_cast<DeviceId>(turn * 11);
    const StampResult issued = mesh.await(mesh.stamp(issuer));
    mesh.run(kClearWithin);
    ASSERT_EQ(mesh.get(issuer, issued.id).clear, true) << turn;
    const DeviceId holder = std::ranges::max(mesh.holders_of(issued), {},
                                             [&](DeviceId one) { return mine.distances[issuer][one]; });
    mesh.nodes[holder].disk = {};
    if (turn % 3 == 1) mesh.start(holder);
    if (turn % 3 == 2) mesh.stop(holder);
    for (int look = 0; look < 5; ++look) {
      mesh.run(3 * kSecond + kMillisecond);
      EXPECT_TRUE(mesh.get(issuer, issued.id).clear != true || mine.is_clear(issued)) << turn;
    }
    mesh.wipe(holder);
    mesh.run(30 * kSecond);
  }
}

TEST_P(ClearByAFarCopy, IsNotReportedOnceItsHolderHasLeftAQuestionUnanswered) {
  DrawnMine mine(GetParam());
  LogMesh& mesh = mine.mesh;
  const StampResult issued = mesh.await(mesh.stamp(0));
  mesh.run(kClearWithin);
  ASSERT_EQ(mesh.report(0).exposed, 0U);
  const DeviceId holder =
      std::ranges::max(mesh.holders_of(issued), {}, [&](DeviceId one) { return mine.distances[0][one]; });
  mesh.nodes[holder].disk = {};
  mesh.stop(holder);
  ASSERT_NE(mesh.get(0, issued.id).clear, true);
  for (int second = 0; second < 60; ++second) {
    ASSERT_TRUE(mesh.report(0).exposed_for > kClearWithin || mine.is_clear(issued)) << second;
    mesh.run(kSecond);
  }
  EXPECT_EQ(mesh.report(0).exposed, 0U);
}

TEST_P(ClearByAFarCopy, IsNotSaidOfAWayThatMayHaveGoneRoundAnUnsurveyedLoop) {
  DrawnMine mine(GetParam(), false);
  LogMesh& mesh = mine.mesh;
  std::vector<StampResult> issued;
  issued.reserve(mesh.nodes.size());
  for (const LogMesh::Node& node : mesh.nodes) issued.push_back(mesh.await(mesh.stamp(node.device)));
  mesh.run(kClearWithin);
  for (const LogMesh::Node& node : mesh.nodes) {
    const StampResult& stamp = issued[node.device];
    EXPECT_TRUE(mesh.get(node.device, stamp.id).clear != true || mine.is_clear(stamp)) << stamp.id;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClearByAFarCopy, testing::Values(5, 10, 20, 35));

}  // namespace
}  // namespace meshtime
