#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numbers>
#include <set>

#include "common/base/error.h"
#include "host/monitor/surveyed_mesh.h"
#include "lab/plan/design.h"
#include "lab/plan/siting.h"
#include "lab/plan/test_drawings.h"
#include "lab/world/cast.h"

namespace meshtime::planning {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr std::string_view kDecline =
    "tunnel,x,y,z\ndecline,0,0,0\ndecline,1780,0,-248\nlevel,890,0,-124\nlevel,890,410.3,-124\n";

Design plan(std::string_view sensors, const Demand& demand) {
  return design_mine(network_of(kDecline), read_sensors(sensors, read_survey_points(kDecline, 1)), demand);
}

TEST(Dxf, KeepsMillimetresOnANationalGrid) {
  const Drawing drawing = read_dxf(
      dxf("0 LINE 8 ramp 10 512345.678 20 7123456.789 30 -3.5 11 512445.678 21 7123456.789 31 -9"), {}, {});
  EXPECT_EQ(drawing.lines.at(0).name, "ramp");
  EXPECT_EQ(drawing.lines.at(0).points.at(0), (Point{512345.678, 7123456.789, -3.5}));
}

TEST(Dxf, FollowsBulgesArcsElevationsAndMirrors) {
  const Drawing drawing =
      read_dxf(dxf("0 LWPOLYLINE 8 a 38 -50 10 0 20 0 42 1 10 200 20 0 "
                   "0 ARC 8 b 10 10 20 0 30 5 40 100 210 0 220 0 230 -1 50 270 51 0 "
                   "0 POLYLINE 8 c 70 9 0 VERTEX 10 0 20 0 30 0 0 VERTEX 10 30 20 0 30 40 0 SEQEND "
                   "0 LINE 8 frame 67 1 10 0 20 0 11 9 21 9 0 TEXT 8 a 1 words",
                   2),
               {}, {});
  ASSERT_EQ(drawing.lines.size(), 3U);
  constexpr double kFoot = 0.3048;
  const Path bend(drawing.lines[0].points);
  EXPECT_NEAR(bend.length_m(), 100 * std::numbers::pi * kFoot, 0.2);
  EXPECT_LT(distance_m(bend.at(bend.length_m() / 2), {100 * kFoot, -100 * kFoot, -50 * kFoot}), 0.2);
  EXPECT_LT(distance_m(drawing.lines[1].points.back(), {-110 * kFoot, 0, -5 * kFoot}), 1e-6);
  EXPECT_NEAR(Path(drawing.lines[2].points).length_m(), 100 * kFoot, 1e-6);
}

TEST(Dxf, RefusalsNameTheCause) {
  const std::string line = "0 LINE 8 a 10 0 20 0 11 100 21 0";
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {dxf(line, 0), "its unit is unknown"},
           {dxf(line).substr(0, 120), "cut short"},
           {dxf(line + " 0 SPLINE 8 a"), "line 30: a SPLINE"},
           {dxf("0 LINE 10 far"), "line 20: group 10"},
           {dxf("0 TEXT"), "it has no LINE"},
           {std::string(600, '1'), "too long"},
           {"", "no DXF"},
           {std::string("AutoCAD Binary DXF\r\n\x1a\0", 22), "binary"}})
    EXPECT_THAT(refusal([&, &text = text] { read_dxf(text, {}, {}); }), HasSubstr(message));
  EXPECT_EQ(read_dxf(dxf(line + " 0 SPLINE 8 b", 0), 1, {"A"}).lines.size(), 1U);
}

TEST(Network, NamesLinesThatNearlyMeetAndSeparatePieces) {
  const std::string main = "tunnel,x,y,z\nmain,0,0,0\nmain,900,0,0\n";
  const std::string near = main + "side,300,1.5,0\nside,300,200,0\n";
  EXPECT_THAT(refusal([&] { network_of(near); }),
              HasSubstr("side ends at (300.0, 1.5, 0.0), 1.50 m from main"));
  EXPECT_EQ(network_of(near, 2).drives.size(), 2U);
  EXPECT_THAT(refusal([&] { network_of(main + "below,300,-50,-40\nbelow,300,50,-40\n"); }),
              AllOf(HasSubstr("2 separate pieces"), HasSubstr("below at (300.0, -50.0, -40.0)")));
}

