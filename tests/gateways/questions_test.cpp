#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdlib>
#include <numeric>
#include <sstream>

#include "device/net/advert.h"
#include "host/monitor/roll_call.h"
#include "lab/liar/liars.h"
#include "lab/sim/cheap_scheme.h"
#include "lab/sim/simulation.h"
#include "lab/world/cast.h"
#include "lab/world/test_mines.h"

namespace meshtime::lab {
namespace {

constexpr const char* kSleepers = R"(
    radio = {bit_rate = 250_000, max_frame_bytes = 116, overhead_bytes = 17, timestamps = "mac", loss = 0.05, channels = 16, switch_us = 192, detect_us = 160}
    power = {work_takes_time = true}
    )";
constexpr const char* kTunnel = "tunnel,from,to,length_m\nmain,portal,,1500\n";

struct Call {
  Nanos at = 0;
  std::vector<DeviceNumber> devices;
  // What came of it:
  Nanos took = 0;
  Nanos oldest = 0;
  std::vector<DeviceNumber> lacking;  ///< Those with no fresh answer.
};

/// Makes calls at the first gateway, one after another, as `meshtime mine` would.
class Caller {
 public:
  Caller(const Scenario& scenario, std::vector<Call>& calls)
      : scenario_(scenario), cast_(scenario), calls_(calls) {}

  SimResult run() {
    SimResult result = simulate(
        scenario_, {.cores = devices_with_client(std::bind_front(&Caller::visit, this)), .liars = make_liar});
    EXPECT_EQ(next_, calls_.size());
    return result;
  }

 private:
  Counter visit(Device& device, Counter now) {
    if (device.number() != cast_.id_of(scenario_.gateways.at(0)) || next_ == calls_.size())
      return Counter::never();
    Call& call = calls_[next_];
    if (now.ns < call.at) return {call.at};
    if (!roll_call_) {
      std::vector<DeviceId> ids(call.devices.size());
      std::ranges::transform(call.devices, ids.begin(), [&](DeviceNumber each) { return cast_.id_of(each); });
      roll_call_ = std::make_unique<monitor::RollCall>(
          device.mine_report(now).value_or(MineReport{}), *roster_, device.number(), ids, false,
          [this] { return random_.next(); }, call.at = now.ns);
    }
    roll_call_->take(device.ask(next_, roll_call_->run(now.ns), now), now.ns);
    if (roll_call_->finished()) conclude(call, now.ns);
    return now + 10 * kMillisecond;
  }

  void conclude(Call& call, Nanos now) {
    call.took = now - call.at;
    for (const auto& [device, response] : roll_call_->roll()) {
      if (response.answer) call.oldest = std::max(call.oldest, now - response.asked_at);
      if (!response.answer || now - response.asked_at > monitor::kAnswerLasts)
        call.lacking.push_back(cast_.number_of(device));
    }
    roll_call_.reset();
    ++next_;
  }

  const Scenario& scenario_;
  Cast cast_;
  /// The device's own would charge the gateway's processor for the client's checks.
  RosterPtr roster_ = cast_.roster(cheap_scheme());
  std::vector<Call>& calls_;
  std::size_t next_ = 0;
  std::unique_ptr<monitor::RollCall> roll_call_;
  Random random_{1};
};

std::vector<DeviceNumber> stretch(DeviceNumber first, DeviceNumber count) {
  std::vector<DeviceNumber> devices(count);
  std::iota(devices.begin(), devices.end(), first);
  return devices;
}

TEST(Questions, ASoundZoneOfSleepersAndVehiclesAnswersPromptlyThroughAnotherGateway) {
  std::vector<Nanos> took;
  for (int seed = 1; seed <= 2; ++seed) {
    const Scenario scenario = parse_scenario(fmt::format(R"({}
        seed = {}
        duration_s = 240
        mine.vehicles = 4
        gateways.where = ["portal", "main@1500"]
        load.stamps_per_s = 4)",
                                                         kSleepers, seed),
                                             kTunnel);
    std::vector<Call> calls;
    for (Nanos at = 120; at < 220; at += 10) calls.push_back({at * kSecond, stretch(20, 35)});
    Caller(scenario, calls).run();
    for (const Call& call : calls) took.push_back(call.lacking.empty() ? call.took : kForever);
  }
  std::ranges::sort(took);
  EXPECT_LT(took[took.size() / 2], 3 * kSecond);
  EXPECT_LT(took[took.size() * 9 / 10], 10 * kSecond);
}

/// How many have no fresh answer when one gateway has called them all. The tunnels branch off the first.
std::size_t lacking_behind_one_gateway(DeviceNumber tunnels, DeviceNumber in_each, const char* radio) {
  std::string layout = fmt::format("tunnel,from,to,length_m\nmain,portal,,{}\n", 30 * in_each);
  for (DeviceNumber side = 1; side < tunnels; ++side)
    layout += fmt::format("side-{},main@{},,{}\n", side, 30 * (in_each * side / tunnels), 30 * in_each);
  const Scenario scenario = parse_scenario(fmt::format(R"({}
      duration_s = 175
      gateways.where = ["portal"])",
                                                       radio),
                                           layout);
  std::vector<Call> calls{{130 * kSecond, stretch(0, tunnels * in_each)}};
  Caller(scenario, calls).run();
  return calls[0].lacking.size();
}

