#include "verify/corroboration.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/base/error.h"
#include "device/record/test_entries.h"
#include "device/record/testimony.h"
#include "verify/verify.h"

namespace meshtime {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Nanos kToday = 1'800'000'000 * kSecond;
constexpr Counter kNow{100 * kSecond};
constexpr Nanos kHalfWidth = 100 * kMicrosecond;

Answer answer_at(Counter reading, Nanos error = 0) {
  const Nanos time = kToday + reading.ns + error;
  const Interval<MeshTime> around{{time - kHalfWidth}, {time + kHalfWidth}};
  return {.counter = reading,
          .interval = around,
          .group = 9,
          .group_interval = around,
          .true_interval = {{{around.earliest.ns}, {around.latest.ns}}}};
}

/// From a holder that gets the entry 20 ms after `kNow`.
Receipt receipt_of(const Entry& entry, DeviceId holder, Nanos error = 0) {
  const auto own = [&](Counter reading) { return answer_at(reading, error); };
  return testify(entry, entry_hash(encode_payload(entry), ed25519()), holder, own(kNow + 20 * kMillisecond),
                 own);
}

Corroboration hear(const Answer& stated, const std::vector<Nanos>& holders_errors) {
  const Entry entry{.stamps = {{.answer = answer_at(kNow - kSecond)}, {.answer = stated}}};
  std::vector<Receipt> receipts;
  receipts.reserve(holders_errors.size());
  for (const Nanos error : holders_errors)
    receipts.push_back(receipt_of(entry, static_cast<DeviceId>(receipts.size() + 1), error));
  return corroborate(entry, 1, receipts.at(0).hash, receipts);
}

TEST(Corroboration, TwoSoundHoldersBoundAStampAndItsBackdating) {
  const Corroboration found = hear(answer_at(kNow), {-30'000, 50'000});
  EXPECT_THAT(found.vouching, ElementsAre(1, 2));
  EXPECT_EQ(found.bounds.interval,
            (Interval<MeshTime>{{kToday + kNow.ns - 130'000}, {kToday + kNow.ns + 150'000}}));
  EXPECT_GE(found.most_backdated, 20 * kMillisecond);
  EXPECT_LE(found.most_backdated, 23 * kMillisecond);
  EXPECT_EQ(found.dispute(*TestMine(3).roster) + found.lateness(), "");
  EXPECT_EQ(hear(answer_at(kNow), {0}).bounds.interval, answer_at(kNow).interval);
}

TEST(Corroboration, TwoHoldersRefuteAMoveOnAnyScaleAndOneOnlyDisputesIt) {
  for (const Nanos error : {-10 * kSecond, -300 * kMicrosecond, 300 * kMicrosecond}) {
    const Answer moved = answer_at(kNow, error);
    EXPECT_TRUE(hear({.counter = kNow, .interval = moved.interval}, {0, 0}).refutes());
    EXPECT_TRUE(
        hear({.counter = kNow, .group = 9, .group_interval = moved.group_interval}, {0, 0}).refutes());
    EXPECT_TRUE(hear({.counter = kNow, .true_interval = moved.true_interval}, {0, 0}).refutes());
    const Corroboration one_liar = hear(answer_at(kNow), {0, error});
    EXPECT_THAT(one_liar.contradicting, ElementsAre(2));
    EXPECT_FALSE(one_liar.refutes());
  }
}

TEST(Corroboration, AnOldReadingShowsAndAFutureOneIsRefuted) {
  const Corroboration old = hear(answer_at(kNow - 10 * kSecond), {0, 0});
  EXPECT_FALSE(old.refutes());
  EXPECT_GE(old.most_backdated, 10 * kSecond);
  EXPECT_THAT(old.lateness(), HasSubstr("10.0"));
  EXPECT_TRUE(hear(answer_at(kNow + kSecond), {0, 0}).refutes());
  EXPECT_TRUE(hear({.counter = kNow + kSecond}, {0, 0}).refutes());
}

TEST(Corroboration, NobodyVouchesForATrueTimeThatOnlyTheIssuerHas) {
  const Entry entry{.stamps = {{.answer = answer_at(kNow)}}};
  std::array receipts{receipt_of(entry, 1), receipt_of(entry, 2)};
  for (Receipt& receipt : receipts) receipt.reading.true_interval.reset();
  const Corroboration found = corroborate(entry, 0, receipts[0].hash, receipts);
  EXPECT_THAT(found.vouching, ElementsAre());
  EXPECT_TRUE(found.bounds.interval);
}

TEST(Corroboration, ErasAreNotCompared) {
  Answer stated{.counter = kNow, .era = {1}, .interval = answer_at(kNow, 3600 * kSecond).interval};
  const Corroboration found = hear(stated, {0, 0});
  EXPECT_THAT(found.contradicting, ElementsAre());
  EXPECT_THAT(found.vouching, ElementsAre());
}

TEST(Verify, CountsEachHolderOnceAndOnlyWithItsOwnKeyAtThatDate) {
  const TestMine mine(4);
  const Entry entry = untimed_entry(*mine.roster);
  Entry other = entry;
  other.stamps[0].digest = {9};
  const auto signed_by = [&](DeviceId holder, DeviceId key) {
    Receipt receipt = receipt_of(other, holder);
    receipt.signature = ed25519().sign(test_key(key), signed_bytes(receipt));
    return receipt;
  };
  const auto verify = [&](const RosterPtr& roster, const Receipt& second) {
    return verify_record(signed_record(entry, test_key(1)), roster, std::array{signed_by(2, 2), second});
  };
  EXPECT_THROW(verify(mine.roster, signed_by(3, 3)), NotProven);
  EXPECT_THAT(verify(mine.roster, signed_by(2, 2)).corroboration.dispute(*mine.roster),
              HasSubstr("another entry"));
  EXPECT_THAT(verify(mine.roster, signed_by(3, 2)).caution, HasSubstr("signature is false"));
  EXPECT_THAT(verify(mine.roster, signed_by(1, 1)).caution, HasSubstr("set aside"));

  const RosterAuthority in_july(mine.authority, TrueTime{kToday + 15'000'000 * kSecond});
  const RosterPtr rotated = in_july.rotate(*mine.roster, std::array{NewKey{3, test_key(9).public_key}});
  EXPECT_THAT(verify(rotated, signed_by(3, 9)).caution, HasSubstr("came in"));
  const RosterAuthority before(mine.authority, TrueTime{kToday - kSecond});
  EXPECT_THAT(verify(before.revoke(*mine.roster, std::array{3U}), signed_by(3, 3)).caution,
              HasSubstr("revoked"));
}

}  // namespace
}  // namespace meshtime
