// A stamp that carries its event, and one that is urgent.
#include <gmock/gmock.h>

#include "device/log/test_mesh.h"
#include "device/record/record.h"

namespace meshtime {
namespace {

std::uint64_t ask(LogMesh& mesh, StampRequest request) {
  request.ticket = ++mesh.last_ticket;
  request.at = mesh.nodes[0].counter();
  mesh.nodes[0].log->stamp(request, mesh.nodes[0].now());
  return request.ticket;
}

TEST(CarriedData, ReachesHoldersAndTheArchiveWholeOrIsRefusedWithTheCause) {
  LogMesh mesh(6, 1, {5}, 2);
  std::vector<StampResult> issued;
  for (const std::size_t size : {0U, 1U, 32U, 33U, 256U}) {
    const Bytes data(size, 0x80);
    issued.push_back(mesh.await(ask(mesh, {.data = data})));
    EXPECT_EQ(decode_record(issued.back().record).stamp().data, data);
    EXPECT_EQ(mesh.disks_with(issued.back()), 3);
    EXPECT_EQ(issued.back().delivered, false);
  }
  for (int i = 0; i < 100; ++i) ask(mesh, {.label = std::string(64, 'a'), .data = Bytes(256, 1)});
  for (std::uint64_t i = 0; i < 100; ++i) issued.push_back(mesh.await(mesh.last_ticket - i));
  EXPECT_THAT(mesh.await(ask(mesh, {.data = Bytes(257)})).error, testing::HasSubstr("at most 256 bytes"));
  mesh.run(120 * kSecond);
  EXPECT_EQ(mesh.archived(5, issued), issued.size());
  EXPECT_EQ(mesh.get(0, issued[0].id).delivered, true);
  EXPECT_EQ(mesh.get(1, issued[0].id).delivered, std::nullopt);
}

TEST(UrgentStamp, OvertakesAFloodThatHasOthersRefused) {
  LogMesh mesh(4);
  while (!mesh.results.contains(mesh.last_ticket) && mesh.nodes[0].log->output().stamps.empty())
    mesh.stamp(0);
  const StampResult alarm = mesh.await(ask(mesh, {.urgent = true}));
  ASSERT_EQ(alarm.error, "");
  const Entry entry = decode_record(alarm.record).entry;
  EXPECT_TRUE(alarm.urgent && entry.is_urgent());
  EXPECT_EQ(entry.stamps.size(), 1);
  EXPECT_EQ(entry.seq, 0);
}

TEST(UrgentStamp, MakesNoStampThatWaitedForTheDiskSeemBackdated) {
  LogMesh mesh(4);
  mesh.nodes[0].stalled = true;
  for (int i = 0; i < 40; ++i) {
    ask(mesh, {.urgent = i == 39});
    mesh.run(6 * kSecond);
  }
  mesh.nodes[0].stalled = false;
  mesh.run(30 * kSecond);
  const Record alarm = decode_record(mesh.results.at(mesh.last_ticket).record);
  EXPECT_EQ(alarm.entry.stamps.size(), 1);
  for (const auto& [ticket, result] : std::exchange(mesh.results, {})) {
    const Record record = decode_record(mesh.get(0, result.id).record);
    EXPECT_TRUE(record.id() < alarm.id() ||
                alarm.stamp().answer.counter - record.stamp().answer.counter <= kInDoubtAfter);
  }
}

TEST(UrgentStamp, PastItsRationKeepsItsMarkButOvertakesNothing) {
  LogMesh mesh(4);
  Nanos urgent = 0;
  for (const Nanos began = mesh.now; mesh.now - began < 100 * kSecond + kSecond; mesh.run(kSecond / 4)) {
    const auto [result, went_first] = mesh.alarm(0);
    ASSERT_TRUE(result.urgent && decode_record(result.record).stamp().urgent);
    urgent += went_first ? 1 : 0;
  }
  EXPECT_EQ(urgent, kUrgentAtOnce + 100 * kSecond / kUrgentEvery);
}

}  // namespace
}  // namespace meshtime
