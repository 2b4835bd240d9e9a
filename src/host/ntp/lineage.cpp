#include "host/ntp/lineage.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cctype>
#include <cmath>

namespace meshtime::ntp {
namespace {

/// Receivers of satellites, of radio stations and of a laboratory's telephone service: those of RFC 5905's
/// figure 12, and later systems. Servers add letters, as in kPPS and GPS0. PTP, PHC, IRIG, SHM and SOCK name
/// only the way by which another clock's time comes.
constexpr std::array kReceivers{"GPS", "GNS", "GAL", "GLO", "GLN",  "BDS",  "QZS", "GOES", "NMEA",
                                "PPS", "WWV", "DCF", "PZF", "HBG",  "MSF",  "JJY", "BPC",  "LORC",
                                "TDF", "CHU", "PTB", "DFM", "NIST", "ACTS", "USNO"};

std::string letters_of(std::uint32_t id) {
  std::string letters;
  for (; id != 0; id <<= 8U) {
    const int letter = static_cast<int>(id >> 24U);
    letters += std::isalnum(letter) != 0 ? static_cast<char>(std::toupper(letter)) : '?';
  }
  return letters;
}

}  // namespace

std::string dotted(std::uint32_t id) {
  return fmt::format("{}.{}.{}.{}", id >> 24U, id >> 16U & 255U, id >> 8U & 255U, id & 255U);
}

std::string why_untraced(const Packet& reply) {
  if (reply.stratum != 1) {
    return fmt::format("it follows another ({}), and NTP does not show what is behind that",
                       dotted(reply.reference_id));
  }
  const std::string code = letters_of(reply.reference_id);
  const auto is_named = [&](const char* receiver) { return code.find(receiver) != std::string::npos; };
  if (std::ranges::any_of(kReceivers, is_named)) return "";
  return fmt::format("its reference id, \"{}\", names no receiver", code);
}

// The first four bytes of its MD5 (RFC 1321). It fits one block, and the daemon links no library that has
// MD5.
std::uint32_t reference_id_of(const std::array<std::uint8_t, 16>& address) {
  constexpr std::array kShifts{7, 12, 17, 22, 5, 9, 14, 20, 4, 11, 16, 23, 6, 10, 15, 21};
  constexpr std::array<std::uint32_t, 4> kFirst{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476};
  std::array<std::uint32_t, 16> words{};
  for (std::size_t at = 0; at < address.size(); ++at)
    words[at / 4] |= std::uint32_t{address[at]} << at % 4 * 8;
  words[4] = 0x80;
  words[14] = 128;
  std::array state = kFirst;
  for (std::size_t step = 0; step < 64; ++step) {
    const auto [a, b, c, d] = state;
    const std::size_t round = step / 16;
    const std::array mixed{(b & c) | (~b & d), (d & b) | (~d & c), b ^ c ^ d, c ^ (b | ~d)};
    const std::array word{step, 5 * step + 1, 3 * step + 5, 7 * step};
    const auto sine = static_cast<std::uint32_t>(std::ldexp(std::abs(std::sin(step + 1)), 32));
    const std::uint32_t sum = a + mixed[round] + sine + words[word[round] % 16];
    state = {d, b + std::rotl(sum, kShifts[4 * round + step % 4]), b, c};
  }
  return __builtin_bswap32(state[0] + kFirst[0]);
}

std::optional<std::uint64_t> fingerprint(const Packet& reply) {
  const auto ns =
      static_cast<Nanos>(((reply.reference & 0xFFFF'FFFFU) * 1'000'000'000U + (1U << 31U)) >> 32U);
  const bool round = ns % kMicrosecond == 0 || ns < kMillisecond || ns > kSecond - kMillisecond;
  const bool kept = reply.reference != reply.receive && reply.reference != reply.transmit;
  return reply.stratum == 1 && kept && !round ? std::optional(reply.reference) : std::nullopt;
}

}  // namespace meshtime::ntp
