#include "common/civil/civil.h"

#include <gmock/gmock.h>

#include "common/base/error.h"

namespace meshtime {
namespace {

/// 2027-01-15T08:04:00Z, when TAI was 37 s ahead.
constexpr Nanos kMinute = (1'800'000'240 + 37) * kSecond;

Nanos at(const std::string& text, const std::string& zone = "UTC") {
  return parse_time(text, Zone(zone), [] { return DayHint{{kMinute, kMinute}}; }).earliest;
}

std::string refusal(const std::string& text) {
  try {
    parse_time(text, {});
  } catch (const BadInput& error) {
    return error.what();
  }
  return "accepted";
}

TEST(Civil, EveryWayToWriteOneInstantGivesIt) {
  for (const char* text :
       {"2027-01-15T08:04:00Z", "2027-01-15 08:04", "2027-01-15t08:04z", "2027-01-15T08:04+00:00",
        "2027-01-15T18:04:00+10:00", "2027-01-15 18:04 +1000", "2027-01-14T22:34-09:30",
        "2027-01-15 18:04 Australia/Brisbane", "2027-01-15 08:04 UTC", "08:04Z", "8:04", "20270115T080400Z",
        "2027/01/15 08:04", " 2027-01-15  08:04 ", "2027-01-15 18:04 UTC+10", "@1800000240",
        "1800000277000000000"})
    EXPECT_EQ(at(text), kMinute) << text;
  EXPECT_EQ(at("2027-01-15 19:04", "Australia/Sydney"), kMinute);
  EXPECT_EQ(at("2027-01-15 08:04Z", "Australia/Sydney"), kMinute);
  EXPECT_EQ(at("2027-01-15T08:04:01,25Z"), kMinute + 1'250 * kMillisecond);
}

TEST(Civil, ADateIsItsWholeDay) {
  const Nanos midnight = kMinute - (8 * 60 + 4) * 60 * kSecond;
  for (const char* text : {"2027-01-15", "20270115"})
    EXPECT_EQ(parse_time(text, {}), (Interval<Nanos>{midnight, midnight + 86'400 * kSecond - 1}));
  EXPECT_EQ(parse_time("2027-04-04", Zone("Australia/Sydney")).width(), 25 * 3'600 * kSecond - 1);
}

TEST(Civil, WhatCouldBeMisreadIsRefusedWithItsCause) {
  using testing::HasSubstr;
  EXPECT_THAT(refusal("1800000240"), HasSubstr("Unix seconds"));
  EXPECT_THAT(refusal("1800000240000"), HasSubstr("19 digits"));
  EXPECT_THAT(refusal("2027-01-15T12:00:61Z"), HasSubstr("no such time"));
  EXPECT_THAT(refusal("2027-01-15T12:00:60Z"), HasSubstr("no leap second"));
  EXPECT_THAT(refusal("2027-02-29"), HasSubstr("no such date"));
  EXPECT_THAT(refusal("2027-04-04 02:30 Australia/Sydney"), HasSubstr("twice"));
  EXPECT_THAT(refusal("2027-10-03 02:30 Australia/Sydney"), HasSubstr("skipped"));
  EXPECT_THAT(refusal("2027-01-15 08:04 Nowhere/Town"), HasSubstr("not a time zone"));
  EXPECT_THAT(refusal("2027-01-15 08:04 PM"), HasSubstr("not a time zone"));
  for (const char* zone : {"CET", "EST", "WET", "EST5EDT", "Etc/GMT+10", "right/UTC", "localtime", "Factory"})
    EXPECT_THAT(refusal(std::string("2027-07-15 12:00 ") + zone), HasSubstr("only one way")) << zone;
  for (const char* text : {"2027/01/15-18:03", "2027-01-15-08:03", "20270115-0803", "2027-01-15-08"})
    EXPECT_THAT(refusal(text), HasSubstr("hyphen")) << text;
  EXPECT_EQ(refusal("2027-01-15 -08:00"), "accepted");
  EXPECT_THAT(refusal("08:04Z"), HasSubstr("its date"));
  EXPECT_THAT(refusal("1969-12-31"), HasSubstr("1970"));
  for (const char* text : {"", "Z", "15/01/2027", "2027-01-15T08", "-5"})
    EXPECT_NE(refusal(text), "accepted") << text;
  for (const char* text : {"0804", "2027-01", "1800.5", "080400Z"}) EXPECT_THROW(at(text), BadInput) << text;
}

TEST(Civil, WhatIsShownReadsBackInAnyZone) {
  EXPECT_EQ(Zone("Australia/Brisbane").format(kMinute + 5), "2027-01-15T18:04:00.000000005+10:00");
  EXPECT_EQ(Zone().format_unproven(kMinute), "2027-01-15T08:04:00.000000000");
  EXPECT_EQ(Zone("+10:00").format(at("2016-12-31T23:59:60.5Z")), "2017-01-01T09:59:60.500000000+10:00");
  for (const char* zone : {"UTC", "-03:30", "Europe/Paris"})
    EXPECT_EQ(at(Zone(zone).format(kMinute + 7)), kMinute + 7);
}

}  // namespace
}  // namespace meshtime
