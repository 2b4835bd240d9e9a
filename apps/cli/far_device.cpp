#include "far_device.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/base/error.h"

namespace meshtime::cli {
namespace {

/// By its name, or else its number.
monitor::DeviceView find_view(const monitor::Sighting& seen, const std::string& name) {
  const std::vector<monitor::DeviceView> all = seen.judge(monitor::kDefaultWithin).devices;
  auto found = std::ranges::find(all, name, &monitor::DeviceView::name);
  if (found == all.end())
    found = std::ranges::find(all, name, [](const auto& view) { return std::to_string(view.device); });
  if (found == all.end()) throw BadInput(fmt::format("the roster has no device '{}' in service", name));
  return *found;
}

}  // namespace

monitor::Sighting sight_mine(ipc::Connection& daemon, const Arguments& arguments, RosterPtr earlier) {
  auto seen = monitor::ask_mine(daemon, arguments.device(), kGatewayPatience, std::move(earlier));
  if (!seen) throw BadInput("this device is not a gateway, and only a gateway hears from the whole mine");
  return std::move(*seen);
}

FarDevice ask_far_device(const Arguments& arguments) {
  ipc::Connection daemon(arguments.device());
  monitor::Sighting seen = sight_mine(daemon, arguments);
  const monitor::DeviceView last = find_view(seen, arguments.text("--of"));
  const monitor::Roll roll = monitor::call_roll(daemon, seen, {&last.device, 1}, true, kGatewayPatience);
  const Nanos now = monitor::roll_clock();
  const monitor::Response& response = roll.at(last.device);
  if (!response.answer) {
    throw std::runtime_error(
        fmt::format("{}: {}. {}{}", last.name, describe(response.lack),
                    last.heard    ? "Its last report came " + monitor::age_text(last.heard->age) + " ago"
                    : last.parked ? "It is parked"
                                  : "It has not reported since this gateway started",
                    last.advice.empty() ? "" : "; " + last.advice));
  }
  const Health& health = response.answer->health;
  Checkup::Details details = response.answer->details.value_or(Checkup::Details{});
  ipc::Report report{
      .device = last.device,
      .keeper = {
          .terms = details.terms, .too_thin = health.too_thin, .neighbours = std::move(details.neighbours)}};
  const auto add_name = [&](DeviceId device) {
    report.names.push_back({device, seen.roster->entry(device).value_or(RosterEntry{}).name});
  };
  for (const NeighbourReport& neighbour : report.keeper.neighbours) add_name(neighbour.device);
  add_name(last.device);
  monitor::take_answers(seen.report, roll, now);
  return {find_view(seen, last.name), health, details.running_for, now - response.asked_at,
          std::move(report)};
}

}  // namespace meshtime::cli
