#include "device/net/gateway/gateway.h"

#include <gmock/gmock.h>

#include <numeric>

#include "device/net/health/reports.h"
#include "device/net/test_whole_air.h"
#include "device/roster/test_mine.h"

namespace meshtime::net {
namespace {

constexpr Nanos kDate = 1'800'000'000 * kSecond;

/// Devices 0 and 1 are gateways.
RosterPtr roster_of(DeviceId devices) {
  std::vector<RosterEntry> entries;
  entries.reserve(devices);
  for (DeviceId device = 0; device < devices; ++device)
    entries.push_back({.key = test_key(device).public_key, .gateway = device < 2});
  return open_roster(build_roster(test_key(~0U), {}, entries));
}

struct Unit {
  Unit(DeviceId device, BootId boot, const RosterPtr& roster)
      : context({device, boot, test_key(device), roster}, air, {}),
        health{.status = Status::synchronized,
               .half_width = 100 * kMicrosecond,
               .roster_version = roster->version(),
               .roster_head = head_tag(*roster)} {
    gateway.peers.refresh();
  }

  std::optional<Advert> run(Nanos span, Nanos date = kDate) {
    context.enter(context.now + span);
    return gateway.run([&] { return health; }, [&] { return date + context.now.ns; });
  }

  void take_report(const Advert& advert, DeviceId device, const Health& said) {
    Writer report;
    report.varint(device);
    write_health(report, said);
    report.word(static_cast<std::uint32_t>(
        context.mac(test_key(device).public_key, covered_bytes(advert.round, report.view()))));
    Writer out;
    out.byte(static_cast<std::uint8_t>(advert.round));
    out.byte(1);
    write_shortened(out, report.view());
    gateway.on_health({.body = out.take()});
  }

  [[nodiscard]] Nanos news_age(DeviceId device) const {
    const std::vector<HeardDevice> all = gateway.report(context.now).devices;
    const auto found = std::ranges::find(all, device, &HeardDevice::device);
    return found == all.end() ? -1 : found->news_age();
  }

  void take_cable(const Bytes& bytes) {
    if (const auto heard = gateway.peers.hear(bytes))
      gateway.table.merge(heard->from, heard->body, heard->delay);
  }
  void send_cable(Unit& to) {
    for (const CableMessage& message : std::exchange(context.cable, {})) to.take_cable(message.bytes);
  }

