#include "host/daemon/alarm_board.h"

#include <gmock/gmock.h>

#include "device/record/archive_rows.h"
#include "device/record/test_entries.h"

namespace meshtime {
namespace {

class AlarmBoardTest : public testing::Test {
 protected:
  static constexpr DeviceId kDevices = 80;

  AlarmBoardTest() {
    std::vector<RosterEntry> entries;
    entries.reserve(kDevices);
    for (DeviceId device = 0; device < kDevices; ++device) entries.push_back({test_key(device).public_key});
    roster = open_roster(build_roster(test_key(~0U), {}, entries));
  }

  /// An ordinary stamp and `count` urgent ones, all of time 0, reach the gateway.
  void raise(std::size_t gateway, DeviceId device, std::size_t count = 1,
             std::optional<DeviceId> signer = {}) {
    Entry entry{.log = {device, 7}, .seq = seq++, .terms = terms_of(*roster)};
    entry.stamps.assign(count + 1, {.digest = sha256(data),
                                    .answer = {.boot = 7, .time = MeshTime{}},
                                    .label = label,
                                    .data = data,
                                    .urgent = true});
    entry.stamps[0].urgent = false;
    entry.signature =
        ed25519().sign(test_key(signer.value_or(device)), signed_bytes(device, encode_payload(entry)));
    const std::vector<Blob> blobs = blobs_of(entry, ed25519());
    ArchiveBatch batch{.log = entry.log,
                       .rows = {{entry_key(entry.log, entry.seq), pack_entry(entry, blobs)}}};
    for (const Blob& blob : blobs)
      batch.rows.push_back({blob_key(entry.log, entry.seq, blob.tag), *blob.bytes});
    batches.push_back(batch);
    now = now + kMillisecond;
    for (int time = 0; time < 2; ++time) boards.at(gateway).take(batch, *roster, present, now);
  }

  void talk(int seconds, int loss_percent) {
    for (int step = 0; step < 4 * seconds; ++step, now = now + kSecond / 4) {
      for (DeviceId from = 0; from < 3; ++from) {
        for (const auto& [to, bytes] : boards[from].run({(from + 1) % 3, (from + 2) % 3}, now)) {
          EXPECT_LT(bytes.size(), 1400);
          if (random.below(100) >= loss_percent) boards[to].take({from, bytes}, *roster, present, now);
        }
      }
    }
  }

  std::vector<ipc::Alarm> at(std::size_t gateway) {
    boards[gateway].review(*roster, present(), now);
    return boards[gateway].list(now).alarms;
  }