TEST(Network, JoinsCrossingsAndLeavesOutDoublesAndBays) {
  const Network network = network_of(
      "tunnel,x,y\nmain,0,0\nmain,900,0\ncross,300,-100\ncross,300,100\nagain,500,0\nagain,700,0\nbay,100,"
      "0\nbay,100,9\n"
      "ring,900,0\nring,1000,0\nring,1000,100\nring,900,100\nring,900,0\n");
  EXPECT_NEAR(network.length_m, 900 + 200 + 400, 1e-6);
  const Siting siting(network, 30);
  EXPECT_EQ(lab::parse_layout(siting.layout_csv, "layout", 30).fixed_devices(), siting.sites.size());
}

TEST(Design, EveryPlannedLinkIsInRangeAndTheScenarioHasTheSensors) {
  const Design design = plan("name,place,stamps_per_s\ngas,level@400,0.5\ngeophone,decline@30,0.25\n", {});
  for (const Post& post : design.mesh.posts) {
    EXPECT_GE(design.mesh.links[post.device].size(), 3U);
    for (const PostId other : design.mesh.links[post.device])
      EXPECT_LE(distance_m(*post.position, *design.mesh.posts[other].position), 125);
  }
  const lab::Scenario scenario = lab::parse_scenario(design.scenario_toml, design.layout_csv);
  EXPECT_EQ(scenario.stamps_per_s, 0.75);
  EXPECT_THAT(design.sensors.at(scenario.sensors.at(1).first), testing::ElementsAre("gas"));
  EXPECT_EQ(judge_scenario(scenario, 200).prediction.currents_ma, design.prediction.currents_ma);
}

TEST(Design, HasTheTrueLinksOfRoomsAndPillars) {
  std::string csv = "tunnel,x,y,z\nadit,-200,0,0\nadit,0,0,0\n";
  for (int entry = 0; entry < 5; ++entry)
    csv += fmt::format("e{0},0,{1},0\ne{0},285,{1},0\n", entry, 23 * entry);
  for (int cut = 0; cut < 16; ++cut) csv += fmt::format("c{0},{1},0,0\nc{0},{1},92,0\n", cut, 19 * cut);
  const Design design = design_mine(network_of(csv), {}, {});
  const Mesh mesh = mesh_of(lab::parse_scenario(design.scenario_toml, design.layout_csv));
  for (const Post& post : design.mesh.posts) {
    std::vector<PostId> in_range;
    for (const Post& other : design.mesh.posts) {
      // In a grid, the way is the sum of the two differences.
      const auto apart_m = [&](std::size_t axis) {
        return std::abs(post.position->at(axis) - other.position->at(axis));
      };
      if (other.device != post.device && apart_m(0) + apart_m(1) <= 125) in_range.push_back(other.device);
    }
    EXPECT_EQ(mesh.links[post.device], in_range) << post.place;
  }
}

TEST(Layout, PutsDevicesWhereItIsToldOrSaysWhyNot) {
  const auto read = [](std::string_view rows) {
    return lab::parse_layout(fmt::format("tunnel,from,to,length_m,devices_at_m\n{}", rows), "layout", 30);
  };
  const lab::Layout layout = read("a,portal,,50,7 30.5 50\nb,a@29,,60,\nc,a@7,b@60,12,none");
  EXPECT_EQ(layout.fixed_devices(), 6U);
  EXPECT_EQ(layout.tunnels()[1].from.metres, 30.5);
  EXPECT_EQ(layout.place_of(2).metres, 30.5);
  EXPECT_EQ(layout.devices_in(layout.reach({}, 20)).back().distance_m, 19);
  for (const char* row : {"a,portal,,50,7 50", "a,portal,,50,30 20 50", "a,portal,,50,30", "a,portal,,9,x 9",
                          "a,portal,,9,nan 9", "a,portal,,9,none", "a,portal,,9,9\nb,portal,a@9,5,5"})
    EXPECT_THAT(refusal([&] { read(row); }), HasSubstr("devices_at_m")) << row;
}

