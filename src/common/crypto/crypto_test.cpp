#include "common/crypto/crypto.h"

#include <gtest/gtest.h>

#include "common/base/codec.h"

namespace meshtime {
namespace {

TEST(Crypto, DigestIsTheExampleOfFips180) {
  EXPECT_EQ(to_hex(sha256(bytes_of("abc"))),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(Crypto, SignatureIsTheFirstExampleOfRfc8032) {
  const Bytes seed =
      from_hex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60").value_or(Bytes{});
  const KeyPair key = ed25519().key_from_seed(Reader(seed).array<32>());
  EXPECT_EQ(to_hex(key.public_key), "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
  EXPECT_EQ(to_hex(ed25519().sign(key, {})),
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
            "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b");
}

TEST(Crypto, AnotherMessageKeyOrSignatureFails) {
  const KeyPair key = ed25519().key_from_seed({1});
  Signature signature = ed25519().sign(key, bytes_of("one"));
  EXPECT_TRUE(ed25519().verify(key.public_key, bytes_of("one"), signature));
  EXPECT_FALSE(ed25519().verify(key.public_key, bytes_of("two"), signature));
  EXPECT_FALSE(ed25519().verify(ed25519().key_from_seed({2}).public_key, bytes_of("one"), signature));
  EXPECT_FALSE(ed25519().verify(PublicKey{}, bytes_of("one"), Signature{}));
  signature[40] ^= 1U;
  EXPECT_FALSE(ed25519().verify(key.public_key, bytes_of("one"), signature));
}

TEST(Crypto, APairsKeyBelongsToBothPublicKeys) {
  const KeyPair one = ed25519().key_from_seed({1});
  const KeyPair other = ed25519().key_from_seed({2});
  const auto shared = ed25519().agree(one, other.public_key);
  ASSERT_TRUE(shared);
  EXPECT_EQ(shared, ed25519().agree(other, one.public_key));
  PublicKey negated = other.public_key;
  negated.back() ^= 0x80U;
  EXPECT_NE(shared, ed25519().agree(one, negated));
}

}  // namespace
}  // namespace meshtime
