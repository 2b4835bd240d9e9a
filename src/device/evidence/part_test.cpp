#include "device/evidence/part.h"

#include <gtest/gtest.h>

#include "device/bounds/test_group.h"
#include "device/evidence/kept_bearing.h"
#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

constexpr Exact kNow = 305e9L;
constexpr Nanos kTerm = 12 * kSecond;

class LaterParts : public testing::Test {
 protected:
  LaterParts() {
    for (auto& line : datum.lines) line.value().exact_until = time() + 50 * kSecond;
    datum.charter.parent = {7, 7};
    datum.charter.guards = {4, 5, 6, 7, 9};
    datum.charter.term = kTerm;
  }

  void make_fork() {
    for (Member& member : datum.charter.members) member.boot = 0;
    datum.charter.fork = {20 * kSecond, 35 * kMicrosecond, 8 * kPpm, true, false, {250, -500, 0, 31'000}};
  }
  [[nodiscard]] MeshTime time() const { return {std::llround(group.time(kNow)) / kSecond * kSecond}; }
  [[nodiscard]] Checked<PartPtr> opened_datum() const {
    return read_part(encode_part(Role::group, datum), *mine.roster);
  }
  [[nodiscard]] Checked<Answer> answer(DeviceId device, Nanos reading) const {
    const Mark mark{{reading}, Interval<MeshTime>{time(), time()}.widened(2 * kSecond)};
    const std::array parts{opened_datum().value, read_part(encode_part(mark), *mine.roster).value,
                           read_part(encode_part(Role::group, bearing), *mine.roster).value};
    return answer_from(parts, {device, 1, {reading}, time()}, *mine.roster);
  }

  Random random{1};
  TestMine mine{10};
  TestGroup group{1, {}, {}, random};
  Datum datum = group.datum(kNow);
  Bearing bearing = group.bearing(group.clocks[2], kNow, 50 * kMicrosecond);
};

TEST_F(LaterParts, ACharterComesBackWholeAndItsNameCoversEveryField) {
  make_fork();
  const auto opened = opened_datum();
  ASSERT_TRUE(opened.value);
  EXPECT_EQ(std::get<DatumPart>(opened.value->content).datum->charter, datum.charter);
  const GroupId name = group_of(datum.charter, *mine.roster);
  EXPECT_EQ(group_in(encode_part(Role::group, datum), *mine.roster), name);
  std::vector<Charter> others(7, datum.charter);
  others[0].guards[4] = 8;
  others[1].term += kSecond;
  others[2].fork.value().ago += kSecond;
  others[3].fork.value().error += kMicrosecond;
  others[4].fork.value().notice_ppb += kPpm;
  others[5].fork.value().on_truth = true;
  others[6].fork.value().slopes_ppb[3] += Fork::kSlopeUnitPpb;
  for (const Charter& other : others) EXPECT_NE(group_of(other, *mine.roster), name);
}

TEST_F(LaterParts, GuardsAreFiveMoreFixedDevicesInOrderWithATerm) {
  const Charter sound = datum.charter;
  std::vector<Charter> bad(7, sound);
  bad[0].guards[0] = 3;
  bad[1].guards[1] = 4;
  bad[2].guards[4] = 10;
  bad[3].guards.pop_back();
  bad[4].term = 0;
  bad[5].term = kLongestTerm + kSecond;
  bad[6].members.pop_back();
  datum.lines[3].reset();
  EXPECT_TRUE(opened_datum().value);
  for (const Charter& charter : bad) {
    datum.charter = charter;
    EXPECT_FALSE(opened_datum().value) << &charter - bad.data();
  }
}

TEST_F(LaterParts, ALeaseLapsesATermAfterItsLastBacking) {
  EXPECT_EQ(answer(8, bearing.at).value.status, Status::holdover);
  bearing.backed = time() - kTerm;
  EXPECT_EQ(answer(8, bearing.at).value.status, Status::holdover);
  bearing.backed = bearing.backed + 2 * kSecond;
  EXPECT_EQ(answer(8, bearing.at).value.status, Status::synchronized);
  EXPECT_EQ(answer(8, bearing.at + 2 * kSecond).value.status, Status::holdover);
}

TEST_F(LaterParts, AForksMemberKnowsItsRulerOnlyByItsShift) {
  // With one ruler unknown, that of the issuer is needed.
  bearing.bounds[0].reset();
  bearing.bounds[2].reset();
  const Nanos reading = bearing.at;
  const auto unshifted = answer(2, reading).value.group_interval;
  ASSERT_TRUE(unshifted);
  bearing.shift = 0;
  EXPECT_FALSE(answer(2, reading).value.time) << "only a fork has shifts";
  make_fork();
  bearing.shift = 77 * kSecond;
  datum.lines[2].value().counter += *bearing.shift;
  EXPECT_EQ(answer(2, reading).value.group_interval, unshifted);
  EXPECT_FALSE(answer(8, reading).value.time) << "only a member has a shift";
  bearing.shift.reset();
  EXPECT_FALSE(answer(2, reading).value.group_interval);
}

TEST_F(LaterParts, HistoryKeepsTheBackingAndTheShift) {
  bearing.backed = time();
  bearing.shift = -5;
  KeptBearing kept(std::make_shared<const Bearing>(bearing), std::make_shared<const MineRules>());
  ASSERT_TRUE(kept.pack());
  kept.unpack();
  EXPECT_EQ(encode_part(Role::other, *kept.whole()), encode_part(Role::other, bearing));
}

}  // namespace
}  // namespace meshtime
