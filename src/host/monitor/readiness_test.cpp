#include "host/monitor/readiness.h"

#include <gtest/gtest.h>

#include "common/base/random.h"
#include "device/roster/test_mine.h"
#include "host/monitor/witnesses.h"

namespace meshtime::monitor {
namespace {

enum class Fault : std::uint8_t {
  none,
  dead,
  flagged,
  cloned,
  refusing,
  disk,
  wide,
  no_time,
  other_roster,
  count
};

/// A tunnel with a gateway at each end, a zone in the middle, and one device there that may be unfit.
class DrawnMine {
 public:
  static constexpr DeviceId kDevices = 18;

  DrawnMine(std::uint64_t seed, Fault fault)
      : random_(seed), reach_(2 + draw(3)), unfit_(7 + draw(4)), fault_(fault) {
    std::vector<RosterEntry> entries;
    Sites sites;
    std::map<DeviceId, std::set<DeviceId>> links;
    for (DeviceId device = 0; device < kDevices; ++device) {
      entries.push_back({.key = test_key(device).public_key, .gateway = device % (kDevices - 1) == 0});
      sites[device].zones = {device >= 7 && device <= 10 ? "face" : "ramp"};
      for (const DeviceId other : around(device)) links[device].insert(other);
    }
    roster_ = open_roster(build_roster(test_key(~0U), {}, entries, ed25519(), {}, 1, {}, {}, sites));
    if (draw(2) == 0) roster_ = RosterAuthority(test_key(~0U), {}).survey(*roster_, links);
  }

  /// With all the evidence that there can be. A fault that `has_just_begun` is in no report yet.
  [[nodiscard]] MineReport report(bool has_just_begun) {
    MineReport all{.listening_for = 600 * kSecond, .archiving = true, .gateways_in_touch = {kDevices - 1}};
    for (DeviceId device = 0; device < kDevices; ++device) {
      const bool is_gone = !has_just_begun && fault_ == Fault::dead && device == unfit_;
      all.devices.push_back({device, device < kDevices / 2 ? 0 : kDevices - 1,
                             is_gone ? 200 * kSecond : random_.below(kHealthPeriod),
                             health_of(device, has_just_begun ? Fault::none : fault_), around(device)});
    }
    return all;
  }

  /// As lost reports, a restart of the gateway or a cut cable would.
  void withhold(MineReport& report) {
    const Nanos lost_percent = random_.below(100);
    const bool restarted = draw(3) == 0;
    const bool is_cut = draw(3) == 0;
    if (restarted) report.listening_for = random_.below(3 * kHealthPeriod);
    if (is_cut) report.gateways_in_touch.clear();
    for (HeardDevice& heard : report.devices) {
      if (random_.below(100) < lost_percent || (is_cut && heard.gateway != 0)) {
        heard.age += random_.below(10 * kHealthPeriod);
        heard.health = health_of(heard.device, Fault::none);
      }
      // Each report names two.
      while (std::ssize(heard.neighbours) > 2 * (1 + report.listening_for / kHealthPeriod))
        heard.neighbours.erase(heard.neighbours.begin() + random_.below(std::ssize(heard.neighbours)));
    }
    std::erase_if(report.devices, [&](const HeardDevice& heard) { return heard.age > report.listening_for; });
  }

  /// As `meshtime mine --place face` does. So many answers in a hundred are lost.
  [[nodiscard]] bool goes(MineReport report, Nanos lost_percent) {
    const Demand demand{.place = "face"};
    const MineView before = judge(report);
    std::vector<DeviceId> asked = devices_to_ask(before, demand);
    for (const Panel& panel : Witnesses(before).choose(asked))
      asked.insert(asked.end(), panel.devices.begin(), panel.devices.end());
    Roll roll;
    for (const DeviceId device : std::set(asked.begin(), asked.end())) {
      Response& response = roll[device];
      if (random_.below(100) >= lost_percent && (fault_ != Fault::dead || device != unfit_))
        response.answer = Checkup{device, health_of(device, fault_)};
    }
    take_answers(report, roll, kSecond);
    return judge_readiness(judge(report), demand, roll, kSecond).go;
  }

