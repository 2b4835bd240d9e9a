#include "device/groups/news/line_teller.h"

#include <gmock/gmock.h>

#include <set>

#include "device/groups/test_scene.h"

namespace meshtime {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// It follows a group with devices 1 and 2, which have every line.
class TellingLines : public testing::Test, protected TestScene {
 protected:
  TellingLines() {
    follow({1, 2}, datum);
    for (auto& [device, speaker] : speakers) speaker.serials = serials_of(datum);
  }

  std::vector<Telling> next_beacon(std::size_t bytes = 1'000) {
    round();
    return beacon({bytes});
  }
  std::vector<Telling> beacon(Room room) {
    News news{{.orphan = false, .rank = summarize(datum, roster()).rank}};
    teller.fill(news, {.followed = &datum}, peers, room, now);
    EXPECT_LE(encode(news).size(), room.bytes);
    return news.tellings;
  }
  /// The members whose lines the next beacon tells.
  std::vector<std::size_t> told(std::size_t bytes = 1'000) {
    std::vector<std::size_t> members;
    for (const Telling& telling : next_beacon(bytes)) {
      for (std::size_t m = 0; m < kMaxMembers; ++m) {
        if (!telling.lines[m].empty()) members.push_back(m);
      }
    }
    return members;
  }
  void draw_next_line(std::size_t member) {
    datum.lines[member] = restated(datum, now + kSegment).lines[member];
  }
  void catch_up(DeviceId device) { speakers[device].serials = serials_of(datum); }

