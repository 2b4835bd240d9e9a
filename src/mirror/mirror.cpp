#include "mirror/mirror.h"

#include <fmt/core.h>

#include <condition_variable>
#include <thread>

#include "common/base/error.h"
#include "device/roster/signed_roster.h"
#include "host/os/address_list.h"
#include "host/os/host_clock.h"
#include "host/provision/folder.h"
#include "inquiry/intake/retirement.h"
#include "mirror/channel.h"
#include "mirror/depot.h"

namespace meshtime::mirror {
namespace {

constexpr std::chrono::milliseconds kTendEvery{50};
constexpr std::chrono::seconds kCallAgainAfter{1};
constexpr Nanos kRelieveEvery = 3600 * kSecond;

Haul exchange(Channel& channel, const Ask& ask) {
  channel.send(encode(ask));
  Haul haul = decode_haul(channel.receive(kMostHaulBytes));
  if (!haul.refusal.empty()) throw std::runtime_error("it refuses: " + haul.refusal);
  return haul;
}

/// Reads whichever gateway is at one address, on a thread of its own, so that a dark one delays no other.
class Line {
 public:
  struct State {
    std::optional<DeviceId> gateway;               ///< While it is connected, and has proved that.
    std::string trouble = "it has yet to answer";  ///< Empty while it has been read to its end.
    bool has_skipped = false;
    std::string unrelieved;  ///< Why it is, if that was asked for.
    bool is_done = false;
    std::map<DeviceId, Address> others;  ///< By its word.
  };

  Line(Address address, const Plan& plan, Depot& depot)
      : address_(std::move(address)),
        plan_(plan),
        depot_(depot),
        thread_([this](const std::stop_token& stop) { keep_calling(stop); }) {}

  void request_stop() { thread_.request_stop(); }
  void look(const std::function<void(const State&)>& visit) const {
    const std::lock_guard lock(mutex_);
    visit(state_);
  }

 private:
  void keep_calling(const std::stop_token& stop) {
    std::condition_variable_any never;
    for (bool again = true; again;) {
      std::unique_lock lock(mutex_, std::defer_lock);
      try {
        call(stop);
        lock.lock();
      } catch (const std::exception& error) {
        lock.lock();
        state_.gateway.reset();
        state_.trouble = error.what();
      }
      state_.is_done = !plan_.follows;
      if (plan_.follows) never.wait_for(lock, stop, kCallAgainAfter, [] { return false; });
      again = plan_.follows && !stop.stop_requested();
    }
  }

  void call(const std::stop_token& stop) {
    address_.follow_interface();
    const Descriptor socket = tcp_socket(address_);
    const std::stop_callback hang_up(stop, [&] { shutdown(socket.get(), SHUT_RDWR); });
    connect_to(socket, address_);
    Channel channel(socket, read_live_key(plan_.key_file, *depot_.roster()).key, Channel::Role::calls);
    // The first answer may bring the roster that says who it is.
    if (!depot_.gateway_with(channel.peer())) depot_.keep_roster(exchange(channel, {}).roster);
    const auto gateway = depot_.gateway_with(channel.peer());
    if (!gateway) throw std::runtime_error("its key is no gateway's in the roster");
    HostTime relieve_at = plan_.relieves ? host_now() : HostTime::never();
    for (Depot::Reading reading = depot_.begin(*gateway, address_); !stop.stop_requested();) {
      const RosterPtr roster = depot_.roster();
      Haul haul = exchange(channel, {reading.cursor, roster->version(), roster->head(),
                                     reading.at_end && host_now() < relieve_at});
      depot_.take(haul, channel.peer(), reading);
      if (reading.at_end && host_now() >= relieve_at && !relieve_some(channel, *gateway))
        relieve_at = host_now() + kRelieveEvery;
      const std::lock_guard lock(mutex_);
      state_.gateway = gateway;
      state_.trouble =
          reading.at_end || !reading.problem.empty() ? reading.problem : "it is still being read";
      if (state_.trouble.empty() && !reading.lacked.empty()) state_.trouble = inquiry::kLacksRetired;
      state_.has_skipped = state_.has_skipped || haul.skips;
      if (!haul.addresses.empty()) state_.others = parse_address_list(haul.addresses, address_);
      if (reading.at_end && !plan_.follows && host_now() < relieve_at) return;
    }
  }

  /// Returns whether there is more.
  bool relieve_some(Channel& channel, DeviceId gateway) {
    const RosterPtr roster = depot_.roster();
    Ask ask{.roster_version = roster->version(), .roster_head = roster->head(), .relieves = true};
    // Asking vouches for the last part, which may have been read from a file that has since been removed.
    Haul haul = depot_.holds({})
                    ? exchange(channel, ask)
                    : Haul{.at_end = true, .problem = "is not relieved while this archive is damaged"};
    depot_.keep(haul, channel.peer(), gateway);
    if (!haul.at_end) return true;
    if (haul.problem.empty()) {
      ask.holds_retired = depot_.holds(haul.retired);
      haul.problem =
          ask.holds_retired ? exchange(channel, ask).problem : "has retired records that this archive lacks";
    }
    const std::lock_guard lock(mutex_);
    state_.unrelieved = haul.problem;
    return false;
  }