TEST(Design, MeetsAHarderDemandOrSaysWhyNot) {
  const std::string sensors = "name,place,stamps_per_s\na,level@400,2\nb,decline@1700,2\n";
  const Design easy = plan(sensors, {.years = 0.5});
  const Design narrow = plan(sensors, {.within_us = 75, .years = 0.5});
  EXPECT_LT(narrow.spacing_m, easy.spacing_m);
  EXPECT_LE(narrow.prediction.width_p99_us, 75);
  EXPECT_LT(years_at(easy.prediction.current_p99_ma, 19'000), 1.5);
  EXPECT_GE(years_at(plan(sensors, {.years = 1.5}).prediction.current_p99_ma, 19'000), 1.5);
  EXPECT_THAT(refusal<NotProven>([&] { plan(sensors, {.within_us = 30}); }), HasSubstr("is widest at lab-"));
  EXPECT_THAT(refusal<NotProven>([&] { plan(sensors, {.years = 10}); }),
              HasSubstr("batteries would last only"));
  EXPECT_THAT(refusal<NotProven>([&] { plan(sensors + "c,level@9,40\n", {}); }),
              HasSubstr("several readings"));
  EXPECT_THAT(refusal([&] { plan("name,x,y,z,stamps_per_s\nlost,0,900,0,1\n", {}); }),
              HasSubstr("sensor lost is 900 m"));
}

/// Cuts the tunnels themselves before each device, which the links alone must agree with.
void check_falls(const std::filesystem::path& file) {
  const lab::Scenario scenario = lab::load_scenario(file, {"gateways.where=['portal']"});
  const lab::Layout& layout = scenario.layout;
  std::set<std::size_t> sealed_in;
  for (lab::DeviceNumber device = 1; device < layout.fixed_devices(); ++device) {
    const std::array blockage{lab::Layout::blockage_at(layout.place_of(device))};
    sealed_in.insert(layout.fixed_devices() - layout.devices_in(layout.reach({}, 1e9, blockage)).size());
  }
  const Mesh mesh = mesh_of(scenario);
  std::size_t most = 0;
  for (const WeakSpot& row : find_weak_spots(mesh).rows) {
    const std::size_t found = row.harm.archive.size();
    if (row.kind != "fall" || found == 0) continue;
    most = std::max(most, found);
    // A section is only placed to within a hop.
    const std::size_t hop = mesh.links[row.from].size();
    const auto real = sealed_in.lower_bound(found - std::min(found, hop));
    EXPECT_TRUE(real != sealed_in.end() && *real <= found + hop) << file << row.where << ": " << found;
  }
  EXPECT_GE(most + mesh.links[0].size(), *sealed_in.rbegin()) << file;
}

TEST(Falls, ThatAreFoundFromLinksAreRealAndIncludeTheWorst) {
  for (const char* name : {"decline-fall", "working-district", "dense-level", "small-dense", "busy-road"})
    check_falls(fmt::format(MESHTIME_SOURCE_DIR "/scenarios/{}.toml", name));
}

TEST(DeclineFall, IsTheWorstWeakSpotOfThePlanAndNearlySoOfTheSurvey) {
  const lab::Scenario scenario = lab::load_scenario(MESHTIME_SOURCE_DIR "/scenarios/decline-fall.toml");
  const double fall_m = scenario.events.at(0).choice.where.at(0).metres;
  const auto names_it = [&](const WeakSpot& row, const auto& number_of) {
    const lab::Place from = scenario.layout.place_of(number_of(row.from));
    const lab::Place to = scenario.layout.place_of(number_of(row.to));
    return row.harm.quorum.size() == 169 && from.tunnel == 0 && from.metres < fall_m &&
           (to.tunnel != 0 || to.metres > fall_m);
  };
  EXPECT_TRUE(names_it(find_weak_spots(mesh_of(scenario)).rows.at(0), std::identity()));

  const lab::Cast cast(scenario);
  const monitor::SurveyedMine mine =
      monitor::judge_survey({.gateway = cast.id_of(0), .roster = cast.roster(ed25519())}, 200 * kMicrosecond);
  const auto number_of = [&](PostId post) { return cast.number_of(mine.mesh.posts[post].device); };
  // The voters that were really drawn may leave a second stretch as bad.
  EXPECT_TRUE(names_it(mine.spots.rows.at(0), number_of) || names_it(mine.spots.rows.at(1), number_of));
}

}  // namespace
}  // namespace meshtime::planning
