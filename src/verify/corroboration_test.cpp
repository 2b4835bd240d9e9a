#include "verify/corroboration.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/base/error.h"
#include "device/record/test_entries.h"
#include "device/record/testimony.h"
#include "verify/test_layouts.h"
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

RosterPtr surveyed(const TestLayout& layout) {
  const TestMine mine(kTestLayoutDevices);
  return RosterAuthority(mine.authority, {}).survey(*mine.roster, layout);
}

const RosterPtr& tunnel() {
  static const RosterPtr roster = surveyed(test_layouts()[0]);
  return roster;
}

Corroboration hear(const Answer& stated, const std::vector<Nanos>& holders_errors) {
  const Entry entry{.terms = terms_of(*tunnel()),
                    .stamps = {{.answer = answer_at(kNow - kSecond)}, {.answer = stated}}};
  std::vector<Receipt> receipts;
  receipts.reserve(holders_errors.size());
  for (const Nanos error : holders_errors)
    receipts.push_back(receipt_of(entry, static_cast<DeviceId>(receipts.size() + 1), error));
  return corroborate(entry, 1, receipts.at(0).hash, receipts, *tunnel());
}

TEST(Corroboration, TwoSoundHoldersBoundAStampAndItsBackdating) {
  const Corroboration found = hear(answer_at(kNow), {-30'000, 50'000});
  EXPECT_THAT(found.vouching, ElementsAre(1, 2));
  EXPECT_EQ(found.bounds.interval,
            (Interval<MeshTime>{{kToday + kNow.ns - 130'000}, {kToday + kNow.ns + 20'150'000}}));
  EXPECT_GE(found.most_backdated, 20 * kMillisecond);
  EXPECT_LE(found.most_backdated, 23 * kMillisecond);
  EXPECT_EQ(found.dispute(*TestMine(3).roster) + found.lateness(), "");
  EXPECT_EQ(hear(answer_at(kNow), {0}).bounds.interval,
            answer_at(kNow).interval->hull(*answer_at(kNow + 20 * kMillisecond).interval));
}

TEST(Corroboration, TwoHoldersRefuteAMoveOnAnyScaleAndOneOnlyDisputesIt) {
  for (const Nanos error : {-10 * kSecond, -300 * kMicrosecond, 300 * kMicrosecond}) {
    const Answer moved = answer_at(kNow, error);
    EXPECT_TRUE(hear({.counter = kNow, .interval = moved.interval}, {0, 0}).refuted);
    EXPECT_TRUE(hear({.counter = kNow, .group = 9, .group_interval = moved.group_interval}, {0, 0}).refuted);
    EXPECT_TRUE(hear({.counter = kNow, .true_interval = moved.true_interval}, {0, 0}).refuted);
    const Corroboration one_liar = hear(answer_at(kNow), {0, error});
    EXPECT_THAT(one_liar.contradicting, ElementsAre(2));
    EXPECT_FALSE(one_liar.refuted);
  }
}

TEST(Corroboration, AnOldReadingShowsAndAFutureOneIsRefuted) {
  const Corroboration old = hear(answer_at(kNow - 10 * kSecond), {0, 0});
  EXPECT_FALSE(old.refuted);
  EXPECT_GE(old.most_backdated, 10 * kSecond);
  EXPECT_THAT(old.lateness(), HasSubstr("10.0"));
  EXPECT_TRUE(hear(answer_at(kNow + kSecond), {0, 0}).refuted);
  EXPECT_TRUE(hear({.counter = kNow + kSecond}, {0, 0}).refuted);
}

TEST(Corroboration, NobodyVouchesForATrueTimeThatOnlyTheIssuerHas) {
  const Entry entry{.terms = terms_of(*tunnel()), .stamps = {{.answer = answer_at(kNow)}}};
  std::array receipts{receipt_of(entry, 1), receipt_of(entry, 2)};
  for (Receipt& receipt : receipts) receipt.reading.true_interval.reset();
  const Corroboration found = corroborate(entry, 0, receipts[0].hash, receipts, *tunnel());
  EXPECT_THAT(found.vouching, ElementsAre());
  EXPECT_TRUE(found.bounds.interval);
}

TEST(Corroboration, ErasAreNotCompared) {
  Answer stated{.counter = kNow, .era = {1}, .interval = answer_at(kNow, 3600 * kSecond).interval};
  const Corroboration found = hear(stated, {0, 0});
  EXPECT_THAT(found.contradicting, ElementsAre());
  EXPECT_THAT(found.vouching, ElementsAre());
}

// The holders' links have not met the step, so they agree with the stamp on the time of its reading.
TEST(Corroboration, TheNeighboursBoundsHoldAnEventWhoseCounterHadJustSteppedBack) {
  for (Nanos step = kMicrosecond; step < 50 * kSecond; step *= 3) {
    const Corroboration found = hear(answer_at(kNow - step), {-30'000, 50'000});
    const Nanos event = kToday + kNow.ns;
    EXPECT_TRUE(found.bounds.interval.value().contains({event})) << step;
    EXPECT_TRUE(found.bounds.group_interval.value().contains({event})) << step;
    EXPECT_TRUE(found.bounds.true_interval.value().contains({event})) << step;
    EXPECT_EQ(found.bounds.interval.value().latest, found.existed_by);
  }
}

/// Liars are a second out. All of them sign, and so do the issuer's first few sound neighbours.
Corroboration hear_among(const Roster& roster, const TestLayout& layout, const std::set<DeviceId>& liars,
                         DeviceId issuer, std::size_t sound) {
  const Entry entry{.log = {issuer},
                    .terms = terms_of(roster),
                    .stamps = {{.answer = answer_at(kNow, liars.contains(issuer) ? kSecond : 0)}}};
  std::vector<Receipt> receipts;
  for (const DeviceId holder : layout.at(issuer)) {
    if (!liars.contains(holder) && receipts.size() < sound) receipts.push_back(receipt_of(entry, holder));
  }
  for (const DeviceId liar : liars) {
    if (liar != issuer) receipts.push_back(receipt_of(entry, liar, kSecond));
  }
  return corroborate(entry, 0, entry_hash(encode_payload(entry), ed25519()), receipts, roster);
}

void check_placing(const Roster& roster, const TestLayout& layout, const std::set<DeviceId>& liars) {
  for (const auto& [issuer, links] : layout) {
    const bool lies = liars.contains(issuer);
    const auto around = std::ranges::count_if(links, [&](DeviceId each) { return !liars.contains(each); });
    for (std::size_t sound = 0; sound <= 2; ++sound) {
      const Corroboration found = hear_among(roster, layout, liars, issuer, sound);
      ASSERT_FALSE(lies ? found.vouched : found.refuted) << issuer;
      ASSERT_TRUE(!found.vouched || found.bounds.interval.value().contains({kToday + kNow.ns})) << issuer;
      const bool is_owed = sound == 2 && around >= 2 && !roster.links(issuer).empty();
      ASSERT_EQ(lies ? found.refuted : found.vouched, is_owed) << issuer;
    }
  }
}

TEST(Corroboration, NoAllowedLiarsRefuteATrueStampOrVouchForAFalseOne) {
  const RosterPtr unsurveyed = TestMine(kTestLayoutDevices).roster;
  for (const TestLayout& layout : test_layouts()) {
    for (const RosterPtr& roster : {surveyed(layout), unsurveyed}) {
      for (const std::set<DeviceId>& liars : allowed_liars(layout)) check_placing(*roster, layout, liars);
    }
  }
}

TEST(Corroboration, AStrangerCastsDoubtOnlyIfTheIssuerMayHaveMoved) {
  EXPECT_THAT(hear_among(*tunnel(), test_layouts()[0], {6, 11}, 0, 1).contradicting, ElementsAre());
  EXPECT_THAT(hear_among(*tunnel(), test_layouts()[0], {6, 11}, 0, 0).contradicting, ElementsAre(6, 11));
}

TEST(Verify, CountsEachHolderOnceAndOnlyWithAKeyThatTheRecordsRosterHad) {
  const TestMine mine(kTestLayoutDevices);
  const Entry entry = untimed_entry(*tunnel());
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
  EXPECT_THROW(verify(tunnel(), signed_by(3, 3)), NotProven);
  EXPECT_THAT(verify(tunnel(), signed_by(2, 2)).corroboration.dispute(*tunnel()), HasSubstr("another entry"));
  EXPECT_THAT(verify(tunnel(), signed_by(3, 2)).caution, HasSubstr("signature is false"));
  EXPECT_THAT(verify(tunnel(), signed_by(1, 1)).caution, HasSubstr("set aside"));

  const auto only_disputes = [&](const RosterPtr& roster, const Receipt& second) {
    EXPECT_THAT(verify(roster, second).corroboration.contradicting, ElementsAre(2, 3));
  };
  const RosterAuthority authority(mine.authority, {});
  only_disputes(authority.rotate(*tunnel(), std::array{NewKey{3, test_key(99).public_key}}),
                signed_by(3, 99));
  only_disputes(authority.revoke(*tunnel(), std::array{2U, 3U}), signed_by(3, 3));
}

}  // namespace
}  // namespace meshtime
