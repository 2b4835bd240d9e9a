#include "host/ntp/lineage.h"

#include <gtest/gtest.h>

#include "common/base/codec.h"

namespace meshtime::ntp {
namespace {

// By Python's hashlib.
TEST(NtpLineage, AnIpv6AddressIsNamedByItsMd5) {
  EXPECT_EQ(reference_id_of({}), 0x4ae71336U);
  EXPECT_EQ(reference_id_of({0x20, 1, 0xd, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}), 0x39ab9b37U);
}

std::string why_untraced(std::uint8_t stratum, std::string code) {
  code.resize(4);
  return ntp::why_untraced(
      {.stratum = stratum, .reference_id = Reader(bytes_of(code)).word<std::uint32_t>()});
}

TEST(NtpLineage, OnlyAServerWithAReceiverOfItsOwnIsTraced) {
  for (const char* code : {"GPS", "GPS0", "GPSs", "kPPS", "PPS1", "GNSS", "NMEA", "GAL", "DCFa", "WWVB"})
    EXPECT_EQ(why_untraced(1, code), "") << code;
  for (const char* code :
       {"", "LOCL", "LOOP", "XNON", "FREE", "VMTP", "PHC0", "PTP", "SHM0", "SOC0", "SOCK", "IRIG"})
    EXPECT_NE(why_untraced(1, code), "") << code;
  EXPECT_EQ(why_untraced(1, "a\n\xff"), "its reference id, \"A??\", names no receiver");
}

// The ends of a chain name nothing in common, and an address can spell a receiver.
TEST(NtpLineage, NoServerThatFollowsAnotherIsTraced) {
  for (std::uint8_t stratum = 2; stratum < 16; ++stratum) EXPECT_NE(why_untraced(stratum, "GPS"), "");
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
