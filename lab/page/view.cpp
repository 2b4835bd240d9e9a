#include "lab/page/view.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "lab/check/pictures.h"
#include "lab/describe/describe.h"
#include "lab/draw/page.h"

namespace meshtime {
extern const char* const kLiveBody;
extern const char* const kLiveScript;
}  // namespace meshtime

namespace meshtime::page {
namespace {

using check::Json;
using lab::Action;

/// The parts that the cuts and kills leave, by fixed device.
std::vector<std::uint32_t> components_of(const lab::Scenario& fixed, const lab::Snapshot& snapshot,
                                         const std::vector<lab::DeviceNumber>& stopped) {
  std::vector<lab::Event> events;
  for (const lab::ActiveEvent& active : snapshot.events) {
    if (!active.event.active(snapshot.now)) continue;
    lab::Event& event = events.emplace_back(active.event);
    if (event.action == Action::cut) continue;
    std::vector<lab::DeviceNumber> devices = active.devices;
    std::erase_if(devices, [&](lab::DeviceNumber device) { return fixed.is_vehicle(device); });
    event.choice = {.devices = std::move(devices)};
  }
  // Some may have been killed from outside the lab.
  if (!stopped.empty()) {
    lab::Event& kill = events.emplace_back();
    kill.action = Action::kill;
    kill.choice.devices = stopped;
  }
  lab::Mine mine(fixed);
  mine.set_cuts(events);
  mine.plan(snapshot.now);
  lab::Director director(mine);
  for (const lab::Event& event : events) director.choose(event);
  return director.components(snapshot.now);
}

std::vector<std::string> cuts_of(const lab::Layout& layout, const lab::Snapshot& snapshot) {
  std::vector<std::string> cuts;
  for (const lab::ActiveEvent& active : snapshot.events) {
    if (active.event.action != Action::cut) continue;
    for (const lab::Place place : active.event.choice.where) cuts.push_back(text_of(layout, place));
  }
  return cuts;
}

std::vector<lab::DeviceNumber> stoppable_liars(const lab::Snapshot& snapshot) {
  std::vector<lab::DeviceNumber> liars;
  for (const lab::ActiveEvent& active : snapshot.events) {
    if (active.injected && active.event.action == Action::lie)
      std::ranges::copy(active.devices, std::back_inserter(liars));
  }
  return liars;
}

/// Wherever the datum is, it is at least half as far from the furthest device as the portal is.
double least_half_width_us(const lab::Scenario& fixed) {
  lab::Mine mine(fixed);
  mine.set_cuts({});
  std::vector<lab::DeviceNumber> portal;
  for (const lab::Nearby& near : mine.neighbourhood(0)) portal.push_back(near.device);
  return check::in_micros(std::ranges::max(physical_limits(mine, portal, 0)).value_or(0)) / 2;
}

}  // namespace

View::View(const lab::Scenario& scenario)
    : setup_(describe_setup(lab::Mine(scenario), "run")),
      fixed_(scenario),
      faulty_until_(scenario.devices()) {
  fixed_.mine.vehicles = 0;
  fixed_.mine.start_within = 0;
}

void View::note_events(const lab::Snapshot& snapshot) {
  std::vector<std::uint32_t> numbers;
  for (const auto& [number, injected, event, devices] : snapshot.events) {
    if (!event.active(snapshot.now)) continue;
    numbers.push_back(number);
    if (event.action != Action::lie && event.action != Action::clock_fault &&
        event.action != Action::anchor_lie)
      continue;
    for (const lab::DeviceNumber device : devices)
      faulty_until_.at(device) = snapshot.now + lab::kFaultAftermath;
  }
  std::vector<lab::DeviceNumber> stopped;
  for (const lab::DeviceView& view : snapshot.devices) {
    if (!view.running && !fixed_.is_vehicle(view.device)) stopped.push_back(view.device);
  }
  if (components_.empty() || numbers != active_ || stopped != stopped_)
    components_ = components_of(fixed_, snapshot, stopped);
  stopped_ = std::move(stopped);
  active_ = std::move(numbers);
}

void View::show(const lab::Snapshot& snapshot) {
  note_events(snapshot);
  std::deque<check::Observation> answers;
  check::Round round{.true_ns = setup_.start_ns + snapshot.now};
  std::vector<check::Device> flagged;
  Json vehicles = Json::array();
  for (const lab::DeviceView& view : snapshot.devices) {
    const bool vehicle = fixed_.is_vehicle(view.device);
    if (vehicle) vehicles.push_back({view.device, view.place.tunnel, static_cast<int>(view.place.metres)});
    if (view.flagged) flagged.push_back(view.device);
    if (!view.running) continue;
    const bool faulty = snapshot.now < faulty_until_.at(view.device);
    const std::uint32_t component = vehicle ? 0 : components_[view.device];
    answers.push_back({setup_.start_ns + view.answered, view.device, component, faulty, view.answer});
    (faulty ? round.faulty : round.sound).push_back(&answers.back());
  }
  Json frame = check::frame_json(setup_, round, flagged, cuts_of(fixed_.layout, snapshot));
  frame["vehicles"] = std::move(vehicles);
  frame["liars"] = stoppable_liars(snapshot);
  check::Moment moment = check::moment_of(round);
  moment.t_s = check::in_seconds(snapshot.now);
  moment.flagged = static_cast<double>(flagged.size());

  const std::scoped_lock lock(mutex_);
  frame_ = check::text_of(frame);
  moments_.push_back(check::text_of(check::moment_json(moment)));
  ++moments_shown_;
  if (moments_.size() > kMostMoments) moments_.pop_front();
}

std::string View::html() const {
  const Json data{{"scenario", setup_.scenario},
                  {"mine", check::mine_json(setup_)},
                  {"lies", lab::lie_names()},
                  {"least_half_width_us", least_half_width_us(fixed_)}};
  return draw::html_page(kLiveBody, kLiveScript, check::text_of(data));
}

std::string View::state(std::uint64_t first) const {
  const std::scoped_lock lock(mutex_);
  const auto wanted =
      std::min<std::uint64_t>(moments_shown_ - std::min(first, moments_shown_), moments_.size());
  return fmt::format(R"({{"version":1,"next":{},"frame":{},"moments":[{}]}})", moments_shown_,
                     wanted > 0 ? frame_ : "null",
                     fmt::join(moments_.end() - static_cast<std::ptrdiff_t>(wanted), moments_.end(), ","));
}

}  // namespace meshtime::page