  RosterPtr roster;
  std::vector<AlarmBoard> boards{AlarmBoard(1), AlarmBoard(2), AlarmBoard(3)};
  Random random{1};
  HostTime now;
  Seq seq = 0;
  std::string label = "gas";
  std::vector<ArchiveBatch> batches;
  Bytes data{0, '<', 255};
  std::function<Answer()> present = [this] {
    return Answer{.era = roster->era().id(), .time = MeshTime{now.ns}};
  };
};

TEST_F(AlarmBoardTest, OnlyASignedUrgentStampOfTheLastDayIsShownAndOnlyOnce) {
  raise(0, 4, 1, 5);
  raise(0, 5);
  talk(1, 0);
  ASSERT_EQ(at(2).size(), 1);
  EXPECT_EQ(at(2)[0].data, (Bytes{0, '<', 255}));
  EXPECT_EQ(at(2)[0].device, 5);
  now = now + AlarmBoard::kKeptFor;
  raise(0, 6);
  talk(1, 0);
  EXPECT_THAT(at(2), testing::IsEmpty());
  EXPECT_EQ(boards[2].arrived(), 1);
}

TEST_F(AlarmBoardTest, EveryGatewayComesToHaveAllThroughLossAndAnEmptyDisk) {
  for (DeviceId device = 0; device < 60; ++device) raise(device % 2, device, 5);
  talk(2, 100);
  boards[2] = AlarmBoard(4);
  talk(30, 40);
  for (std::size_t gateway = 0; gateway < 3; ++gateway) EXPECT_EQ(at(gateway).size(), 300);
  EXPECT_EQ(boards[2].arrived(), 300);
}

TEST_F(AlarmBoardTest, AGatewayCanNeitherMakeUpAnAlarmNorAlterOneNorPassAnOldOneOffAsNew) {
  raise(0, 5);
  const Bytes told = boards[0].run({1}, now).at(0).bytes;
  for (std::size_t bit = 0; bit < 8 * told.size(); ++bit) {
    Bytes altered = told;
    altered[bit / 8] ^= static_cast<std::uint8_t>(1U << bit % 8);
    boards[1] = AlarmBoard(1);
    boards[1].take({0, altered}, *roster, present, now);
    for (const ipc::Alarm& shown : at(1))
      ASSERT_EQ(std::tie(shown.id, shown.label, shown.data), std::tuple(at(0)[0].id, "gas", at(0)[0].data))
          << bit;
  }
  boards[1] = AlarmBoard(1);
  now = HostTime{} + 3600 * kSecond;
  boards[1].take({0, told}, *roster, present, now);
  EXPECT_EQ(at(1).at(0).delay, 3600 * kSecond);
  now = now + AlarmBoard::kKeptFor;
  boards[2].take({0, told}, *roster, present, now);
  EXPECT_THAT(at(2), testing::IsEmpty());
}

TEST_F(AlarmBoardTest, ALargeEntryArrivesInPiecesThoughAllThatHadItHaveRestarted) {
  data.resize(kMaxDataBytes);
  for (std::uint8_t& byte : data) byte = static_cast<std::uint8_t>(random.next());
  raise(0, 5, 16);
  ASSERT_GT(boards[0].run({1}, now).size(), 3 * 16);
  boards[1].restore(boards[0].save(now), now);
  boards[0] = boards[2] = AlarmBoard(4);
  talk(60, 10);
  EXPECT_EQ(at(2).size(), 16);
}

TEST_F(AlarmBoardTest, AllArriveAtOnceInWhateverOrderTheCableBringsTheirPieces) {
  data.resize(kMaxDataBytes);
  for (std::uint8_t& byte : data) byte = static_cast<std::uint8_t>(random.next());
  for (DeviceId device = 0; device < 6; ++device) raise(0, device, 8);
  std::vector<Bulletin> told = boards[0].run({1}, now);
  while (!told.empty()) {
    std::swap(told[random.next() % told.size()], told.back());
    boards[1].take({0, told.back().bytes}, *roster, present, now);
    told.pop_back();
  }
  EXPECT_EQ(at(1).size(), 6 * 8);
}

TEST_F(AlarmBoardTest, OneProofBringsAllTheAlarmsOfItsEntry) {
  raise(0, 5, 8);
  boards[1].take({0, boards[0].run({1}, now).at(0).bytes}, *roster, present, now);
  EXPECT_EQ(at(1).size(), 8);
}

TEST_F(AlarmBoardTest, StuckSensorsDisplaceOnlyThemselves) {
  raise(0, 0);
  for (DeviceId device = 1; device < kDevices; ++device) raise(0, device, 20);
  EXPECT_EQ(at(0).size(), AlarmBoard::kMaxAlarms);
  EXPECT_EQ(at(0).back().device, 0);
}

TEST_F(AlarmBoardTest, AFloodIsNotToldToEveryGatewayAndHoldsUpNoOtherAlarm) {
  std::size_t told = 0;
  for (int time = 0; time < 100; ++time) {
    raise(0, 1);
    told += boards[0].run({1}, now).size();
  }
  EXPECT_LT(told, 20);
  raise(0, 2);
  EXPECT_EQ(boards[0].run({1}, now).size(), 1);
}

TEST_F(AlarmBoardTest, AlarmsAgeThroughARestartByMeshTime) {
  raise(0, 3);
  boards[1].restore(boards[0].save(now + 5 * kSecond), now + 65 * kSecond);
  now = now + 65 * kSecond;
  EXPECT_EQ(boards[1].list(now).alarms.at(0).age, 5 * kSecond);
  EXPECT_EQ(at(1).at(0).age, 65 * kSecond);
}

TEST_F(AlarmBoardTest, UntilThereIsATimeTheHostsDateGivesAgesButEndsNoNews) {
  raise(0, 3);
  const Bytes saved = boards[0].save(now);
  now = now + 65 * kSecond;
  boards[1].restore(saved, now, 0, 65 * kSecond);
  EXPECT_EQ(boards[1].list(now).alarms.at(0).age, 65 * kSecond);
  boards[2].restore(saved, now, 0, 365 * AlarmBoard::kKeptFor);
  EXPECT_LT(boards[2].list(now).alarms.at(0).age, ipc::Alarm::kNewsFor);
  EXPECT_EQ(at(2).at(0).age, 65 * kSecond);
}

TEST_F(AlarmBoardTest, AnAlarmIsNewsOnEachGatewayWhenThatFirstHasIt) {
  raise(0, 3);
  now = now + 2 * ipc::Alarm::kNewsFor;
  talk(1, 0);
  EXPECT_LE(at(1).at(0).age, kSecond);
  EXPECT_GE(at(1).at(0).delay, 2 * ipc::Alarm::kNewsFor);
}

TEST_F(AlarmBoardTest, TremorsDisplaceNoGasAlarmAndNoneRingsAgainAfterARestartAndARefill) {
  raise(0, 3);
  label = "tremor";
  for (int time = 0; time < 70; ++time) raise(0, 3, 16);
  EXPECT_EQ(at(0).back().label, "gas");
  boards[1].restore(boards[0].save(now), now);
  for (const ArchiveBatch& batch : batches) boards[1].take(batch, *roster, present, now);
  EXPECT_EQ(boards[1].arrived(), 0);
  EXPECT_EQ(at(1).size(), AlarmBoard::kMaxAlarms);
}

}  // namespace
}  // namespace meshtime
