#include "host/ntp/lineage.h"

#include <gtest/gtest.h>

namespace meshtime::ntp {
namespace {

// By Python's hashlib.
TEST(NtpLineage, AnIpv6AddressIsNamedByItsMd5) {
  EXPECT_EQ(reference_id_of({}), 0x4ae71336U);
  EXPECT_EQ(reference_id_of({0x20, 1, 0xd, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}), 0x39ab9b37U);
}

TEST(NtpLineage, OnlyAnInstantThatNoOtherServerWouldGiveIsAFingerprint) {
  const auto set_at = [](Nanos past_second) {
    return fingerprint(
        {.stratum = 1, .reference = timestamp_from_posix(1'800'000'000 * kSecond + past_second)});
  };
  EXPECT_TRUE(set_at(123'456'789));
  for (const Nanos round : {0, 42, 999'999'958, 250'000'000, 123'457'000})
    EXPECT_FALSE(set_at(round)) << round;
}

}  // namespace
}  // namespace meshtime::ntp