TEST(Questions, OneGatewayClears240Sleepers) { EXPECT_EQ(lacking_behind_one_gateway(4, 60, kSleepers), 0); }

TEST(Questions, DISABLED_OneGatewayClearsALongTunnelOnOneChannel) {
  EXPECT_EQ(lacking_behind_one_gateway(1, 200, R"(
      radio = {bit_rate = 250_000, max_frame_bytes = 116, overhead_bytes = 17, timestamps = "mac", loss = 0.1}
      power = {work_takes_time = true})"),
            0)
      << "sound devices get no GO";
}

TEST(Questions, NoLiarAnswersForTheDeadOrSilencesTheLiving) {
  for (int variant = 1; variant <= 3; ++variant) {
    const Scenario scenario = parse_scenario(fmt::format(R"(
        seed = {0}
        duration_s = 170
        gateways.where = ["portal", "main@1500"]
        event = [{{at_s = 20, do = "lie", how = "meddle", variant = {0}, devices = [4, 16, 34, {1}]}},
                 {{at_s = 120, do = "kill", devices = [20]}}])",
                                                         variant, variant == 3 ? 50 : 46),
                                             kTunnel);
    std::vector<Call> calls;
    for (const Nanos at : {80, 90, 100, 122, 140})
      calls.push_back({at * kSecond, stretch(0, variant == 3 ? 25 : 51)});
    EXPECT_EQ(Caller(scenario, calls).run().judgement.violations, 0);
    for (const Call& call : calls) {
      EXPECT_EQ(call.lacking, call.at < 120 * kSecond ? stretch(0, 0) : stretch(20, 1))
          << "variant " << variant << " at " << call.at / kSecond;
    }
  }
}

/// When each device was first named as missing after `since`.
std::map<DeviceNumber, Nanos> first_named(const Scenario& scenario, Nanos since) {
  const Cast cast(scenario);
  std::map<DeviceNumber, Nanos> named;
  Counter latest;
  const auto on_parcel = [&](const Parcel& parcel) {
    const bool is_advert = parcel.kind == MessageKind::uplink && parcel.body.at(0) == 0;
    const auto advert = is_advert ? net::decode_advert(ByteView(parcel.body).subspan(1)) : std::nullopt;
    if (!advert || advert->hops > 0 || latest.ns < since) return true;
    for (const net::Missing& run : advert->missing) {
      for (DeviceId device = run.first; device < run.end; ++device)
        named.try_emplace(cast.number_of(device), latest.ns - since);
    }
    return true;
  };
  const auto visit = [&](Device& device, Counter now) {
    if (!device.roster()->entry(device.number()).value_or(RosterEntry{}).gateway) return Counter::never();
    device.set_taps({.outgoing = on_parcel});
    latest = std::max(latest, now);
    return now + kSecond / 4;
  };
  simulate(scenario, {.cores = devices_with_client(visit)});
  return named;
}

TEST(Questions, AllThatAFallSilencesAreAskedAfterWithinTwoMinutes) {
  for (const int at_s : {100, 113, 126}) {
    const Scenario scenario = parse_scenario(fmt::format(R"(
        seed = {0}
        duration_s = 260
        gateways.where = ["portal", "main@1500"]
        event = [{{at_s = {0}, do = "kill", where = "main@1500", radius_m = 1000}}])",
                                                         at_s),
                                             kTunnel);
    const auto named = first_named(scenario, at_s * kSecond);
    EXPECT_EQ(named.size(), 34);
    EXPECT_THAT(named, testing::Each(testing::Pair(testing::Ge(17), testing::Le(120 * kSecond))));
  }
}

// NOLINTBEGIN(concurrency-mt-unsafe): nothing sets the environment.

/// A measurement. It calls MESHTIME_ZONE devices in a row each 20 s, in MESHTIME_SCENARIO.
TEST(Questions, DISABLED_HowLongAZoneTakes) {
  const Scenario scenario = load_scenario(std::getenv("MESHTIME_SCENARIO"));
  std::vector<DeviceNumber> sizes;
  std::istringstream words(std::getenv("MESHTIME_ZONE"));
  for (DeviceNumber size = 0; words >> size;) sizes.push_back(size);
  const DeviceId devices = Cast(scenario).roster(ed25519())->size();
  Random random(scenario.seed);
  std::vector<Call> calls;
  for (Nanos at = scenario.settle; at < scenario.duration - 40 * kSecond; at += 20 * kSecond) {
    const DeviceNumber size = sizes.at(calls.size() % sizes.size());
    calls.push_back({at, stretch(static_cast<DeviceNumber>(random.below(devices - size)), size)});
  }
  Caller(scenario, calls).run();
  for (const Call& call : calls) {
    fmt::print("at {} s, {} from {}: {} ms, the oldest {} ms, {} lacking\n", call.at / kSecond,
               call.devices.size(), call.devices[0], call.took / kMillisecond, call.oldest / kMillisecond,
               call.lacking.size());
  }
}

/// A measurement, from the last event of MESHTIME_SCENARIO.
TEST(Questions, DISABLED_HowSoonTheSilentAreAskedAfter) {
  const Scenario scenario = load_scenario(std::getenv("MESHTIME_SCENARIO"));
  for (const auto& [device, after] : first_named(scenario, scenario.events.back().from))
    fmt::print("device {} after {} s\n", device, divide_up(after, kSecond));
}

// NOLINTEND(concurrency-mt-unsafe)

}  // namespace
}  // namespace meshtime::lab
