#include "device/groups/ledger.h"

#include <gtest/gtest.h>

#include "common/base/error.h"
#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

Announcement endorsed(std::uint32_t birth, std::int64_t number) {
  const Nanos span = 30 * kSecond;
  Certificate certificate{
      .number = number, .from = {number * span}, .until = {(number + 1) * span}, .binding = true};
  certificate.charter.members = {{0, 1}, {1, 1}, {2, 1}, {3, 1}};
  certificate.charter.birth = birth;
  certificate.lines.assign(kMaxMembers, {0, span});
  Announcement announcement{certificate};
  const Bytes message = endorsement_bytes(digest_of(announcement.certificate, ed25519()));
  for (DeviceId member = 0; member < 3; ++member)
    announcement.endorsements.push_back({member, ed25519().sign(test_key(member), message)});
  return announcement;
}

class Ledgers : public testing::Test {
 protected:
  Filing& admit(const Announcement& announcement) {
    return ledger.admit(announcement, digest_of(announcement.certificate, ed25519()), roster, {});
  }
  /// Offers a vote for the seat, signed by the holder of another or the same.
  std::uint32_t vote(Filing& entry, std::size_t seat, std::size_t signer) {
    Vote vote{.seat = seat};
    vote.signature = ed25519().sign(test_key(roster.voters()[signer]), vote_bytes(entry.digest, vote));
    return Ledger::add_votes(entry, {&vote, 1}, roster, {});
  }
  bool win(Filing& entry) {
    for (std::size_t seat = 0; seat < roster.quorum(); ++seat) vote(entry, seat, seat);
    return Ledger::close(entry, entry.seats, roster);
  }

  TestMine mine{10};
  const Roster& roster = *mine.roster;
  Ledger ledger;
};

TEST_F(Ledgers, AnEndorsementInAnothersPlaceIsDropped) {
  Announcement announcement = endorsed(1, 1);
  announcement.endorsements[1].signature = announcement.endorsements[0].signature;
  EXPECT_TRUE(vet(announcement, digest_of(announcement.certificate, ed25519()), roster));
  EXPECT_EQ(announcement.endorsements.size(), 2U);
  announcement.certificate.charter.members[3].device = roster.size();
  EXPECT_FALSE(vet(announcement, digest_of(announcement.certificate, ed25519()), roster));
}

TEST_F(Ledgers, OnlyAQuorumOfDistinctSeatsMakesACertificateMineWide) {
  Filing& entry = admit(endorsed(1, 1));
  for (std::size_t seat = 0; seat + 1 < roster.quorum(); ++seat) EXPECT_NE(vote(entry, seat, seat), 0U);
  EXPECT_EQ(vote(entry, 0, 0), 0U);
  EXPECT_EQ(vote(entry, roster.quorum() - 1, 0), 0U);
  EXPECT_FALSE(Ledger::close(entry, entry.seats, roster));
  EXPECT_FALSE(Ledger::close(entry, entry.seats * 2 + 1, roster));
  EXPECT_THROW(open_part(encode_part(ProvenCertificate{entry.certificate, 0, entry.votes}), roster),
               NotProven);
  EXPECT_TRUE(win(entry));
  EXPECT_EQ(mine_wide_seating(*open_part(*entry.part(true), roster)), 0U);
}

TEST_F(Ledgers, APollIsNeverMineWide) {
  Announcement poll = endorsed(1, 1);
  poll.certificate.binding = false;
  Filing& entry = admit(poll);
  EXPECT_FALSE(win(entry));
  EXPECT_THROW(open_part(encode_part(ProvenCertificate{entry.certificate, 0, entry.votes}), roster),
               NotProven);
}

TEST_F(Ledgers, AFloodOfOtherGroupsNeitherFillsItNorDisplacesWhatMatters) {
  ASSERT_TRUE(win(admit(endorsed(1, 1))));
  const GroupId followed = admit(endorsed(2, 1)).group;
  ledger.follow(followed);
  for (std::uint32_t birth = 3; birth < 300; ++birth) admit(endorsed(birth, 1000 + birth));
  EXPECT_LE(ledger.all().size(), 24U);
  EXPECT_NE(ledger.newest_mine_wide(), nullptr);
  EXPECT_NE(ledger.newest(followed), nullptr);
}

}  // namespace
}  // namespace meshtime
