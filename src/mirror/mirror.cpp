#include "mirror/mirror.h"

#include <fmt/core.h>

#include <condition_variable>
#include <future>
#include <thread>

#include "archive/keepers.h"
#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/signed_roster.h"
#include "host/os/address_list.h"
#include "host/os/host_clock.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "inquiry/intake/retirement.h"
#include "mirror/channel.h"
#include "mirror/depot.h"

namespace meshtime::mirror {
namespace {

constexpr std::chrono::milliseconds kTendEvery{50};
constexpr std::chrono::seconds kCallAgainAfter{1};
constexpr Nanos kRelieveEvery = 3600 * kSecond;

/// For an operator who has put right what the gateway objects to.
constexpr Nanos kAskAgainAfter = 10 * kSecond;
constexpr Nanos kRelieveAgainAfter = 600 * kSecond;

struct Refused : std::runtime_error {
  using std::runtime_error::runtime_error;
};

Haul exchange(Channel& channel, const Ask& ask) {
  channel.send(encode(ask));
  Haul haul = decode_haul(channel.receive(kMostHaulBytes));
  if (!haul.refusal.empty()) throw Refused("it refuses: " + haul.refusal);
  return haul;
}

/// The mirror's end of mirror/relief.h, for one connection. It reads back on another thread, so that news
/// never waits for that.
class Reliever {
 public:
  Reliever(Depot& depot, Channel& channel, DeviceId gateway, const Plan& plan)
      : plan_(plan),
        depot_(depot),
        channel_(channel),
        gateway_(gateway),
        due_(plan.relieves ? host_now() : HostTime::never()) {}
  ~Reliever() { is_ending_ = true; }
  Reliever(const Reliever&) = delete;
  Reliever& operator=(const Reliever&) = delete;

  [[nodiscard]] bool is_at_work() const { return host_now() >= due_; }
  [[nodiscard]] const std::string& problem() const { return problem_; }

  /// See `Haul::knows_keepers`.
  void step(bool knows_keepers) {
    // Another question would vouch for the part that failed.
    if (has_failed_) throw std::runtime_error("it is called again, to be relieved");
    const RosterPtr roster = depot_.roster();
    Ask ask{.roster_version = roster->version(),
            .roster_head = roster->head(),
            .relieves = true,
            .date_s = inquiry::date_now(),
            .place = depot_.place()};
    if (proof_.valid()) {
      if (proof_.wait_for(kTendEvery) != std::future_status::ready) return;
      ask.holds_retired = proof_.get();
      has_failed_ = !ask.holds_retired && is_for_packs_;
      if (has_failed_)
        return rest("is not relieved, as some of its records cannot be read back from this archive",
                    kRelieveAgainAfter);
      lacks_retired_ = lacks_retired_ || !ask.holds_retired;
    }
    archive::Keeper& keeper = ask.keeper.emplace(depot_.keeper());
    std::string objection = keeper.doubt.empty() ? depot_.objection_to(keeper, plan_.key_file) : keeper.doubt;
    if (objection.empty() && !knows_keepers && keeper.trust == archive::Trust::unconfirmed)
      objection = archive::kIsUnconfirmed;
    if (!objection.empty()) {
      // A later question would vouch for the last part, which may have been read from another folder.
      has_failed_ = is_in_a_pass_;
      return rest(std::string(kGivesNothingUp) + objection, kAskAgainAfter);
    }
    // To version 0.7, a confirmed archive stands for all the earlier ones of its key.
    if (!knows_keepers && !keeper.is_confirmed_again) keeper.trust = archive::Trust::of_0_7;
    Haul haul = exchange(channel_, ask);
    depot_.keep_roster(std::move(haul.roster), gateway_);
    is_in_a_pass_ = !haul.at_end;
    if (haul.at_end) {
      if (std::exchange(lacks_retired_, false) && haul.problem.empty())
        haul.problem =
            "has retired records that this archive lacks or cannot read back, so devices keep them";
      return rest(haul.problem, haul.problem.starts_with(kGivesNothingUp) ? kAskAgainAfter : kRelieveEvery);
    }
    is_for_packs_ = haul.retired.empty() || !haul.packs.empty();
    proof_ = std::async(std::launch::async, [this, part = std::move(haul)] {
      try {
        return depot_.secure(part, gateway_, [this] {
          if (is_ending_) throw std::runtime_error("the connection has ended");
        });
      } catch (const std::runtime_error&) {
        return false;
      }
    });
  }

 private:
  void rest(std::string problem, Nanos span) {
    problem_ = std::move(problem);
    due_ = host_now() + span;
  }

  const Plan& plan_;
  Depot& depot_;
  Channel& channel_;
  DeviceId gateway_;
  HostTime due_;
  std::string problem_;
  bool is_in_a_pass_ = false;
  bool is_for_packs_ = false;
  bool has_failed_ = false;
  bool lacks_retired_ = false;
  std::atomic<bool> is_ending_ = false;
  std::future<bool> proof_;
};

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
        call_with_either_key(stop);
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

  /// A gateway that refuses a retired key does not send the roster that says so.
  void call_with_either_key(const std::stop_token& stop) try {
    call(stop, read_live_key(plan_.key_file, *depot_.roster()).key);
  } catch (const Refused&) {
    const std::filesystem::path next = std::filesystem::path(plan_.key_file) += ".next";
    if (!exists(next)) throw;
    call(stop, read_key(next));
  }