  Address address_;
  const Plan& plan_;
  Depot& depot_;
  mutable std::mutex mutex_;
  State state_;
  std::jthread thread_;
};

/// Keeps a line to each address at which a gateway is, or is said to be.
class Switchboard {
 public:
  Switchboard(const Plan& plan, Depot& depot) : plan_(plan), depot_(depot) {}
  ~Switchboard() {
    for (auto& [address, line] : lines_) line.request_stop();
  }
  Switchboard(const Switchboard&) = delete;
  Switchboard& operator=(const Switchboard&) = delete;

  /// Returns whether any line is still at work.
  bool tend(Standing& standing) {
    standing = depot_.standing();
    std::map<DeviceId, std::string> found;
    std::map<std::string, std::string> troubles;
    bool is_busy = false;
    for (const auto& each : lines_) {
      each.second.look([&](const Line::State& state) {
        if (state.gateway) found.emplace(*state.gateway, each.first);
        if (state.has_skipped)
          standing.remarks.push_back(each.first +
                                     " has retired or lost some of what this archive had yet to take");
        if (!state.unrelieved.empty()) standing.remarks.push_back(each.first + ' ' + state.unrelieved);
        troubles[each.first] = state.trouble;
        is_busy = is_busy || !state.is_done;
      });
    }
    std::map<std::string, Address> wanted;
    for (const Address& seed : plan_.seeds) wanted.emplace(seed.text(), seed);
    for (const DeviceId gateway : depot_.gateways()) {
      const auto line = found.find(gateway);
      std::string why = "no gateway that answers knows its address";
      if (line != found.end()) why = troubles[wanted.try_emplace(line->second).first->first];
      for (const Address& address : line == found.end() ? addresses_of(gateway) : std::vector<Address>()) {
        const std::string& text = wanted.emplace(address.text(), address).first->first;
        why = fmt::format("{}: {}", text, troubles.try_emplace(text, Line::State{}.trouble).first->second);
      }
      why.empty() ? standing.read.push_back(gateway) : void(standing.lacking.emplace(gateway, why));
    }
    for (const Address& seed : found.empty() && !lines_.empty() ? plan_.seeds : std::vector<Address>())
      standing.remarks.push_back(fmt::format("{}: {}", seed.text(), troubles[seed.text()]));
    if (plan_.follows) std::erase_if(lines_, [&](const auto& each) { return !wanted.contains(each.first); });
    for (const auto& [text, address] : wanted)
      is_busy = lines_.try_emplace(text, address, plan_, depot_).second || is_busy;
    return is_busy;
  }

 private:
  [[nodiscard]] std::vector<Address> addresses_of(DeviceId gateway) const {
    std::vector<Address> addresses;
    if (const auto last = depot_.last_address(gateway)) addresses.push_back(*last);
    for (const auto& each : lines_) {
      each.second.look([&](const Line::State& state) {
        const auto told = state.others.find(gateway);
        if (told != state.others.end() && std::ranges::count(addresses, told->second) == 0)
          addresses.push_back(told->second);
      });
    }
    return addresses;
  }

  const Plan& plan_;
  Depot& depot_;
  std::map<std::string, Line> lines_;
};

}  // namespace

RosterPtr ask_for_roster(const std::vector<Address>& seeds, const KeyPair& key) {
  std::string troubles;
  for (const Address& seed : seeds) {
    try {
      const Descriptor socket = tcp_socket(seed);
      connect_to(socket, seed);
      Channel channel(socket, key, Channel::Role::calls);
      return open_roster(exchange(channel, {}).roster);
    } catch (const std::runtime_error& error) {
      troubles += fmt::format("{}{}: {}", troubles.empty() ? "" : "; ", seed.text(), error.what());
    }
  }
  throw std::runtime_error(troubles);
}

namespace {

Standing run_once(const Plan& plan, const std::function<bool(const Standing&)>& go_on) {
  Depot depot(plan.archive, plan.threads);
  Standing standing;
  {
    Switchboard switchboard(plan, depot);
    const std::jthread keeper([&](const std::stop_token& stop) {
      for (HostTime due = host_now() + kSaveEvery; !stop.stop_requested();
           std::this_thread::sleep_for(kTendEvery)) {
        if (host_now() < due) continue;
        depot.keep_up([&] { return stop.stop_requested(); });
        due = host_now() + kSaveEvery;
      }
    });
    while (switchboard.tend(standing) && go_on(standing)) std::this_thread::sleep_for(kTendEvery);
  }
  depot.keep_up([&] { return plan.follows; });
  standing.records = depot.standing().records;
  standing.set_aside = depot.standing().set_aside;
  return standing;
}

}  // namespace

Standing run(const Plan& plan, const std::function<bool(const Standing&)>& go_on) {
  Standing first = run_once(plan, go_on);
  const auto has_retired = [](const auto& each) { return each.second == inquiry::kLacksRetired; };
  if (plan.follows || first.records == 0 || std::ranges::none_of(first.lacking, has_retired)) return first;
  // A gateway that was read later may have had those.
  Standing second = run_once(plan, go_on);
  second.records += first.records;
  second.set_aside += first.set_aside;
  return second;
}

}  // namespace meshtime::mirror
