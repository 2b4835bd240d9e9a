// A drawing is read rightly, or the plan says what it could not read.
#include <gmock/gmock.h>

#include <numbers>

#include "lab/plan/siting.h"
#include "lab/plan/test_drawings.h"

namespace meshtime::planning {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

Network network_in(const std::string& text, const std::vector<std::string>& layers = {},
                   double join_m = 0.5) {
  return join_lines(read_dxf(text, {}, layers), join_m, {});
}

/// A LINE for each leg.
std::string legs(std::string_view layer, const std::vector<Point>& points) {
  std::string text;
  for (std::size_t to = 1; to < points.size(); ++to) {
    const auto [x, y, z] = points[to - 1];
    const auto [u, v, w] = points[to];
    text += fmt::format("0 LINE 8 {} 10 {} 20 {} 30 {} 11 {} 21 {} 31 {} ", layer, x, y, z, u, v, w);
  }
  return text;
}

double driven_m(const Network& network) {
  double sum = 0;
  for (const Drive& drive : network.drives) {
    for (const Run& run : drive) sum += run.path.length_m();
  }
  return sum;
}

TEST(Joining, KeepsARampOfShortLinesWhateverTheirGaps) {
  for (const double gap : {0.0, 0.002, 0.2}) {
    std::string ramp;
    const auto at = [](double leg) {
      return Point{50 * std::sin(leg / 60), 50 * std::cos(leg / 60), -leg / 8};
    };
    for (int leg = 0; leg < 1'000; ++leg) ramp += legs("ramp", {at(leg), at(leg + 1 - gap)});
    for (const double join_m : {0.5, 4.0})
      EXPECT_NEAR(driven_m(network_in(dxf(ramp), {}, join_m)), 842.6, 0.5) << gap << " " << join_m;
  }
}

TEST(Joining, ByItsOwnAdviceKeepsEveryLegBetweenSideShots) {
  std::string survey = legs("side", {{100, 2.5, 0}, {100, 200, 0}});
  for (int leg = 0; leg < 100; ++leg) {
    const double x = 6.0 * leg;
    survey += legs("main", {{x, 0, 0}, {x + 6, 0, 0}}) + legs("shot", {{x + 6, 0, 0}, {x + 6, -3, 0}});
  }
  EXPECT_THAT(refusal([&] { network_in(dxf(survey)); }), HasSubstr("--join-m 2.6:"));
  for (const double join_m : {2.6, 4.0}) {
    const Network network = network_in(dxf(survey), {}, join_m);
    EXPECT_NEAR(driven_m(network), 803, 1e-3);
    EXPECT_THAT(network.notes, Contains("Left out, as dead ends of under 15 m: 297 m of 'shot'."));
    EXPECT_THAT(network.notes[0],
                HasSubstr("803 m long in all: 1098 m of lines were read, 297 m were left out"));
  }
}

TEST(Joining, RefusesANearMissHoweverItIsDrawn) {
  const std::string drive = legs("drive", {{0, 0, 0}, {1000, 0, 0}});
  const std::string loop = legs("loop", {{200, 0, 0}, {200, 300, 0}, {800, 300, 0}, {800, 8, 0}});
  const std::string last = legs("end", {{800, 2, 0}, {800, 8, 0}});
  const std::string loose = legs("end", {{800, 7.9, 0}, {800, 2, 0}});
  for (const std::string& end : {last, loose, last + last}) {
    EXPECT_THAT(refusal([&] { network_in(dxf(fmt::format("{}{}{}", drive, loop, end))); }),
                HasSubstr("end ends at (800.0, 2.0, 0.0), 2.00 m from drive"));
  }
  const Network over =
      network_in(dxf(drive + loop + legs("loop", {{800, 8, 0}, {800, 5, 3}, {800, -50, 3}})));
  EXPECT_THAT(over.notes, Contains(AllOf(HasSubstr("taken not to meet"), HasSubstr("3.00 m from"))));
}

TEST(Joining, NamesANearMissThatIsNoFreeEnd) {
  const std::string loop = legs("drive", {{0, 0, 0}, {1000, 0, 0}}) +
                           legs("loop", {{200, 0, 0}, {200, 300, 0}, {800, 300, 0}, {800, 1, 0}});
  const std::string bay = legs("bay", {{800, 1, 0}, {810, 9, 0}});
  std::vector<Point> beside;
  beside.reserve(51);
  for (int leg = 0; leg < 50; ++leg) beside.push_back({800.0 + leg, 1, 0});
  beside.push_back({849, 90, 0});
  for (const std::string& more : {bay, bay + bay, bay + legs("sump", {{800, 1, 0}, {770, 30, 0}}),
                                  legs("bay", {{800.2, 1, 0}, {830, 30, 0}})}) {
    EXPECT_THAT(
        network_in(dxf(loop + more)).notes,
        Contains(AllOf(HasSubstr("taken not to meet"), HasSubstr("(800.0, 1.0, 0.0), 1.00 m from drive"))));
  }
  EXPECT_THAT(network_in(dxf(loop + legs("loop", beside))).notes,
              Contains(testing::MatchesRegex(".*not to meet: [^;]*; [^;]*")));
  const Network joined = network_in(dxf(loop + bay), {}, 1.1);
  EXPECT_THAT(joined.notes, testing::Not(Contains(HasSubstr("taken not to meet"))));
}

TEST(Joining, NamesWhatIsDrawnTwiceAndBendsNothingForIt) {
  std::vector<Point> again;
  for (int point = 0; point <= 100; ++point) again.push_back({200 + 2.0 * point, 0.2, 0});
  const Network network = network_in(dxf(legs("main", {{0, 0, 0}, {900, 0, 0}}) + legs("again", again) +
                                         legs("tick", {{50, 50, 0}, {50.5, 50, 0}})));
  EXPECT_NEAR(driven_m(network), 900, 1e-3);
  EXPECT_THAT(network.notes, Contains(AllOf(HasSubstr("as drawn twice"), HasSubstr("of 'again'"))));
  EXPECT_THAT(network.notes, Contains(HasSubstr("0.5 m of 'tick'")));
  EXPECT_NEAR(driven_m(network_of("tunnel,x,y\na,0,0\na,300,0\na,300,90\na,300,0\na,600,0\n")), 690, 1e-6);
}

TEST(Joining, TakesASecondSurveyForTheSameTunnelThoughOthersCrossBoth) {
  const Network network = network_of(
      "tunnel,x,y\nmain,0,0\nmain,900,0\nagain,100,0.2\nagain,800,0.3\ncross,300,-100\ncross,300,100\n"
      "side,102,0\nside,102,-50\n");
  EXPECT_NEAR(driven_m(network), 1150, 1.5);
}

TEST(Joining, GivesAStaggeredCrossingOneDeviceAndATunnelItsOwnMetres) {
  const Siting siting(network_of("tunnel,x,y\nadit,0,0\nadit,50,0\nmain,50,0\nmain,160,0\n"
                                 "left,80,0\nleft,80,30\nright,80.6,0\nright,80.6,-20\n"),
                      41.5);
  std::vector<std::string> places;
  std::ranges::transform(siting.sites, std::back_inserter(places), &Siting::Site::place);
  EXPECT_THAT(places, testing::ElementsAre("portal", "adit at 40 m", "main at 30 m", "main at 70 m",
                                           "main at 110 m", "left at 30 m", "right at 20 m"));
}

TEST(Dxf, LeavesOutAndNamesWhatIsHidden) {
  const std::string ramp = legs("ramp", {{0, 0, 0}, {600, 0, 0}});
  const std::string old = legs("Old", {{300, 0, 0}, {300, 500, 0}});
  for (const char* layer : {"0 LAYER 2 OLD 70 1 62 3", "0 LAYER 2 old 70 0 62 -3"}) {
    const Network network = network_in(dxf(ramp + old + "0 SPLINE 8 old", 6, "", layer));
    EXPECT_NEAR(network.length_m, 600, 1e-6);
    EXPECT_THAT(network.notes, Contains(AllOf(HasSubstr("frozen or off"), HasSubstr("1 of 'Old'"))));
    EXPECT_NEAR(network_in(dxf(ramp + old, 6, "", layer), {"ramp", "old"}).length_m, 1100, 1e-6);
    EXPECT_THAT(refusal([&] { network_in(dxf(old, 6, "", layer)); }), HasSubstr("frozen or off"));
  }
  // Being locked, or frozen only in new viewports, hides nothing.
  EXPECT_NEAR(network_in(dxf(ramp + old, 6, "", "0 LAYER 2 old 70 6 62 3")).length_m, 1100, 1e-6);
  const Network network = network_in(dxf(ramp + old + "60 1 0 INSERT 8 stopes"));
  EXPECT_NEAR(network.length_m, 600, 1e-6);
  EXPECT_THAT(network.notes,
              AllOf(Contains(HasSubstr("invisible: 1 of 'Old'")), Contains(HasSubstr("'stopes'"))));
}

TEST(Dxf, TellsLayersApartByAllButLetterCase) {
  const Network network =
      network_in(dxf(legs("RL-100", {{0, 0, 0}, {600, 0, 0}}) + legs("RL100", {{300, 0, 0}, {300, 500, 0}})),
                 {"rl-100"});
  EXPECT_NEAR(network.length_m, 600, 1e-6);
  EXPECT_THAT(network.notes, Contains(HasSubstr("--layer does not name: 1 of 'RL100'")));
}

TEST(Dxf, TakesAWholeArcForARing) {
  const auto with = [](std::string_view angles) {
    return network_in(dxf(fmt::format("0 LINE 8 a 11 400 0 ARC 8 ring 10 500 40 100 {}", angles)));
  };
  for (const char* angles : {"50 0 51 360", "50 180 51 -180", "50 90 51 450"})
    EXPECT_NEAR(with(angles).length_m, 400 + 200 * std::numbers::pi, 2) << angles;
  EXPECT_THAT(with("50 30 51 30").notes, Contains(HasSubstr("of no length: 1 of 'ring'")));
}

TEST(Dxf, DecodesNamesByTheCodePage) {
  for (const auto& [version, page, stored, name, typed] : std::vector<std::array<std::string, 5>>{
           {"AC1015", "ANSI_1252", "Galer\xED\x61", "Galería", "GALERÍA"},
           {"AC1018", "ansi_1251", "\xD8\xF2\xEE\xEB\xFC\xED\xFF", "Штольня", "штольня"},
           {"AC1009", "dos866", "\x98\xE2\xE0\xA5\xAA", "Штрек", "Штрек"},
           {"AC1015", "ANSI_932", "\x95\\U+0041", "表U+0041", "表U+0041"},
           {"AC1015", "ANSI_1258", "\xD0\xF4", "Đô", "đô"},
           {"AC1015", "ANSI_1252", "g\\U+0142\\U+00F3wny", "główny", "GŁÓWNY"},
           {"AC1014", "ANSI_1252", "\\M+18D42\\M+5B5C0", "坑道", "坑道"},
           {"AC1021", "ANSI_1251", "Förder\\U+00DF", "Förderß", "förderß"}}) {
    const Drawing drawing = read_dxf(dxf("0 LINE 11 600 8 " + stored, 6,
                                         fmt::format("9 $ACADVER 1 {} 9 $DWGCODEPAGE 3 {}", version, page)),
                                     {}, {typed});
    EXPECT_EQ(drawing.lines.at(0).name, name);
    EXPECT_THAT(drawing.notes, IsEmpty());
  }
  EXPECT_THAT(read_dxf(dxf("0 LINE 11 600 8 a\xED", 6, "9 $ACADVER 1 AC1024"), {}, {}).notes,
              Contains(AllOf(HasSubstr("UTF-8"), HasSubstr("a%ED"))));
}

TEST(SurveyPoints, HaveTheirHeightsReadOrTheColumnNamed) {
  const auto under = [](std::string_view titles, std::string_view more = "") {
    return network_of(
        fmt::format("Tunnel,Easting (m),Northing,{0}\nshaft,0,0,900{1}\nshaft,0,0,300{1}\n"
                    "a,0,0,600{1}\na,500,0,600{1}\nb,0,0,300{1}\nb,500,0,300{1}\n",
                    titles, more));
  };
  for (const char* title :
       {"Height", "Elev", "Elev.", "Elevation (m)", "Z [m]", "z_m", "RL (mAHD)", "Altitude"})
    EXPECT_NEAR(under(title).length_m, 1600, 1e-6) << title;
  EXPECT_THAT(under("Height").notes, Contains(HasSubstr("'Height' is taken for z")));
  const Network both = under("Elevation (m),Height", ",4.5");
  EXPECT_NEAR(both.length_m, 1600, 1e-6);
  EXPECT_THAT(both.notes, Contains(HasSubstr("not used: 'Height'")));
  EXPECT_THAT(under("Kote").notes,
              AllOf(Contains(HasSubstr("not used: 'Kote'")), Contains(HasSubstr("'shaft'"))));
  EXPECT_THAT(under("Z error").notes, Contains(HasSubstr("not used: 'Z error'")));
  EXPECT_THAT(refusal([&] { under("Z (ft)"); }), HasSubstr("'Z (ft)' is not in the unit"));
}

TEST(SurveyPoints, NameATitleThatMayHaveAnUnknownUnit) {
  const auto drawing = [](std::string_view title) {
    return read_survey_points(fmt::format("tunnel,x,y,{}\na,0,0,0\na,90,0,9\n", title), 1);
  };
  for (const char* title : {"Z (fathoms)", "Elevation [ch]", "Z (')", "RL (м)", "Z\u2019", "Z\u2032",
                            "RL (in AHD)", "Z (ft above 0 m)"}) {
    const auto named = Contains(HasSubstr(fmt::format("No known unit is in '{}'", title)));
    EXPECT_THAT(drawing(title).notes, named);
    std::vector<std::string> notes;
    read_sensors(fmt::format("name,x,y,{},stamps_per_s\ngas,0,0,0,1\n", title), drawing("z"), &notes);
    EXPECT_THAT(notes, named);
  }
  for (const char* title : {"Z", "Elev.", "Z (metre)", "RL (m AHD)", "z,Depth (fathoms)"})
    EXPECT_THAT(drawing(title).notes, IsEmpty()) << title;
  for (const char* title : {"Z (in)", "Z (in ft)"})
    EXPECT_THAT(refusal([&] { drawing(title); }), HasSubstr("is not in the unit")) << title;
}

TEST(SurveyPoints, NameOneTunnelHoweverItsAccentsAreEncoded) {
  const Drawing drawing = read_survey_points("tunnel,x,y\nval\u00E9e,0,0\nvale\u0301e,90,0\n", 1);
  EXPECT_EQ(read_sensors("name,place,stamps_per_s\ngas,vale\u0301e@30,1\n", drawing).at(0).position,
            (Point{30, 0, 0}));
}

TEST(SurveyPoints, InDegreesAreRefusedButALoneShaftIsNot) {
  for (const char* rows :
       {"a,121.45,-30.75,380\na,121.4686,-30.75,132", "a,-30.75,121.45,0\na,-30.76,121.45,0"})
    EXPECT_THAT(refusal([&] { network_of(fmt::format("tunnel,x,y,z\n{}", rows)); }),
                HasSubstr("like degrees"));
  for (const char* rows : {"a,10,10,0\na,10,10,-600", "a,412000,6570000,0\na,412000.2,6570000,-600"})
    EXPECT_NEAR(network_of(fmt::format("tunnel,x,y,z\n{}", rows)).length_m, 600, 1e-3);
}

}  // namespace
}  // namespace meshtime::planning
