#include "device/node/device.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "device/record/test_disk.h"
#include "device/roster/test_mine.h"
#include "verify/verify.h"

namespace meshtime {
namespace {

/// Whole devices that all hear each other, with perfect clocks and instant disks.
class Room {
 public:
  static constexpr DeviceId kDevices = 6;

  Room() {
    for (DeviceId device = 0; device < kDevices; ++device) start(device);
  }

  void start(DeviceId device) {
    const Identity identity{device, ++boots_, test_key(device), mine.roster};
    started_.at(device) = now_;
    devices.at(device) =
        std::make_unique<Device>(identity, Counter{}, CalendarTime{1'800'000'000 * kSecond + now_});
  }

  [[nodiscard]] Counter now(DeviceId device) const { return {now_ - started_.at(device)}; }

  void run(Nanos span) {
    for (const Nanos end = now_ + span; now_ < end; now_ += kMillisecond) {
      for (; !in_air_.empty() && in_air_.begin()->first <= now_; in_air_.erase(in_air_.begin())) {
        const auto& [arrives, frame] = *in_air_.begin();
        for (DeviceId to = 0; to < kDevices; ++to) {
          if (to != frame.first)
            devices.at(to)->on_frame(frame.second, now(to) - (now_ - arrives), now(to), 0);
        }
      }
      for (DeviceId device = 0; device < kDevices; ++device) serve(device);
    }
  }

  StampResult stamp(DeviceId device, Nanos ago = 0) {
    last_ = {.error = "no answer"};
    devices.at(device)->stamp({.digest = sha256(bytes_of(std::to_string(now_))), .at = now(device) - ago},
                              now(device));
    // Just after a start, it has yet to meet the neighbours that hold its copies.
    run((now(device).ns < kSecond ? 1200 : 200) * kMillisecond);
    return last_;
  }

  [[nodiscard]] const StampResult& last() const { return last_; }

  TestMine mine{kDevices};
  std::array<std::unique_ptr<Device>, kDevices> devices;
  std::array<TestDisk, kDevices> disks;

 private:
  void serve(DeviceId number) {
    Device& device = *devices.at(number);
    if (device.next_timer() <= now(number)) device.on_timer(now(number));
    const DeviceOutput output = std::exchange(device.output(), {});
    for (const OutgoingFrame& frame : output.frames) {
      const Nanos delay = mine.roster->rules().ratings.floor(frame.bytes.size()) + kMicrosecond;
      in_air_.emplace(now_ + delay, std::pair(number, frame.bytes));
      if (frame.stamp_token != 0) device.on_sent(frame.stamp_token, now(number), frame.bytes.size());
    }
    for (const DiskRequest& request : output.disk)
      device.on_disk(disks.at(number).apply(request), now(number));
    if (!output.stamps.empty()) last_ = output.stamps.back();
  }

  Nanos now_ = 0;
  BootId boots_ = 0;
  std::array<Nanos, kDevices> started_{};
  std::multimap<Nanos, std::pair<DeviceId, Bytes>> in_air_;
  StampResult last_;
};

TEST(Device, EveryStampVerifiesFromItsRecordAndOutlivesTheDisk) {
  Room room;
  std::vector<StampResult> issued{room.stamp(0)};
  EXPECT_EQ(issued[0].answer.status, Status::unsynchronized);
  room.run(60 * kSecond);
  for (int i = 0; i < 30; ++i) issued.push_back(room.stamp(0, i % 3 * 5 * kSecond));
  EXPECT_EQ(issued.back().answer.status, Status::synchronized);

  room.disks[0] = {};
  room.start(0);
  while (!room.devices[0]->log_report(room.now(0)).head_confirmed) {
    ASSERT_FALSE(room.devices[0]->answer(room.now(0)).time);
    ASSERT_FALSE(room.devices[0]->outlook(room.now(0)).at(room.now(0)).time);
    room.run(10 * kMillisecond);
  }
  EXPECT_EQ(find_record(room.disks[0].view(), issued.back().id), issued.back().record);
  room.run(10 * kSecond);

  Verifier verifier(room.mine.roster);
  for (const StampResult& result : issued) {
    EXPECT_EQ(verifier.verify(result.record).stamp().answer, result.answer) << result.error;
    EXPECT_EQ(find_record(room.disks[0].view(), result.id), result.record);
  }
}

TEST(Device, ANewEraIsARestartWhetherItIsHeardOrReadFromTheDisk) {
  Room room;
  room.run(10 * kSecond);
  const StampResult before = room.stamp(0);
  const RosterPtr next = RosterAuthority(room.mine.authority, TrueTime{1'800'000'010 * kSecond})
                             .new_era(*room.mine.roster, std::array{0U, 1U, 2U, 3U});
  Device& first = *room.devices[0];
  first.stamp({.ticket = 7, .at = room.now(0)}, room.now(0));
  EXPECT_FALSE(first.offer_roster(next->section(next->version()), room.now(0)));
  EXPECT_EQ(first.output().restarted, first.boot());
  EXPECT_NE(first.boot(), before.answer.boot);
  ASSERT_EQ(first.output().stamps.size(), 1U);
  EXPECT_EQ(first.output().stamps[0].ticket, 7U);
  EXPECT_THAT(first.output().stamps[0].error, testing::HasSubstr("new era"));

  room.run(20 * kSecond);
  EXPECT_GT(room.devices[5]->answer(room.now(5)).boot, Room::kDevices);
  EXPECT_EQ(find_record(room.disks[0].view(), before.id), before.record);
  EXPECT_EQ(Verifier(next).verify(room.stamp(0).record).stamp().answer.boot, first.boot());

  room.start(5);
  const BootId started = room.devices[5]->boot();
  room.run(kMillisecond);
  EXPECT_EQ(room.devices[5]->roster()->era().number, 1U);
  EXPECT_NE(room.devices[5]->boot(), started);
}

TEST(Device, ARecordThatIsAskedForAsANewEraBeginsIsStillGiven) {
  Room room;
  room.run(10 * kSecond);
  const StampResult issued = room.stamp(0);
  const RosterPtr next = RosterAuthority(room.mine.authority, TrueTime{1'800'000'010 * kSecond})
                             .new_era(*room.mine.roster, std::array{0U, 1U, 2U, 3U});
  Device& first = *room.devices[0];
  first.get(7, issued.id, room.now(0));
  EXPECT_FALSE(first.offer_roster(next->section(next->version()), room.now(0)));
  ASSERT_NE(first.boot(), issued.answer.boot);
  room.run(kSecond);
  EXPECT_EQ(room.last().ticket, 7U);
  EXPECT_EQ(room.last().record, issued.record) << room.last().error;
}

TEST(Device, AKeyThatIsRevokedWithANewEraIsShutOutWhileTheEraWaitsForForecasts) {
  Room room;
  room.run(60 * kSecond);
  Device& device = *room.devices[0];
  const BootId boot = device.boot();
  ASSERT_THAT(device.report(room.now(0)).forecast, testing::Not(testing::IsEmpty()));
  RosterAuthority authority(room.mine.authority, TrueTime{1'800'000'060 * kSecond});
  const RosterPtr revoked = authority.revoke(*room.mine.roster, std::array{5U});
  const RosterPtr next = authority.new_era(*revoked, std::array{0U, 1U, 2U, 3U});
  Writer updates;
  for (const RosterPtr& each : {revoked, next}) updates.raw(each->section(each->version()));
  ASSERT_FALSE(device.offer_roster(updates.view(), room.now(0)));
  room.run(2 * kSecond);
  ASSERT_EQ(device.boot(), boot);
  EXPECT_EQ(std::ranges::count(device.report(room.now(0)).neighbours, 5U, &NeighbourReport::device), 0);
  const auto stamp = Verifier(next).verify(room.stamp(0).record).stamp();
  EXPECT_EQ(std::pair(stamp.answer.era.number, stamp.answer.status), std::pair(0U, Status::synchronized));
}

TEST(Device, WithLittleMemoryItKeepsTimeAndFinishesItsStampsButTakesOnNothing) {
  Room room;
  room.run(60 * kSecond);
  Device& tight = *room.devices[0];
  tight.stamp({.at = room.now(0)}, room.now(0));
  tight.set_spare_memory(1'000);
  tight.stamp({.ticket = 1, .at = room.now(0)}, room.now(0));
  EXPECT_THAT(tight.output().stamps.at(0).error, testing::HasSubstr("short of memory"));
  tight.set_spare_memory(0);
  room.run(kSecond);
  EXPECT_EQ(room.last().error, "");
  EXPECT_EQ(room.last().copies, 3);
  EXPECT_THAT(room.stamp(0).error, testing::HasSubstr("short of memory"));
  EXPECT_THAT(tight.offer_roster({}, room.now(0)).why(), testing::HasSubstr("short of memory"));

  const std::uint64_t copied = tight.log_report(room.now(0)).copy_bytes;
  for (DeviceId other = 1; other < Room::kDevices; ++other) {
    room.stamp(other);
    room.run(10 * kSecond);
    EXPECT_EQ(room.last().error, "") << other;
    EXPECT_GE(room.last().copies, 3) << other;
  }
  EXPECT_EQ(tight.log_report(room.now(0)).copy_bytes, copied);
  EXPECT_EQ(tight.answer(room.now(0)).status, Status::synchronized);
  tight.set_spare_memory(1'000);
  EXPECT_EQ(room.stamp(0).error, "");
}

TEST(Device, ARevokedDeviceRefusesToStampAndAssuresNothing) {
  Room room;
  room.run(60 * kSecond);
  ASSERT_EQ(room.devices[0]->answer(room.now(0)).status, Status::synchronized);
  const RosterPtr newer =
      RosterAuthority(room.mine.authority, TrueTime{}).revoke(*room.mine.roster, std::array{0U});
  EXPECT_FALSE(room.devices[0]->offer_roster(newer->section(newer->version()), room.now(0)));
  EXPECT_THAT(room.stamp(0).error, testing::HasSubstr("revoked"));
  Device& device = *room.devices[0];
  const Counter now = room.now(0);
  EXPECT_EQ(device.answer(now).reason, Reason::revoked);
  EXPECT_EQ(device.outlook(now).at(now).reason, Reason::revoked);
  EXPECT_THAT(device.report(now).forecast, testing::IsEmpty());
  device.stamp({.ticket = 7, .at = now, .retry_key = RetryKey{}}, now);
  room.run(kSecond);
  EXPECT_EQ(room.last().ticket, 7U);
  EXPECT_THAT(room.last().error, testing::HasSubstr("revoked"));
  EXPECT_FALSE(room.last().in_doubt) << "its key is known to be unused";
  room.run(200 * kSecond);
  EXPECT_EQ(device.answer(room.now(0)).reason, Reason::revoked);
}

}  // namespace
}  // namespace meshtime
