#include "verify/verify.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/base/error.h"
#include "device/record/test_entries.h"
#include "device/roster/test_history.h"
#include "verify/standing.h"

namespace meshtime {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Verify, RefusesEveryFlippedBitAndEveryTruncation) {
  const TestMine mine(3);
  Verifier verifier(mine.roster);
  const Bytes record = signed_record(untimed_entry(*mine.roster), test_key(1));
  EXPECT_EQ(to_string(verifier.verify(record).id()), "1-0000000000000007-0-1");
  for (std::size_t bit = 0; bit < 8 * record.size(); ++bit) {
    Bytes damaged = record;
    damaged[bit / 8] ^= static_cast<std::uint8_t>(1U << (bit % 8));
    EXPECT_THROW(verifier.verify(damaged), std::runtime_error) << bit;
    EXPECT_THROW(verifier.verify(ByteView(record).first(bit / 8)), std::runtime_error) << bit;
  }
  EXPECT_THROW(verifier.verify(Bytes{0xD2, 0x9A, 0xFF, 0xFF, 0xFF, 0xFF}), NotProven);
  EXPECT_THROW(verifier.verify(bytes_of("hello")), BadInput);
}

TEST(Verify, AValidSignatureDoesNotSaveAWrongClaim) {
  const TestMine mine(3);
  const auto refusal = [&](const std::function<void(Entry&)>& change, const std::string& cause) {
    Entry entry = untimed_entry(*mine.roster);
    change(entry);
    EXPECT_THAT([&] { verify_record(signed_record(entry, test_key(1)), mine.roster); },
                ThrowsMessage<NotProven>(HasSubstr(cause)));
  };
  refusal([](Entry& entry) { entry.stamps[1].answer.interval = Interval<MeshTime>{}; }, "interval");
  refusal([](Entry& entry) { entry.stamps[1].answer.anchored = true; }, "anchored");
  refusal([](Entry& entry) { entry.terms.ratings.shock_ppb = 0; }, "ratings");
  refusal([](Entry& entry) { entry.terms.roster_version = 9; }, "version 9");
  refusal([](Entry& entry) { entry.terms.authority = {}; }, "another mine");
  refusal([](Entry& entry) { entry.log.device = 2; }, "device 2");
}

TEST(Verify, ARecordOutlivesItsKey) {
  const TestMine mine(3);
  const Bytes record = signed_record(untimed_entry(*mine.roster), test_key(1));
  const RosterAuthority authority(mine.authority, TrueTime{kSecond});
  const RosterPtr rotated = authority.rotate(*mine.roster, std::array{NewKey{1, test_key(9).public_key}});
  EXPECT_EQ(verify_record(record, authority.retire(*rotated, std::array{1U})).stamp().digest, Digest{2});
}

TEST(Verify, CatchesARosterThatWasSignedAgainWithNamesSwapped) {
  const auto named = [](const std::string& first, const std::string& second) {
    const std::vector<RosterEntry> entries{{.key = test_key(0).public_key, .name = first},
                                           {.key = test_key(1).public_key, .name = second},
                                           {.key = test_key(2).public_key}};
    return open_roster(build_roster(test_key(~0U), {}, entries));
  };
  const Bytes record = signed_record(untimed_entry(*named("fan", "pump")), test_key(1));
  EXPECT_EQ(verify_record(record, named("fan", "pump")).caution, "");
  EXPECT_THAT([&] { verify_record(record, named("pump", "fan")); },
              ThrowsMessage<NotProven>(HasSubstr("has signed two")));
}

TEST(Verify, ARevokedKeyCannotHideBehindAnOldVersionOrAnyDate) {
  const TestMine mine(3);
  const Bytes record = signed_record(untimed_entry(*mine.roster), test_key(1));
  for (const TrueTime date : {TrueTime{}, kNoon, TrueTime{2 * kNoon.ns}}) {
    const RosterAuthority authority(mine.authority, date);
    const RosterPtr retired = authority.withdraw(*eventful(mine), {{1}});
    EXPECT_FALSE(verify_record(record, retired).disowned);
    EXPECT_EQ(verify_record(record, retired).caution, "");
    const RosterPtr revoked = authority.revoke(*retired, {{1}});
    EXPECT_TRUE(verify_record(record, revoked).disowned);
    EXPECT_THROW(verify_record(signed_record(untimed_entry(*revoked), test_key(101)), revoked), NotProven);
  }
}

TEST(Verify, ARetiredKeyHasACautionOnlyOnWhatIsDatedWellAfterItsEnd) {
  const TestMine mine(6);
  const auto caution_at = [&](TrueTime made) {
    Entry entry = untimed_entry(*mine.roster);
    entry.stamps[0].answer.true_interval = {made, made};
    return Verifier(eventful(mine))
        .check_signature(decode_record(signed_record(entry, test_key(1))).entry)
        .caution;
  };
  EXPECT_EQ(caution_at(kNoon + 300 * kSecond), "");
  EXPECT_THAT(caution_at(kNoon + 3600 * kSecond), HasSubstr("retired"));
}

}  // namespace
}  // namespace meshtime
