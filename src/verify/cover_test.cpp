#include "verify/cover.h"

#include <gtest/gtest.h>

#include "device/record/checkpoint.h"
#include "device/roster/test_mine.h"

namespace meshtime {
namespace {

TEST(CoverProof, HoldsForEachEntryOfARunAndForNothingElse) {
  const TestMine mine(3);
  const LogId log{1, 7};
  constexpr Seq kFirst = 5;
  std::vector<Digest> hashes;
  MerkleTree checkpoint;
  for (std::uint8_t size = 1; size <= 20; ++size) {
    hashes.push_back(sha256(Bytes{size}));
    checkpoint.append(hashes.back(), ed25519());
    const CoverTree tree(log, kFirst, hashes, ed25519());
    ASSERT_EQ(tree.cover().root, checkpoint.root(ed25519()));
    const RosterPtr roster =
        RosterAuthority(mine.authority, {}).cover(*mine.roster, std::array{tree.cover()});
    for (Seq seq = kFirst; seq < kFirst + size; ++seq) {
      const Digest& hash = hashes[seq - kFirst];
      const Bytes bytes = encode_cover_proof(tree.proof(seq));
      const CoverProof proof = decode_cover_proof(bytes).value();
      for (Seq claimed = 0; claimed < 30; ++claimed)
        EXPECT_EQ(proves_cover(proof, log, claimed, hash, *roster), claimed == seq);
      EXPECT_FALSE(proves_cover(proof, log, seq, {}, *roster));
      EXPECT_FALSE(proves_cover(proof, {1, 8}, seq, hash, *roster));
      EXPECT_FALSE(proves_cover(proof, log, seq, hash, *mine.roster));
      for (std::size_t at = 0; at < bytes.size(); ++at) {
        Bytes damaged = bytes;
        damaged[at] ^= 1U;
        const auto read = decode_cover_proof(damaged);
        EXPECT_FALSE(read && proves_cover(*read, log, seq, hash, *roster));
        EXPECT_FALSE(decode_cover_proof(ByteView(bytes).first(at)));
      }
    }
  }
}

}  // namespace
}  // namespace meshtime
