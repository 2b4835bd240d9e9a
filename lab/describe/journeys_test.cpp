#include "lab/describe/journeys.h"

#include <gmock/gmock.h>

#include "lab/check/figures.h"
#include "lab/describe/describe.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

using Kind = Custody::Kind;

/// Devices 0 to 40 in a row, and a dead end (41 to 55) off device 10.
constexpr std::string_view kForked = "tunnel,from,to,length_m\nmain,portal,,1200\nstub,main@300,,450\n";

constexpr Nanos at(int second) { return kStart.ns + second * kSecond; }

/// One stamp, which device 5 saves and issues at 20 s.
struct Trip {
  explicit Trip(const std::string& toml = "", std::string_view layout = kForked)
      : scenario(parse_scenario("duration_s = 400\nsettle_s = 0\n" + toml, layout)), mine(scenario) {
    mine.plan(500 * kSecond);
    run.setup = describe_setup(mine, "sim");
    run.stamps.push_back({.seen = {at(20), 5}, .issued_ns = at(20), .id = to_string(StampId{})});
    add(Kind::saved, 5, 20);
  }

  Trip& add(Kind kind, std::uint32_t who, int second) {
    journeys.add({.kind = kind, .witness = who, .device = who, .at = second * kSecond});
    return *this;
  }
  const check::StampRow& stamp() {
    journeys.describe(mine, run);
    return run.stamps.front();
  }

  Scenario scenario;
  Mine mine;
  check::Outcome run;
  Journeys journeys;
};

TEST(Journeys, CopiesAreClearOnceTheySpanTwentyOneDevices) {
  for (const auto& [holder, clear] : {std::pair{24U, false}, {25U, true}, {54U, false}, {55U, true}})
    EXPECT_EQ(Trip().add(Kind::saved, holder, 30).stamp().clear_ns == at(30), clear) << holder;
  EXPECT_EQ(Trip().add(Kind::saved, 1, 40).add(Kind::saved, 21, 30).stamp().clear_ns, at(40));
}

TEST(Journeys, ACopyThatIsGoneDoesNotCount) {
  EXPECT_FALSE(
      Trip().add(Kind::saved, 1, 21).add(Kind::erased, 1, 25).add(Kind::saved, 21, 30).stamp().clear_ns);
  for (const double disk_age_s : {2, 10}) {
    Trip trip;
    trip.run.events = {{"kill", at(25), at(26), {1}, "old", {{"disk_age_s", disk_age_s}}}};
    trip.add(Kind::saved, 1, 21).add(Kind::saved, 21, 30);
    EXPECT_EQ(trip.stamp().clear_ns.has_value(), disk_age_s == 2);
  }
}

TEST(Journeys, AVehicleCarriesItsCopyClear) {
  Trip trip("[mine]\nvehicles = 1\nvehicle_speed_m_s = 20\n", "tunnel,from,to,length_m\nmain,portal,,1200\n");
  const auto far = [&](int second) { return trip.mine.place_of(41, second * kSecond).metres >= 750; };
  int saved = 20;
  while (far(saved)) ++saved;
  int clear = saved;
  while (!far(clear)) ++clear;
  const std::optional<Nanos> clear_ns = trip.add(Kind::saved, 41, saved).stamp().clear_ns;
  EXPECT_GT(clear_ns, at(clear - 1));
  EXPECT_LT(clear_ns, at(clear + 1));
}

TEST(Journeys, WitnessedNeedsTheRecordAndTwoDifferentHolders) {
  Trip trip("[gateways]\nwhere = ['portal']\n");
  trip.add(Kind::dated, 1, 25).add(Kind::archived, 0, 30).add(Kind::dated, 1, 40).add(Kind::dated, 9, 55);
  EXPECT_EQ(trip.stamp().witnessed_ns, at(55));
  EXPECT_EQ(trip.stamp().clear_ns, at(30));
  check::Figures figures;
  check::add_journeys(check::Index(trip.run), figures);
  EXPECT_EQ(figures.at("witnessed_in_30s_share"), 0);
  EXPECT_EQ(figures.at("witnessed_in_120s_share"), 1);
  EXPECT_EQ(figures.at("witnessed_per_s"), 1.0 / 400);
  EXPECT_EQ(figures.at("clear_delay_max_s"), 10);
  EXPECT_FALSE(Trip().add(Kind::dated, 1, 25).add(Kind::dated, 9, 25).stamp().witnessed_ns);
}

TEST(Journeys, AWayOutIsThroughWorkingDevicesAndOpenTunnels) {
  const auto cut = [](const std::string& metres) {
    return "[[event]]\nat_s = 70\ndo = 'cut'\nfor_s = 100\nwhere = 'main@" + metres + "'\n";
  };
  EXPECT_EQ(Trip().stamp().way_out_ns, at(20));
  EXPECT_EQ(Trip(cut("400")).stamp().way_out_ns, at(20));
  EXPECT_EQ(Trip(cut("250")).stamp().way_out_ns, at(170));
  EXPECT_EQ(Trip("[gateways]\nwhere = ['portal']\n" + cut("250")).stamp().way_out_ns, at(20));
  EXPECT_EQ(Trip("", kStraight).stamp().way_out_ns, at(20)) << "by going both ways";
  Trip shorter("", kStraight);
  shorter.run.events = {{"kill", at(50), std::nullopt, {20}}};
  EXPECT_FALSE(shorter.stamp().way_out_ns);
}

TEST(Journeys, AWayThatOpensAfterTheLastCopyIsDestroyedIsNone) {
  for (const int destroyed : {30, 90}) {
    for (const bool copied : {false, true}) {
      Trip trip;
      trip.run.events = {{"kill", at(destroyed), at(100), {5}, "empty"}};
      if (copied) trip.add(Kind::saved, 6, 21);
      EXPECT_EQ(trip.stamp().way_out_ns.has_value(), copied || destroyed == 90) << destroyed << copied;
    }
  }
}

TEST(Journeys, AnAuditFollowsAStampThatLosesItsFarCopy) {
  Trip trip;
  trip.scenario.audit_every = kSecond;
  trip.run.events = {{"kill", at(60), at(65), {30}, "empty"}};
  trip.add(Kind::saved, 30, 30);
  for (const int second : {50, 70})
    trip.journeys.add(Told{5, second * kSecond, (second + 1) * kSecond, to_string(StampId{}), 2, true});
  for (const int second : {250, 270}) trip.journeys.add_report(5, second * kSecond, 0);
  trip.stamp();
  ASSERT_EQ(trip.run.claims.size(), 2U);
  EXPECT_TRUE(trip.run.claims[0].was_clear && trip.run.claims[0].disks == 2);
  EXPECT_TRUE(!trip.run.claims[1].was_clear && trip.run.claims[1].disks == 1);
  EXPECT_THAT(trip.run.exposures, testing::ElementsAre(testing::Field(&check::Exposure::true_ns, at(270))));
}

TEST(Journeys, ADevicesWordIsKeptWhileItsStampIsExposed) {
  Trip trip;
  for (const int second : {10, 50, 110}) trip.journeys.add_report(5, second * kSecond, 7);
  EXPECT_EQ(trip.add(Kind::saved, 9, 20).add(Kind::saved, 30, 100).stamp().disks, 2U);
  EXPECT_THAT(trip.run.exposures, testing::ElementsAre(testing::FieldsAre(at(50), 5, 30 * kSecond, 7)));
}

}  // namespace
}  // namespace meshtime::lab
