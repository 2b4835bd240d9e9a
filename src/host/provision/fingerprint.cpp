#include "host/provision/fingerprint.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/signed_roster.h"
#include "host/provision/sheet.h"

namespace meshtime {
namespace {

constexpr std::size_t kDigestBytes = 10;
constexpr std::size_t kGroupBytes = 2;
constexpr std::size_t kDigits = 2 * (kDigestBytes + kGroupBytes);

std::string with_check(ByteView bytes) {
  const ByteView named = bytes.first(kDigestBytes);
  std::string text;
  for (std::size_t at = 0; at < kDigestBytes; at += kGroupBytes)
    text += to_hex(named.subspan(at, kGroupBytes)) + '-';
  const Digest check = sha256(named);
  return text + to_hex(ByteView(check).first(kGroupBytes));
}

std::string digits_of(std::string_view text) {
  std::string digits = as_keyword(text);
  std::erase(digits, ':');
  return digits;
}

}  // namespace

std::string fingerprint_of(const PublicKey& key) { return with_check(sha256(key)); }

std::string parse_fingerprint(std::string_view text) {
  const std::string digits = digits_of(text);
  const std::optional<Bytes> bytes = from_hex(digits);
  const std::string shown = printable(std::string(text.substr(0, 4 * kDigits)));
  if (!bytes || digits.size() != kDigits)
    throw BadInput(fmt::format("a fingerprint is six groups of four hexadecimal digits, not '{}'", shown));
  std::string fingerprint = with_check(*bytes);
  if (digits_of(fingerprint) != digits)
    throw BadInput(
        fmt::format("the fingerprint '{}' is mistyped: its last group does not fit the rest", shown));
  return fingerprint;
}

bool resembles_fingerprint(std::string_view text) {
  const std::string digits = digits_of(text);
  const auto count = static_cast<std::size_t>(
      std::ranges::count_if(digits, [](unsigned char letter) { return std::isxdigit(letter) != 0; }));
  return (count >= kDigits - 4 || text.find('-') == 2 * kGroupBytes) && digits.size() <= kDigits + 4;
}

KnownKeys keys_of(const Roster& roster) {
  KnownKeys known;
  for (DeviceId device = 0; device < roster.size(); ++device) {
    for (const KeyTerm& term : roster.keys(device)) known.emplace(fingerprint_of(term.key), term.key);
  }
  return known;
}

}  // namespace meshtime