  [[nodiscard]] MineView judge(const MineReport& report) const {
    return judge_mine(report, *roster_, 0, kDefaultWithin);
  }
  DeviceId draw(DeviceId below) { return static_cast<DeviceId>(random_.below(below)); }

 private:
  [[nodiscard]] std::vector<DeviceId> around(DeviceId device) const {
    std::vector<DeviceId> all;
    for (DeviceId other = std::max(device, reach_) - reach_; other <= std::min(device + reach_, kDevices - 1);
         ++other) {
      if (other != device) all.push_back(other);
    }
    return all;
  }

  [[nodiscard]] Health health_of(DeviceId device, Fault fault) const {
    const Fault own = device == unfit_ ? fault : Fault::none;
    const Fault seen = std::ranges::count(around(device), unfit_) > 0 ? fault : Fault::none;
    const auto named_if = [&](Fault one) {
      return seen == one ? std::vector{unfit_} : std::vector<DeviceId>();
    };
    return {.status = own == Fault::no_time ? Status::holdover : Status::synchronized,
            .reason = Reason::none,
            .disk_failing = own == Fault::disk,
            .overloaded = own == Fault::refusing,
            .half_width = (own == Fault::wide ? 900 : 50) * kMicrosecond,
            .roster_version = roster_->version(),
            .roster_head = head_tag(*roster_) + (own == Fault::other_roster ? 1 : 0),
            .accuses = named_if(Fault::flagged),
            .twins = named_if(Fault::cloned),
            .lost = named_if(Fault::dead),
            .beside = {around(device).front(), around(device).back()}};
  }

  Random random_;
  DeviceId reach_;
  DeviceId unfit_;
  Fault fault_;
  RosterPtr roster_;
};

TEST(Readiness, WithholdingAnyEvidenceNeverGivesAGoAndASoundZoneGetsOne) {
  int judged = 0;
  int sound_despite_loss = 0;
  for (std::uint64_t seed = 0; seed < 900; ++seed) {
    const auto fault = static_cast<Fault>(seed % static_cast<std::uint64_t>(Fault::count));
    DrawnMine mine(seed, fault);
    ASSERT_EQ(mine.goes(mine.report(false), 0), fault == Fault::none) << "seed " << seed;
    for (int trial = 0; trial < 30; ++trial, ++judged) {
      MineReport report = mine.report(mine.draw(2) == 0);
      mine.withhold(report);
      const bool go = mine.goes(report, mine.draw(2) * mine.draw(60));
      ASSERT_TRUE(!go || fault == Fault::none) << "seed " << seed << ", trial " << trial;
      sound_despite_loss += go ? 1 : 0;
    }
  }
  EXPECT_EQ(judged, 27'000);
  EXPECT_GT(sound_despite_loss, 1'000) << "of 3,000";
}

TEST(Readiness, AMineIsNeverHealthyWithoutFreshWordOfEveryDevice) {
  int lacking = 0;
  for (std::uint64_t seed = 0; seed < 2'000; ++seed) {
    DrawnMine mine(seed, Fault::none);
    MineReport report = mine.report(false);
    ASSERT_TRUE(mine.judge(report).healthy) << "seed " << seed;
    mine.withhold(report);
    const auto fresh =
        std::ranges::count_if(report.devices, [](const auto& each) { return each.age <= kSilentAfter; });
    if (fresh == DrawnMine::kDevices && !report.gateways_in_touch.empty()) continue;
    ASSERT_FALSE(mine.judge(report).healthy) << "seed " << seed;
    ++lacking;
  }
  EXPECT_GT(lacking, 1'000);
}

}  // namespace
}  // namespace meshtime::monitor