  WholeAir air;
  Context context;
  Gateway gateway{context};
  Health health;
};

TEST(Gateway, NewsIsAgedFromWhenItWasMade) {
  Unit unit(0, 1, roster_of(6));
  const Advert advert = unit.run(10 * kSecond).value_or(Advert{});
  unit.run(30 * kSecond);
  Health said = unit.health;
  said.made = static_cast<std::uint8_t>((kDate + 22 * kSecond) / kReportUnit);
  unit.take_report(advert, 2, said);
  EXPECT_THAT(unit.news_age(2), testing::AllOf(testing::Ge(18 * kSecond), testing::Lt(19 * kSecond)));
  // With another history it may keep another time.
  ++said.roster_head;
  unit.take_report(advert, 3, said);
  EXPECT_EQ(unit.news_age(3), 30 * kSecond);
  unit.take_report(advert, 4, {.made = 5});
  EXPECT_EQ(unit.news_age(4), 25 * kSecond);
}

TEST(Gateway, NewsOfARoundThatBeganWithNoTimeIsAgedFromWhenItWasMade) {
  Unit unit(0, 1, roster_of(6));
  Health said = std::exchange(unit.health, {});
  const Advert advert = unit.run(10 * kSecond).value_or(Advert{});
  unit.health = said;
  unit.run(36 * kSecond);
  said.made = static_cast<std::uint8_t>((kDate + 44 * kSecond) / kReportUnit);
  unit.take_report(advert, 2, said);
  EXPECT_THAT(unit.news_age(2), testing::AllOf(testing::Ge(2 * kSecond), testing::Lt(3 * kSecond)));
}

TEST(Gateway, NewsDoesNotGrowYoungerOnTheCable) {
  Unit one(0, 1, roster_of(6));
  Unit other(1, 2, roster_of(6));
  for (int n = 0; n < 20; ++n) {
    for (Unit* unit : {&one, &other}) unit->run(kSecond);
    one.send_cable(other);
    other.send_cable(one);
  }
  one.gateway.table.add(2, {}, one.context.now - 15 * kSecond);
  one.run(2 * kSecond);
  other.context.enter(one.context.now + 4 * kSecond);
  one.send_cable(other);
  EXPECT_THAT(other.news_age(2), testing::AllOf(testing::Ge(21 * kSecond), testing::Lt(26 * kSecond)));
}

TEST(Gateway, OneThatComesBackIsInTouchOnlyOnceItsNewsIsIn) {
  Unit one(0, 1, roster_of(6));
  Unit other(1, 2, roster_of(6));
  for (Unit* unit : {&one, &other}) unit->run(10 * kSecond);
  one.gateway.table.add(2, {}, one.context.now);
  for (Unit* unit : {&one, &other}) unit->run(20 * kSecond);
  for (Unit* unit : {&one, &other}) unit->context.cable.clear();
  for (int n = 0; n < 20 && other.gateway.report(other.context.now).gateways_in_touch.empty(); ++n) {
    for (Unit* unit : {&one, &other}) unit->run(kSecond);
    one.send_cable(other);
    other.send_cable(one);
  }
  EXPECT_TRUE(other.gateway.table.was_heard(2));
}

TEST(Gateway, OneThatRestartsAtOnceIsToldAllThatItKnew) {
  const RosterPtr roster = roster_of(6);
  auto one = std::make_unique<Unit>(0, 1, roster);
  Unit other(1, 2, roster);
  const auto talk = [&](int seconds) {
    for (int n = 0; n < seconds; ++n) {
      for (Unit* unit : {&*one, &other}) unit->run(kSecond);
      one->send_cable(other);
      other.send_cable(*one);
    }
  };
  one->gateway.table.add(2, {}, one->context.now);
  other.gateway.table.add(3, {}, other.context.now);
  talk(20);
  one = std::make_unique<Unit>(0, 3, roster);
  talk(7);
  for (const DeviceId device : {2U, 3U}) EXPECT_GE(one->news_age(device), 27 * kSecond);
}

TEST(Gateway, KnowsWhoseLogsAnotherMayHoldOnlyOnceItsWholeListHasCome) {
  const RosterPtr roster = roster_of(2000);
  auto one = std::make_unique<Unit>(0, 1, roster);
  Unit other(1, 2, roster);
  const CablePeers& peers = other.gateway.peers;
  const auto talk = [&](DeviceId held) {
    for (int n = 0; n < 60; ++n) {
      for (Unit* unit : {&*one, &other}) unit->run(kSecond);
      if (n % 3 == 0) one->context.cable.clear();
      one->send_cable(other);
      other.send_cable(*one);
      ASSERT_TRUE(n < 10 || peers.may_hold(0, held)) << n;
    }
  };
  for (DeviceId issuer = 0; issuer < 2000; issuer += 2) one->gateway.peers.note_issuer(issuer);
  one->gateway.peers.has_listed_issuers = true;
  talk(1998);
  EXPECT_FALSE(peers.may_hold(0, 7));
  one = std::make_unique<Unit>(0, 3, roster);
  talk(7);
  one->gateway.peers.note_issuer(7);
  one->gateway.peers.has_listed_issuers = true;
  talk(7);
  EXPECT_FALSE(peers.may_hold(0, 9));
  EXPECT_TRUE(peers.has_held(0, 8)) << "a device may still count on what it had";
}

TEST(Gateway, ReplaysOnTheCableNameNoSenderAndPartNobody) {
  const RosterPtr roster = roster_of(6);
  std::array<Bytes, 2> kept;
  for (const DeviceId device : {0U, 1U}) {
    Unit earlier(device, 7 + device, roster);
    earlier.run(kSecond);
    kept.at(device) = earlier.context.cable.at(0).bytes;
  }
  Unit one(0, 1, roster);
  Unit other(1, 2, roster);
  const auto replay = [&] {
    EXPECT_FALSE(one.gateway.peers.hear(kept[1]));
    EXPECT_FALSE(other.gateway.peers.hear(kept[0]));
  };
  for (int n = 0; n < 6; ++n) {
    replay();
    for (Unit* unit : {&one, &other}) unit->run(kSecond);
    one.send_cable(other);
    replay();
    other.send_cable(one);
  }
  EXPECT_THAT(one.gateway.peers.in_touch(), testing::ElementsAre(1));
  EXPECT_THAT(other.gateway.peers.in_touch(), testing::ElementsAre(0));
}

TEST(Gateway, OutbidsAnAdvertOfItsOwnFromAStartWithAWrongDate) {
  const RosterPtr roster = roster_of(6);
  const Advert old = Unit(0, 1, roster).run(10 * kSecond, kDate + 86'400 * kSecond).value_or(Advert{});
  Unit unit(0, 2, roster);
  Advert forged = old;
  forged.round += 1000;
  unit.gateway.on_own_advert(forged);
  unit.gateway.on_own_advert(old);
  EXPECT_THAT(unit.run(10 * kSecond).value_or(Advert{}).round,
              testing::AllOf(testing::Gt(old.round), testing::Lt(forged.round)));
}

TEST(Gateway, IsACloneOnlyIfAnAdvertOfItsOwnOutbidsItASecondTime) {
  const RosterPtr roster = roster_of(6);
  Unit unit(0, 1, roster);
  const auto cloned_after = [&](Nanos ahead) {
    unit.gateway.on_own_advert(Unit(0, 2, roster).run(10 * kSecond, kDate + ahead).value_or(Advert{}));
    unit.run(kHealthPeriod);
    return unit.gateway.table.list(unit.context.now).at(0).health.cloned;
  };
  EXPECT_FALSE(cloned_after(1000 * kSecond));
  EXPECT_FALSE(cloned_after(1000 * kSecond));
  EXPECT_TRUE(cloned_after(2000 * kSecond));
  unit.run(kClonedFor);
  EXPECT_FALSE(cloned_after(0));
}

TEST(Gateway, TellsOfALostCableAtOnceButNotAtEachFlap) {
  Unit unit(0, 1, roster_of(6));
  for (const bool is_told : {true, false}) {
    unit.gateway.set_archiving(true);
    while (!unit.run(kSecond)) {
    }
    unit.gateway.set_archiving(false);
    EXPECT_EQ(unit.run(kSecond).has_value(), is_told);
  }
}

/// As a device reads them off the air.
std::set<DeviceId> named_in_next_round(Unit& unit) {
  const Bytes bytes = encode_advert(unit.run(kHealthPeriod).value_or(Advert{}));
  const Advert advert = decode_advert(ByteView(bytes).subspan(1)).value_or(Advert{});
  std::set<DeviceId> named;
  for (const Missing& run : advert.missing) {
    for (DeviceId device = run.first; device < run.end; ++device) named.insert(device);
  }
  return named;
}

/// Devices stand along a tunnel in that order. The first 100 report here, and the next 2,000 fall silent.
std::set<DeviceId> named_within_two_minutes(const std::vector<DeviceId>& tunnel) {
  Unit unit(0, 1, roster_of(static_cast<DeviceId>(tunnel.size() + 2)));
  unit.gateway.set_archiving(true);
  const auto hear_by_cable = [&](std::size_t place) {
    Writer news;
    news.varint(tunnel[place]);
    news.raw(Bytes{0, 0});
    Health health;
    health.beside = {tunnel[place - 4], tunnel[place - 1]};
    write_health(news, health);
    unit.gateway.table.merge(1, news.view(), 0);
  };
  for (std::size_t place = 100; place < 2100; ++place) hear_by_cable(place);
  std::set<DeviceId> named;
  for (int rounds_left = 3; rounds_left > 0; rounds_left -= named.empty() ? 0 : 1) {
    for (std::size_t place = 0; place < 100; ++place)
      unit.gateway.table.add(tunnel[place], {}, unit.context.now);
    for (std::size_t place = 2100; place < tunnel.size(); ++place) hear_by_cable(place);
    named.merge(named_in_next_round(unit));
  }
  named.erase(1);
  return named;
}

TEST(Gateway, SoonAsksAfterAllThatALargeFallHasSilenced) {
  std::vector<DeviceId> tunnel(2100);
  std::iota(tunnel.begin(), tunnel.end(), 2);
  EXPECT_EQ(named_within_two_minutes(tunnel), std::set(tunnel.begin() + 100, tunnel.end()));
}

TEST(Gateway, AsksFirstAfterTheNearestWhereNumbersAreScattered) {
  std::vector<DeviceId> tunnel(8000);
  std::iota(tunnel.begin(), tunnel.end(), 2);
  std::ranges::sort(tunnel, {}, [](DeviceId device) { return mix(device); });
  const std::set<DeviceId> named = named_within_two_minutes(tunnel);
  for (std::size_t place = 0; place < 160; ++place)
    EXPECT_EQ(named.contains(tunnel[place]), place >= 100) << place;
}

TEST(Gateway, FortyAskAfterAllOfALargeFallInOneRoundThoughItsNumbersAreScattered) {
  const RosterPtr roster = roster_of(8000);
  const auto is_silent = [](DeviceId device) { return device % 200 != 0 && mix(device) % 4 == 0; };
  std::set<DeviceId> named;
  for (DeviceId gateway = 0; gateway < roster->size(); gateway += 200) {
    Unit unit(gateway, 1, roster);
    unit.gateway.set_archiving(true);
    unit.context.enter(unit.context.now + kSilentAfter);
    for (DeviceId device = 0; device < roster->size(); ++device) {
      if (!is_silent(device)) unit.gateway.table.add(device, {}, unit.context.now);
    }
    named.merge(named_in_next_round(unit));
  }
  for (DeviceId device = 0; device < roster->size(); ++device)
    ASSERT_EQ(named.contains(device), is_silent(device)) << device;
}

/// Which of the next rounds is the first to name `device`, while all of `reporting` report.
int rounds_until_named(Unit& unit, DeviceId device, const std::vector<DeviceId>& reporting, int most = 100) {
  for (int round = 1; round <= most; ++round) {
    for (const DeviceId each : reporting) unit.gateway.table.add(each, {}, unit.context.now);
    if (named_in_next_round(unit).contains(device)) return round;
  }
  return 0;
}

TEST(Gateway, AsksAfterTheDeadAgainWhenTheirHoldersComeBack) {
  Unit unit(0, 1, roster_of(4));
  unit.gateway.set_archiving(true);
  for (int n = 0; n < 4; ++n) ASSERT_GT(rounds_until_named(unit, 3, {1}), 0);
  EXPECT_EQ(rounds_until_named(unit, 3, {1, 2}), 1);
}

TEST(Gateway, AsksAfterTheDeadBeforeThoseRevokedLongAgo) {
  const RosterPtr roster = roster_of(300);
  std::vector<DeviceId> revoked = all_devices(*roster);
  std::erase_if(revoked, [](DeviceId device) { return device < 2 || device == 299; });
  Unit unit(0, 1, RosterAuthority(test_key(~0U), {}).revoke(*roster, revoked));
  unit.gateway.set_archiving(true);
  EXPECT_EQ(rounds_until_named(unit, 299, {1}), 3);
  EXPECT_GT(rounds_until_named(unit, 298, {1}), 0);
}

}  // namespace
}  // namespace meshtime::net
