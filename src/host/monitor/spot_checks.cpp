#include "host/monitor/spot_checks.h"

#include <algorithm>

#include "host/monitor/silence.h"

namespace meshtime::monitor {

void SpotChecks::look(const MineReport& report, RosterPtr roster, DeviceId gateway, Nanos now) {
  look_at_ = now + kLookEvery;
  self_ = gateway;
  // Those behind a device are asked from its first silence, which counts against them too.
  MineReport doubted = report;
  set_aside_hearsay(doubted, 1);
  std::map<DeviceId, Checked> earlier = std::exchange(contested_, {});
  std::vector<DeviceId> due;
  for (const HeardDevice* heard : contested_reports(doubted, *roster, gateway)) {
    const auto has_failed = [&](const auto& one) {
      return one.second.gateway == heard->gateway && one.second.failed_calls > 0;
    };
    Checked& checked = contested_[heard->device] =
        earlier.contains(heard->device)
            ? earlier.at(heard->device)
            : Checked{.failed_calls = std::ranges::any_of(earlier, has_failed) ? 1 : 0};
    checked.gateway = heard->gateway;
    if (now >= checked.due_at) due.push_back(heard->device);
  }
  if (due.empty()) return;
  std::ranges::stable_sort(due, {}, [&](DeviceId each) { return contested_.at(each).due_at; });
  due.resize(std::min(due.size(), kMostAtOnce));
  roster_ = std::move(roster);
  call_.emplace(report, *roster_, gateway, due, false, nonces_, now);
}

void SpotChecks::run(const std::function<Gathered(std::span<const Errand>)>& ask, Nanos now) {
  if (!call_) return;
  call_->take(ask({}), now);
  if (const std::vector<Errand> errands = call_->run(now); !errands.empty()) call_->take(ask(errands), now);
  if (!call_->finished()) return;
  for (const auto& [device, response] : call_->roll()) {
    Checked& checked = contested_.at(device);
    checked.failed_calls = response.answer ? 0 : std::min(checked.failed_calls + 1, kCallsToFail);
    checked.due_at = now + (checked.failed_calls % kCallsToFail == 0 ? kAnswerSettlesFor : kLookEvery);
  }
  call_.reset();
}

void SpotChecks::set_aside_hearsay(MineReport& report, int failed_calls) const {
  for (HeardDevice& heard : report.devices) {
    const auto is_its_word_alone = [&](DeviceId device) {
      const auto found = contested_.find(device);
      return found != contested_.end() && found->second.failed_calls >= failed_calls &&
             found->second.gateway == heard.gateway;
    };
    std::erase_if(heard.neighbours, is_its_word_alone);
    if (is_its_word_alone(heard.device)) heard.running_for = std::max(heard.running_for, kNeighboursNamed);
  }
  const auto own = std::ranges::find(report.devices, self_, &HeardDevice::device);
  for (const auto& [device, checked] : contested_) {
    const auto has_lost_it = [&, one = device](const HeardDevice& heard) {
      return heard.gateway != contested_.at(one).gateway && std::ranges::count(heard.health.lost, one) > 0;
    };
    if (own != report.devices.end() && checked.failed_calls >= failed_calls &&
        std::ranges::none_of(report.devices, has_lost_it))
      own->health.lost.push_back(device);
  }
}

}  // namespace meshtime::monitor
