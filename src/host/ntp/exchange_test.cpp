#include "host/ntp/exchange.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "common/base/random.h"
#include "common/utc/utc.h"

namespace meshtime::ntp {
namespace {

using testing::HasSubstr;

constexpr Nanos kDay = 86'400 * kSecond;
constexpr Nanos kNewYear2017 = 1'483'228'800 * kSecond;
constexpr Nanos kNewYear2030 = 1'893'456'000 * kSecond;
constexpr Nanos kEraWrap = 2'085'978'496 * kSecond;
constexpr Nanos kSomeDay = kNewYear2030 - 10 * kDay;

Packet reply_at(Nanos posix, Leap leap = Leap::none) {
  return {.leap = leap,
          .mode = kServerMode,
          .stratum = 1,
          .precision = -30,
          .receive = timestamp_from_posix(posix),
          .transmit = timestamp_from_posix(posix)};
}

std::optional<Interval<TrueTime>> around(Nanos tai, Nanos error) { return {{{tai - error}, {tai + error}}}; }

TEST(NtpPacket, HasTheLayoutOfRfc5905) {
  const Packet packet{
      Leap::insert, 4, kServerMode, 2, 6, -20, 1, 2, 3, 4, 5, 6, timestamp_from_posix(kSecond / 2)};
  const Bytes bytes = encode(packet);
  EXPECT_EQ(to_hex(bytes),
            "640206ec000000010000000200000003"
            "00000000000000040000000000000005"
            "000000000000000683aa7e8080000000");
  EXPECT_EQ(encode(decode(bytes).value()), bytes);
  EXPECT_FALSE(decode(ByteView(bytes).first(47)));
}

TEST(NtpPacket, TimestampsCrossTheWrapOf2036) {
  EXPECT_EQ(timestamp_from_posix(kEraWrap + kSecond), 1ULL << 32U);
  for (const Nanos posix : {kEraWrap - 1, kEraWrap, kEraWrap + 123'456'789}) {
    EXPECT_THAT(posix - posix_from_timestamp(timestamp_from_posix(posix), kSomeDay), testing::AnyOf(0, 1));
  }
}

TEST(NtpPacket, ADateIn1970IsNotReadAs2106) {
  EXPECT_EQ(posix_from_timestamp(timestamp_from_posix(kDay), kSomeDay), kDay);
}

TEST(NtpSample, HoldsTrueTimeOnAnyPathAndAnyRatedCounter) {
  Random random(1);
  ReplyJudge judge(10 * kMicrosecond);
  for (int i = 0; i < 20'000; ++i) {
    const auto delay = [&] { return random.below(2) * random.below(200 * kMillisecond); };
    const Nanos left = kSomeDay + random.below(kDay);
    const Nanos received = left + delay();
    const Nanos sent = received + delay();
    const Nanos back = sent + delay();
    const Nanos wrong = (random.below(3) - 1) * (10 * kMicrosecond + kSecond / 64 + kSecond / 256);
    Packet reply = reply_at(received + wrong);
    reply.transmit = timestamp_from_posix(sent + wrong);
    reply.root_delay = 65'536 / 32;
    reply.root_dispersion = 65'536 / 256;
    const Sample sample = judge.judge(
        reply, {{0}, {back - left + (random.below(3) - 1) * drift(back - left, 200 * kPpm)}}, kSomeDay);
    ASSERT_EQ(sample.problem, "");
    ASSERT_TRUE(sample.time.contains({back + 37 * kSecond})) << i;
  }
}

TEST(NtpSample, RefusesWhatProvesNothing) {
  ReplyJudge judge(0);
  const auto problem = [&](auto change) {
    Packet reply = reply_at(kSomeDay);
    change(reply);
    return std::string(judge.judge(reply, {{0}, {kMillisecond}}, kSomeDay).problem);
  };
  EXPECT_EQ(problem([](Packet&) {}), "");
  EXPECT_THAT(problem([](Packet& p) { p.leap = Leap::unsynchronized; }), HasSubstr("not synchronized"));
  EXPECT_THAT(problem([](Packet& p) { p.stratum = 16; }), HasSubstr("not synchronized"));
  EXPECT_THAT(problem([](Packet& p) { p = {.reference_id = 0x52415445}; }), HasSubstr("fewer requests"));
  EXPECT_THAT(problem([](Packet& p) { p.transmit += 1ULL << 32U; }), HasSubstr("impossible"));
  EXPECT_THAT(problem([](Packet& p) { p.transmit -= 1ULL << 20U; }), HasSubstr("impossible"));
  EXPECT_THAT(problem([](Packet& p) { p.root_dispersion = ~0U; }), HasSubstr("more than a second"));
  EXPECT_THAT(problem([](Packet& p) { p.reference = p.transmit + (9ULL << 32U); }),
              HasSubstr("in the future"));
  EXPECT_THAT(problem([](Packet& p) { p.reference = timestamp_from_posix(0); }), HasSubstr("not been set"));
  EXPECT_THAT(problem([](Packet& p) { p.precision = 127; }), HasSubstr("more than a second"));
  EXPECT_THAT(problem([](Packet& p) { p = reply_at(kNewYear2030 - kSecond); }), HasSubstr("leap second"));
}

TEST(NtpClient, ObeysKissCodes) {
  constexpr std::uint32_t kRate = 0x52415445;
  constexpr std::uint32_t kDeny = 0x44454E59;
  constexpr std::uint32_t kRestricted = 0x52535452;
  EXPECT_EQ(poll_after({.reference_id = kRate}, 4 * kSecond), 8 * kSecond);
  EXPECT_EQ(poll_after({.reference_id = kRate}, 131'072 * kSecond), 131'072 * kSecond);
  EXPECT_EQ(poll_after({.reference_id = kDeny}, kSecond), std::nullopt);
  EXPECT_EQ(poll_after({.reference_id = kRestricted}, kSecond), std::nullopt);
  EXPECT_EQ(poll_after({.stratum = 2, .reference_id = kDeny}, kSecond), kSecond);
  EXPECT_EQ(poll_after({.reference_id = 0x494E4954}, kSecond), kSecond);
}

/// What the judge says of a server whose clock is `jumped` from the counter.
std::string problem_at(ReplyJudge& judge, Nanos posix, Leap leap = Leap::none, Nanos jumped = 0) {
  return std::string(judge.judge(reply_at(posix + jumped, leap), {{posix}, {posix + 9}}, kSomeDay).problem);
}

TEST(NtpSample, StopsAtALeapSecondThatTheTableLacks) {
  ReplyJudge mistaken(0);
  EXPECT_EQ(problem_at(mistaken, kSomeDay, Leap::insert), "");
  EXPECT_EQ(problem_at(mistaken, kSomeDay + kDay), "");
  EXPECT_EQ(problem_at(mistaken, kNewYear2030 + kDay), "");
  ReplyJudge leaping(0);
  EXPECT_EQ(problem_at(leaping, kNewYear2030 - 9 * kSecond, Leap::insert), "");
  EXPECT_THAT(problem_at(leaping, kNewYear2030 + 9 * kSecond, Leap::none, -kSecond), HasSubstr("tzdata"));
  // After a day the counter cannot tell either way.
  EXPECT_THAT(problem_at(leaping, kNewYear2030 + kDay), HasSubstr("tzdata"));
}

TEST(NtpSample, OutlastsAWarningOfALeapSecondThatNeverComes) {
  ReplyJudge judge(0);
  EXPECT_EQ(problem_at(judge, kNewYear2030 - 9 * kSecond, Leap::insert), "");
  EXPECT_EQ(problem_at(judge, kNewYear2030 + 9 * kSecond, Leap::insert), "");
  EXPECT_EQ(problem_at(judge, kNewYear2030 + kDay), "");
}

TEST(NtpReply, CarriesTheBoundRoundedUp) {
  const Nanos tai = tai_from_posix(kSomeDay);
  const Packet reply =
      reply_to({.version = 3, .transmit = 77}, around(tai, 16'000), around(tai + 500, 15'000)).value();
  EXPECT_EQ(std::tuple(reply.leap, reply.version, reply.origin, reply.root_dispersion),
            std::tuple(Leap::none, 3, 77, 2));
  EXPECT_EQ(posix_from_timestamp(reply.receive, kSomeDay), kSomeDay);
  Packet anonymous = reply;
  anonymous.reference_id = 0;
  EXPECT_TRUE(ReplyJudge(0).judge(anonymous, {{0}, {500}}, kSomeDay).time.contains({tai + 500 + 15'000}));
}

TEST(NtpSample, RefusesTheTimeThatAMineServes) {
  const auto bounds = around(tai_from_posix(kSomeDay), 16'000);
  const Packet reply = reply_to({}, bounds, bounds).value();
  EXPECT_THAT(ReplyJudge(0).judge(reply, {{0}, {500}}, kSomeDay).problem, HasSubstr("meshtime device"));
}

TEST(NtpSample, RefusesAMinesTimeThroughAnyNumberOfServers) {
  const auto bounds = around(tai_from_posix(kSomeDay), 16'000);
  Packet passed_on = reply_to({}, bounds, bounds).value();
  passed_on.reference_id = 0xC0000207;
  while (++passed_on.stratum < 16)
    ASSERT_THAT(ReplyJudge(0).judge(passed_on, {{0}, {500}}, kSomeDay).problem, HasSubstr("mine's own time"));
  passed_on.stratum = 10;
  EXPECT_EQ(ReplyJudge(0).judge(passed_on, {{0}, {500}}, kSomeDay).problem, "");
}

TEST(NtpSample, RefusesAServerThatSaysItRunsFreeOrSmooths) {
  for (const std::uint32_t id : {0x7F7F0100U, 0x7F7F0101U, 0x7F7F01FFU, 0x7F000001U, 0x4C4F434CU}) {
    Packet reply = reply_at(kSomeDay);
    reply.reference_id = id;
    EXPECT_THAT(ReplyJudge(0).judge(reply, {{0}, {kMillisecond}}, kSomeDay).problem, HasSubstr("own clock"));
  }
}

TEST(NtpSample, TellsASmearFromTheDigestOfAnIpv6SourceByWhetherItMoves) {
  // A smear over a whole day moves its id by 48 in a second.
  for (const std::uint32_t step : {0U, 48U}) {
    for (std::uint32_t id = 0xFE000000; id < 0xFEFF0000; id += 0x10101) {
      ReplyJudge judge(0);
      for (std::uint32_t second = 0; second < 30; ++second) {
        Packet reply = reply_at(kSomeDay + second * kSecond);
        reply.stratum = 2;
        reply.reference_id = id + second * step;
        const Counter at{second * kSecond};
        ASSERT_EQ(judge.judge(reply, {at, at + kMillisecond}, kSomeDay).problem.empty(),
                  step == 0 && second > 5);
      }
    }
  }
}

TEST(NtpSample, NoPartOfASmearIsBelievedThatIsTenMicrosecondsOut) {
  constexpr int kSmear = 86'400;
  for (const int stratum : {1, 2}) {
    for (const double sign : {-1, 1}) {
      for (int began = 0; began < kSmear; began += began < kSmear - 1'000 ? 500 : 10) {
        ReplyJudge judge(0);
        for (int second = began; second < std::min(began + 30, kSmear); ++second) {
          const double offset = sign * (1 - std::cos(std::numbers::pi * second / kSmear)) / 2;
          Packet reply = reply_at(kSomeDay + second * kSecond);
          reply.stratum = static_cast<std::uint8_t>(stratum);
          reply.reference_id =
              0xFE000000 | (static_cast<std::uint32_t>(std::lround(offset * 0x1p22)) & 0xFFFFFFU);
          const Counter at{second * kSecond};
          const bool believed = judge.judge(reply, {at, at + kMillisecond}, kSomeDay).problem.empty();
          ASSERT_TRUE(!believed || (stratum > 1 && std::abs(offset) < 1e-5)) << second;
        }
      }
    }
  }
}

TEST(NtpReply, IsUnsynchronizedWithoutABoundAndAnswersOnlyClients) {
  const Nanos tai = tai_from_posix(kSomeDay);
  const Packet reply = reply_to({}, std::nullopt, std::nullopt).value();
  EXPECT_EQ(std::tuple(reply.leap, reply.stratum, reply.transmit), std::tuple(Leap::unsynchronized, 0, 0));
  EXPECT_EQ(reply_to({}, around(tai, 20 * kSecond), around(tai, 20 * kSecond))->leap, Leap::unsynchronized);
  EXPECT_FALSE(reply_to({.mode = kServerMode}, around(tai, 1), around(tai, 1)));
}

TEST(NtpReply, WarnsOfALeapSecondAndSitsItOut) {
  const auto leap_at = [](Nanos offset) {
    const auto bounds = around(tai_from_posix(kNewYear2017) + offset, kMillisecond);
    return reply_to({}, bounds, bounds)->leap;
  };
  EXPECT_EQ(leap_at(-2 * kDay), Leap::none);
  EXPECT_EQ(leap_at(-60 * kSecond), Leap::insert);
  EXPECT_EQ(leap_at(-kSecond / 2), Leap::unsynchronized);
  EXPECT_EQ(leap_at(60 * kSecond), Leap::none);
}

}  // namespace
}  // namespace meshtime::ntp