  Datum datum = group(20, {.pedigree = Pedigree::calendar});
  LineTeller teller{pace.period};
};

TEST_F(TellingLines, ANewLineIsToldUntilEveryNeighbourShowsThatItHasIt) {
  EXPECT_THAT(told(), IsEmpty());
  draw_next_line(2);
  EXPECT_THAT(told(), ElementsAre(2));
  catch_up(1);
  EXPECT_THAT(told(), ElementsAre(2));
  EXPECT_THAT(teller.audience(), ElementsAre(2));
  catch_up(2);
  EXPECT_THAT(told(), IsEmpty());
}

TEST_F(TellingLines, VehiclesThatLackALineAreToldEightAtATimeInTurn) {
  const DeviceId first = roster().size();
  std::vector<RosterEntry> vehicles;
  for (DeviceId device = first; device < first + 20; ++device) {
    vehicles.push_back({.key = test_key(device).public_key, .vehicle = true});
    follow({device}, datum);
    catch_up(device);
  }
  mine.roster = RosterAuthority(mine.authority, {}).enrol(roster(), vehicles);
  draw_next_line(2);
  for (const DeviceId device : {1U, 2U, first}) catch_up(device);
  std::set<DeviceId> readers;
  for (int beacon = 0; beacon < 3; ++beacon) {
    round();
    News news{{.orphan = false}};
    teller.fill_for_vehicles(
        news, {.followed = &datum, .neighbourhood = &neighbourhood}, peers,
        {.bytes = 1'000, .out_of_turn = true, .acknowledged = true, .for_vehicles = true}, now);
    EXPECT_FALSE(news.tellings.at(0).lines[2].empty());
    EXPECT_EQ(teller.audience().size(), 8U);
    readers.insert(teller.audience().begin(), teller.audience().end());
  }
  EXPECT_EQ(readers.size(), 19U);
  EXPECT_FALSE(readers.contains(first));
}

TEST_F(TellingLines, AFixedNewcomerIsHeardThoughVehiclesFillTheTable) {
  speakers.clear();
  peers.clear();
  const DeviceId first = roster().size();
  std::vector<RosterEntry> vehicles;
  for (DeviceId device = first; device < first + kMaxNeighbours; ++device) {
    vehicles.push_back({.key = test_key(device).public_key, .vehicle = true});
    follow({device}, datum);
  }
  mine.roster = RosterAuthority(mine.authority, {}).enrol(roster(), vehicles);
  round();
  speakers.clear();
  now = now + pace.silence;
  follow({3}, datum);
  round();
  EXPECT_NE(peers.find(3), nullptr);
}

TEST_F(TellingLines, ANeighbourThatIsAheadIsToldNothing) {
  speakers[1].serials = serials_of(restated(datum, now + kSegment));
  EXPECT_THAT(told(), IsEmpty());
}

TEST_F(TellingLines, OnlyTheChangeIsToldUnlessSomebodyLacksTheLineBefore) {
  const std::optional<Line> last = datum.lines[0];
  told();
  draw_next_line(0);
  const Bytes change = next_beacon().at(0).lines[0];
  EXPECT_EQ(decode_line(change, last, datum.charter.born), datum.lines[0]);
  speakers[2].serials->at(0) = 0;
  const Bytes whole = next_beacon().at(0).lines[0];
  EXPECT_EQ(decode_line(whole, std::nullopt, datum.charter.born), datum.lines[0]);
  EXPECT_LT(change.size(), whole.size());
}

TEST_F(TellingLines, InASmallFrameTheLinesTakeTurns) {
  speakers[1].serials = Serials{};
  const std::size_t one_line =
      encode(News{}).size() + encode_line(datum.lines[0].value(), {}, datum.charter.born).size() + 6;
  for (const std::size_t member : {0U, 1U, 2U, 3U, 0U}) EXPECT_THAT(told(one_line), ElementsAre(member));
  EXPECT_FALSE(teller.held_back());
  EXPECT_THAT(told(one_line - 10), IsEmpty());
  EXPECT_TRUE(teller.held_back());
}

TEST_F(TellingLines, ALineTooLongForItsTurnGoesAtOnceAndIsRepeatedTwice) {
  EXPECT_THAT(told(encode(News{}).size() + 4), IsEmpty());
  EXPECT_FALSE(teller.has_long_news({&datum}, peers));
  draw_next_line(2);
  EXPECT_TRUE(teller.has_long_news({&datum}, peers));
  for (const bool again : {true, true, false}) {
    EXPECT_FALSE(beacon({.bytes = 1'000, .more_to_spare = true, .out_of_turn = true}).at(0).lines[2].empty());
    EXPECT_EQ(teller.held_back(), again);
  }
  EXPECT_THAT(beacon({.bytes = 1'000, .out_of_turn = true}), IsEmpty());
}

TEST_F(TellingLines, WithFewBeaconsToSpareNothingIsRepeatedBlindly) {
  told(encode(News{}).size() + 4);
  draw_next_line(2);
  follow({3}, group(10));
  EXPECT_THAT(beacon({.bytes = 1'000, .out_of_turn = true}), testing::SizeIs(1));
  EXPECT_FALSE(teller.held_back());
}

TEST_F(TellingLines, AGroupThatWasJustLeftIsStillToldInChanges) {
  told();
  const std::optional<Line> last = datum.lines[0];
  draw_next_line(0);
  const Datum heir = group(30);
  News news{{.orphan = false}};
  teller.fill(news, {.followed = &heir, .former = &datum}, peers, {1'000}, now);
  const Telling& telling = news.tellings.at(news.tellings.size() - 1);
  ASSERT_EQ(telling.topic, LinesOf::former);
  EXPECT_EQ(telling.lines[0], encode_line(datum.lines[0].value(), last, datum.charter.born));
}

TEST_F(TellingLines, ANeighbourThatNeverCatchesUpCostsLittleButIsNeverGivenUp) {
  draw_next_line(2);
  for (int beacon = 0; beacon < 400; ++beacon) told();
  std::size_t tellings = 0;
  for (int beacon = 0; beacon < 80; ++beacon) tellings += told().size();
  // It must hear two neighbours within 20 s to believe a line.
  EXPECT_THAT(tellings, testing::AllOf(testing::Ge(5), testing::Le(12)));
}

TEST_F(TellingLines, OrphansAndLowerGroupsAreInvitedWithTheCharterButNotHigherOnes) {
  follow({3}, group(30, leased()));
  EXPECT_THAT(next_beacon(), IsEmpty());
  speakers[3].position.orphan = true;
  EXPECT_EQ(next_beacon().at(0).charter, datum.charter);
  follow({3}, group(10));
  EXPECT_THAT(told(60), IsEmpty());
  EXPECT_TRUE(teller.held_back()) << "an invitation needs a longer beacon";
  EXPECT_THAT(told(), ElementsAre(0, 1, 2, 3));
}

}  // namespace
}  // namespace meshtime
