#include "common/civil/civil.h"

#include <cctz/civil_time.h>
#include <cctz/time_zone.h>
#include <fmt/core.h>

#include <regex>

#include "common/base/error.h"
#include "common/base/text.h"
#include "common/utc/utc.h"

namespace meshtime {
namespace {

using Second = cctz::time_point<cctz::seconds>;

constexpr std::size_t kLongestText = 100;
/// Mesh time ends in 2116.
constexpr Nanos kLatest = Nanos{1} << 62U;
/// A smaller count of nanoseconds is before March 1973, and far likelier to be in some other unit.
constexpr Nanos kLeastNanos = 100'000'000 * kSecond;

[[noreturn]] void refuse(const std::string& text, std::string_view cause) {
  throw BadInput(fmt::format("'{}' is not a time: {}", text, cause));
}

int number(const std::ssub_match& digits) { return parse_number<int>(digits.str()).value_or(0); }

cctz::time_zone load(const std::string& name) {
  static const std::regex offset(R"((?:UTC|GMT)?([+-])([01]?\d|2[0-3])(?::?([0-5]\d))?)");
  // Only places. The zone CET has summer time and EST has none, Etc/GMT+10 is ten hours behind, and those
  // under right/ count leap seconds: none means what most who type it would.
  static const std::regex named(R"((?!Etc/)[A-Z][A-Za-z]*(/[\w+-]+)+)");
  static const std::regex universal(R"((Etc/)?(UTC|GMT)|Z)", std::regex::icase);
  if (name.size() <= kLongestText && std::regex_match(name, universal)) return cctz::utc_time_zone();
  std::smatch parts;
  cctz::time_zone zone;
  if (name.size() <= kLongestText && std::regex_match(name, parts, offset)) {
    const int minutes = 60 * number(parts[2]) + number(parts[3]);
    return cctz::fixed_time_zone(std::chrono::minutes(parts[1] == "-" ? -minutes : minutes));
  }
  if (name.size() <= kLongestText && std::regex_match(name, named) && cctz::load_time_zone(name, &zone))
    return zone;
  throw BadInput(fmt::format(
      "'{}' is not a time zone that can be read in only one way: give UTC, an offset such as +10:00, or a "
      "place such as Australia/Brisbane",
      name));
}

Second second_of(Nanos tai_ns) { return Second(cctz::seconds(divide_down(posix_from_tai(tai_ns), kSecond))); }

Nanos tai_of(const std::string& text, std::int64_t posix_second) {
  if (posix_second < 0 || posix_second >= kLatest / kSecond - 100)
    refuse(text, "it is not from 1970 to 2115");
  return tai_from_posix(posix_second * kSecond);
}

Nanos fraction_of(const std::ssub_match& digits) {
  std::string nine = digits;
  nine.resize(9, '0');
  return parse_number<Nanos>(nine).value_or(0);
}

/// The groups of `kCivil`.
enum Field : std::uint8_t { year = 1, month, day, hour, minute, second, fraction, zone_name };
constexpr const char* kCivil =
    R"( *(?:(\d{4})[-/]?(\d\d)[-/]?(\d\d))?)"
    R"((?:(?:[Tt]|(?:^| +)(?=\d\d?:))(\d\d|\d(?=:)):?(\d\d)(?::?(\d\d)(?:[.,](\d+))?)?)? *([A-Za-z+-]\S*)? *)";

cctz::time_zone zone_in(const std::smatch& parts, const Zone& otherwise) {
  return load(parts[zone_name].matched ? parts[zone_name].str() : otherwise.name());
}

/// The hint must be on one day, by the clocks of the time's own zone and of the one that the hint was given
/// in.
cctz::civil_day hinted_day(const std::string& text, const cctz::time_zone& own, const Zone& usual,
                           const std::optional<DayHint>& hint) {
  static const std::regex civil(kCivil);
  if (hint) {
    const auto day_of = [](Nanos tai, const cctz::time_zone& zone) {
      return cctz::civil_day(cctz::convert(second_of(tai), zone));
    };
    std::smatch typed;
    const bool zoned = !hint->typed.empty() && std::regex_match(hint->typed, typed, civil);
    const cctz::civil_day date = day_of(hint->span.earliest, own);
    if (date == day_of(hint->span.latest, zoned ? zone_in(typed, usual) : own)) return date;
  }
  refuse(text, "give its date too, as in 2027-01-15T08:04Z");
}

cctz::civil_day day_in(const std::string& text, const std::smatch& parts) {
  const cctz::civil_day date(number(parts[year]), number(parts[month]), number(parts[day]));
  if (date.month() != number(parts[month]) || date.day() != number(parts[day]))
    refuse(text, "there is no such date");
  return date;
}

Nanos instant_in(const std::string& text, const std::smatch& parts, const cctz::civil_day& date,
                 const cctz::time_zone& zone) {
  const int seconds = number(parts[second]);
  if (number(parts[hour]) > 23 || number(parts[minute]) > 59 || seconds > 60)
    refuse(text, "there is no such time of day");
  const auto found =
      zone.lookup(cctz::civil_second(date.year(), date.month(), date.day(), number(parts[hour]),
                                     number(parts[minute]), std::min(seconds, 59)));
  if (found.kind == cctz::time_zone::civil_lookup::SKIPPED) refuse(text, "that zone's clocks skipped it");
  if (found.kind == cctz::time_zone::civil_lookup::REPEATED)
    refuse(text, "that zone's clocks showed it twice, so give its offset");
  const std::int64_t posix = found.pre.time_since_epoch().count();
  const Nanos tai = tai_of(text, posix);
  if (seconds == 60 && tai_of(text, posix + 1) - tai == kSecond)
    refuse(text, "there was no leap second then");
  return tai + (seconds == 60 ? kSecond : 0) + fraction_of(parts[fraction]);
}

}  // namespace

Zone::Zone(std::string name) : name_(std::move(name)) { load(name_); }

std::string Zone::format_unproven(Nanos tai_ns) const {
  const std::string text = with_offset(tai_ns);
  return text.substr(0, text.find('.') + 10);
}

std::string Zone::format(Nanos tai_ns) const {
  return utc_is_known(tai_ns) ? with_offset(tai_ns) : format_unproven(tai_ns);
}

std::string Zone::with_offset(Nanos tai_ns) const {
  std::string utc = format_utc(tai_ns);
  if (name_ == "UTC") return utc;
  // The seconds are taken from UTC, which shows a leap second as 60.
  thread_local std::pair<std::string, cctz::time_zone> last;
  if (last.first != name_) last = {name_, load(name_)};
  return cctz::format("%Y-%m-%dT%H:%M:" + utc.substr(utc.rfind(':') + 1, 12) + "%Ez", second_of(tai_ns),
                      last.second);
}

Interval<Nanos> parse_time(const std::string& text, const Zone& zone, const DefaultDay& day) {
  static const std::regex civil(kCivil);
  static const std::regex unix_seconds(R"(@(\d{1,10})(?:\.(\d+))?)");
  constexpr std::size_t kDateDigits = 8;
  std::smatch parts;
  if (text.size() > kLongestText) refuse(text.substr(0, kLongestText), "it is too long");
  if (const auto ns = parse_number<Nanos>(text); ns && text.size() != kDateDigits) {
    if (*ns == 0 || (*ns >= kLeastNanos && *ns <= kLatest)) return {*ns, *ns};
    refuse(text,
           "a bare number is TAI nanoseconds, which have 19 digits. Unix seconds take an @ before them");
  }
  if (std::regex_match(text, parts, unix_seconds)) {
    const Nanos tai = tai_of(text, parse_number<Nanos>(parts[1].str()).value_or(0)) + fraction_of(parts[2]);
    return {tai, tai};
  }
  if (!std::regex_match(text, parts, civil) || (!parts[year].matched && !parts[hour].matched))
    refuse(text, "write it as in 2027-01-15, 2027-01-15T08:04Z or 2027-01-15T18:04:23.5+10:00");
  if (!parts[hour].matched && parts[zone_name].first == parts[Field::day].second &&
      parts[zone_name].str().starts_with('-'))
    refuse(text, "a time of day or an offset may follow that hyphen. Put a space after the date");
  const cctz::time_zone where = zone_in(parts, zone);
  const cctz::civil_day date =
      parts[year].matched ? day_in(text, parts) : hinted_day(text, where, zone, day ? day() : std::nullopt);
  if (parts[hour].matched) {
    const Nanos instant = instant_in(text, parts, date, where);
    return {instant, instant};
  }
  const auto start = [&](const cctz::civil_day& of) {
    return tai_of(text, cctz::convert(cctz::civil_second(of), where).time_since_epoch().count());
  };
  return {start(date), start(date + 1) - 1};
}

}  // namespace meshtime
