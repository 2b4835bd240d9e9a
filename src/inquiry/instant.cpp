#include "inquiry/instant.h"

#include <ctime>

#include "base/error.h"
#include "base/text.h"
#include "utc/utc.h"
#include "wire/claim.h"

namespace meshtime::inquiry {
namespace {

std::optional<Nanos> parse_utc(std::string text) {
  constexpr std::size_t kDateLength = 10;
  if (text.size() > kDateLength && (text[kDateLength] == ' ' || text[kDateLength] == 't'))
    text[kDateLength] = 'T';
  if (text.ends_with('Z') || text.ends_with('z')) text.pop_back();
  std::tm civil{};
  const char* rest = strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &civil);
  if (rest == nullptr) return std::nullopt;
  Nanos fraction = 0;
  if (*rest == '.') {
    for (Nanos unit = kSecond / 10; *++rest >= '0' && *rest <= '9'; unit /= 10)
      fraction += unit * (*rest - '0');
  }
  const bool leap = civil.tm_sec == 60;
  civil.tm_sec -= leap ? 1 : 0;
  const int day = civil.tm_mday;
  const std::time_t seconds = timegm(&civil);
  if (*rest != '\0' || civil.tm_mday != day || seconds < 0 || seconds >= kMaxTime / kSecond)
    return std::nullopt;
  return tai_from_posix(seconds * kSecond) + (leap ? kSecond : 0) + fraction;
}

}  // namespace

Nanos parse_instant(const std::string& text) {
  if (const auto ns = parse_number<Nanos>(text); ns && *ns >= 0 && *ns <= kMaxTime) return *ns;
  if (const auto instant = parse_utc(text)) return *instant;
  throw BadInput("'" + text +
                 "' is not an instant: write UTC, as in 2027-01-04T22:48:18.5Z, or TAI nanoseconds");
}

}  // namespace meshtime::inquiry