  void call(const std::stop_token& stop, const KeyPair& key) {
    address_.follow_interface();
    const Descriptor socket = tcp_socket(address_);
    const std::stop_callback hang_up(stop, [&] { shutdown(socket.get(), SHUT_RDWR); });
    connect_to(socket, address_);
    Channel channel(socket, key, Channel::Role::calls);
    // The first answer may bring the roster that says who it is.
    if (!depot_.gateway_with(channel.peer())) depot_.keep_roster(exchange(channel, {}).roster);
    const auto gateway = depot_.gateway_with(channel.peer());
    if (!gateway) throw std::runtime_error("its key is no gateway's in the roster");
    Depot::Reading reading = depot_.begin(*gateway, address_);
    Reliever reliever(depot_, channel, *gateway, plan_);
    std::string addresses;
    bool knows_keepers = false;
    const bool is_stray = !depot_.objection_to(depot_.keeper(), plan_.key_file).empty();
    const auto ask = [&](archive::Cursor after, bool waits, bool wants_tries) {
      const RosterPtr roster = depot_.roster();
      return exchange(channel, {.after = after,
                                .roster_version = roster->version(),
                                .roster_head = roster->head(),
                                .waits = waits,
                                .place = depot_.place(),
                                .wants_tries = wants_tries,
                                .stored = reading.stored(),
                                .is_stray = is_stray});
    };
    const auto read = [&](archive::Cursor after, bool waits, bool is_for_a_gap) {
      Haul haul = ask(after, waits, !is_for_a_gap);
      knows_keepers = haul.knows_keepers;
      depot_.take(haul, channel.peer(), reading, is_for_a_gap);
      if (!haul.addresses.empty()) addresses = std::move(haul.addresses);
    };
    for (bool is_idle = false; !stop.stop_requested() && (plan_.follows || !is_idle);) {
      read(reading.cursor, is_idle, false);
      if (const auto gap = depot_.next_gap(reading)) read(*gap, false, true);
      if (reading.at_end && reliever.is_at_work()) reliever.step(knows_keepers);
      is_idle = reading.at_end && !reliever.is_at_work() && reading.due.empty();
      const std::lock_guard lock(mutex_);
      state_.gateway = gateway;
      state_.trouble = reading.trouble();
      state_.has_skipped = state_.has_skipped || reading.has_skipped;
      if (!reliever.is_at_work()) state_.unrelieved = reliever.problem();
      if (!addresses.empty()) state_.others = parse_address_list(std::exchange(addresses, {}), address_);
    }
    try {
      // Only a question tells the gateway that the last answer is stored.
      if (!plan_.follows && knows_keepers) ask(reading.cursor, false, false);
    } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the next run tells it.
    }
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
  std::vector<RosterPtr> offered;
  for (const Address& seed : seeds) {
    try {
      const Descriptor socket = tcp_socket(seed);
      connect_to(socket, seed);
      Channel channel(socket, key, Channel::Role::calls);
      offered.push_back(open_roster(exchange(channel, {}).roster));
    } catch (const std::runtime_error& error) {
      troubles += fmt::format("{}{}: {}", troubles.empty() ? "" : "; ", seed.text(), error.what());
    }
  }
  if (offered.empty()) throw std::runtime_error(troubles);
  if (std::ranges::any_of(
          offered, [&](const RosterPtr& each) { return each->authority() != offered[0]->authority(); }))
    throw BadInput("those gateways are of different mines: give this one's --roster");
  return offered[0];
}

namespace {

Standing run_once(const Plan& plan, Depot& depot, const std::function<bool(const Standing&)>& go_on) {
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
    while (switchboard.tend(standing) && go_on(standing) && !depot.is_overtaken())
      std::this_thread::sleep_for(kTendEvery);
  }
  depot.keep_up([&] { return plan.follows; });
  standing.records = depot.standing().records;
  standing.set_aside = depot.standing().set_aside;
  return standing;
}

}  // namespace

Standing run(const Plan& plan, const std::function<bool(const Standing&)>& go_on) {
  constexpr int kMostRuns = 4;
  const auto has_retired = [](const auto& each) { return each.second == inquiry::kLacksRetired; };
  Standing last;
  const auto in_all = [&](Standing standing) {
    standing.records += last.records;
    standing.set_aside += last.set_aside;
    return standing;
  };
  for (int runs = 1;; ++runs) {
    std::optional<Depot> depot;
    try {
      depot.emplace(plan.archive, plan.threads);
    } catch (const std::runtime_error& error) {
      if (runs == 1 || !plan.follows) throw;
      // A backup may still be on its way into the folder.
      for (const DeviceId gateway : std::exchange(last.read, {}))
        last.lacking[gateway] = "this archive cannot be opened";
      last.remarks = {error.what()};
      if (!go_on(last)) return last;
      std::this_thread::sleep_for(kCallAgainAfter);
      continue;
    }
    last = in_all(run_once(plan, *depot, [&](const Standing& standing) { return go_on(in_all(standing)); }));
    if (depot->is_overtaken()) {
      for (const DeviceId gateway : std::exchange(last.read, {}))
        last.lacking[gateway] = "this archive has lost something";
      if (go_on(last) && (plan.follows || runs < kMostRuns)) continue;
    }
    // A gateway that was read later may have had what another has retired.
    if (plan.follows || runs > 1 || last.records == 0 || std::ranges::none_of(last.lacking, has_retired))
      return last;
  }
}

}  // namespace meshtime::mirror
