#include "lab/page/board.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/error.h"
#include "lab/check/pictures.h"
#include "lab/draw/html.h"

namespace meshtime {
extern const char* const kLiveBody;
extern const char* const kLiveScript;
}  // namespace meshtime

namespace meshtime::page {
namespace {

using check::Json;

/// Names go on into the scenario's own syntax, so they may hold nothing that could end a string there.
std::string name_in(const Json& order, const char* key) {
  std::string name = order.at(key);
  const bool plain = std::none_of(name.begin(), name.end(), [](unsigned char letter) {
    return letter < ' ' || letter == '"' || letter == '\'' || letter == '\\';
  });
  if (!plain) throw BadInput(fmt::format("the {} may not hold quotes, backslashes or line breaks", key));
  return name;
}

check::Device device_in(const Json& order, std::size_t devices) {
  const Json& device = order.at("device");
  if (!device.is_number_unsigned() || device.get<std::uint64_t>() >= devices) {
    throw BadInput(fmt::format("the device must be a number from 0 to {}", devices - 1));
  }
  return device;
}

Order parse_order(const Json& order, std::size_t devices) {
  const std::string kind = order.at("kind");
  if (kind == "cut") return {.kind = Order::Kind::cut, .place = name_in(order, "place")};
  if (kind == "heal") return {.kind = Order::Kind::heal, .place = name_in(order, "place")};
  if (kind == "stamp")
    return {.kind = Order::Kind::stamp, .device = device_in(order, devices), .text = order.at("text")};
  if (kind != "lie") throw BadInput("an order is one of cut, heal, lie and stamp");
  return {.kind = Order::Kind::lie,
          .device = device_in(order, devices),
          .how = name_in(order, "how"),
          .offset_us = order.at("offset_us"),
          .for_s = order.at("for_s")};
}

}  // namespace

std::string Board::html() const {
  const Json data{{"scenario", setup_.scenario}, {"mine", check::mine_json(setup_)}};
  return draw::html_page(kLiveBody, kLiveScript, check::text_of(data));
}

std::string Board::state(std::uint64_t first) const {
  const std::scoped_lock lock(mutex_);
  const auto wanted =
      std::min<std::uint64_t>(moments_shown_ - std::min(first, moments_shown_), moments_.size());
  return fmt::format(R"({{"version":1,"next":{},"frame":{},"moments":[{}],"log":{}}})", moments_shown_,
                     wanted > 0 ? frame_ : "null",
                     fmt::join(moments_.end() - static_cast<std::ptrdiff_t>(wanted), moments_.end(), ","),
                     check::text_of(log_));
}

void Board::ask(const std::string& json) {
  try {
    Order order = parse_order(Json::parse(json), setup_.sites.size());
    const std::scoped_lock lock(mutex_);
    if (orders_.size() >= kMostOrders) throw BadInput("too many orders are waiting");
    orders_.push_back(std::move(order));
  } catch (const Json::exception& error) {
    throw BadInput(fmt::format("not an order: {}", error.what()));
  }
}

void Board::show(const Snapshot& snapshot) {
  check::Round round{.true_ns = snapshot.true_ns};
  for (const check::Observation& seen : snapshot.answers)
    (seen.faulty ? round.faulty : round.sound).push_back(&seen);
  Json frame = check::frame_json(setup_, round, snapshot.flagged, snapshot.cuts);
  for (const VehiclePlace& vehicle : snapshot.vehicles) {
    frame["vehicles"].push_back({vehicle.device, vehicle.tunnel, static_cast<int>(vehicle.metres)});
  }
  check::Moment moment = check::moment_of(round);
  moment.t_s = check::in_seconds(snapshot.true_ns - setup_.start_ns);
  moment.flagged = static_cast<double>(snapshot.flagged.size());

  const std::scoped_lock lock(mutex_);
  frame_ = check::text_of(frame);
  moments_.push_back(check::text_of(check::moment_json(moment)));
  ++moments_shown_;
  if (moments_.size() > kMostMoments) moments_.pop_front();
}

std::vector<Order> Board::take_orders() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(orders_, {});
}

void Board::say(std::string line) {
  const std::scoped_lock lock(mutex_);
  log_.push_front(std::move(line));
  if (log_.size() > kMostLines) log_.pop_back();
}

}  // namespace meshtime::page
