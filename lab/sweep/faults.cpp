#include "lab/sweep/faults.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "lab/sweep/budget.h"
#include "lab/world/feed.h"

namespace meshtime::lab {
namespace {

constexpr double kSecondsBetweenShocks = 61;

class Saboteur {
 public:
  Saboteur(Trial& trial, const Scenario& scenario, Dice& dice)
      : trial_(trial), scenario_(scenario), dice_(dice), budget_(scenario) {}

  void add_random_fault() {
    // Most come once the mine is up, some in the cold start, and some at the very instant of the last.
    if (!dice_.odds(0.2)) at_s_ = dice_.odds(0.15) ? dice_.real(0, 40) : dice_.real(40, 130);
    for_s_ = dice_.odds(0.3) ? dice_.real(0.1, 10) : dice_.real(10, 90);
    using S = Saboteur;
    (this->*dice_.pick({&S::cut,           &S::cut,
                        &S::cut,           &S::lie,
                        &S::lie,           &S::lie,
                        &S::break_clock,   &S::restart,
                        &S::restart,       &S::forget,
                        &S::forget,        &S::freeze,
                        &S::spoil_links,   &S::strain_crystals,
                        &S::spoil_feeds,   &S::load,
                        &S::lie_in_a_role, &S::fail_in_turn,
                        &S::black_out,     &S::lie_at_a_start,
                        &S::lie_in_league}))();
  }

  void add_fault_of_a_host() {
    if (!dice_.odds(0.2)) at_s_ = dice_.real(40, 160);
    using S = Saboteur;
    (this->*dice_.pick({&S::reboot, &S::reboot, &S::stall, &S::set_calendar, &S::add_random_fault}))();
  }

  /// The authority's clock is wrong from here on, by up to a month.
  double misdate() { return signer_off_s_ = dice_.odds(0.7) ? dice_.magnitude(1, 3e6) : 0; }

  /// Every device is frozen or switched off at a moment of its own, while cuts come and go, and all come back
  /// at about one time. So the mine starts from groups, votes and disks of many different moments.
  void scramble() {
    const double back_s = dice_.real(150, 240);
    for (int cuts = dice_.whole(1, 4); cuts > 0; --cuts) {
      at_s_ = dice_.real(40, back_s - 30);
      for_s_ = dice_.real(20, back_s - at_s_);
      add("cut", fmt::format("where = {}\n", place()));
    }
    const double frozen_share = dice_.pick({0.0, 0.3, 0.7, 1.0});
    for (DeviceNumber device = 0; device < scenario_.devices(); ++device) {
      at_s_ = dice_.real(40, back_s - 1);
      for_s_ = std::round(back_s - at_s_) + dice_.whole(1, 8);
      const std::string who = fmt::format("devices = [{}]\n", device);
      if (dice_.odds(frozen_share)) {
        add("pause", who);
      } else if (device > 0 && dice_.odds(0.3) && budget_.make_forgetful(device)) {
        add("kill", fmt::format("{}disk = \"old\"\ndisk_age_s = {}\n", who, dice_.whole(1, 100)));
      } else {
        add("kill", who);
      }
    }
  }

  /// What an operator does on purpose, at any time.
  void add_upkeep() {
    at_s_ = dice_.real(40, 130);
    for_s_ = dice_.real(1, 20);
    using S = Saboteur;
    (this->*dice_.pick({&S::upgrade, &S::upgrade, &S::rotate, &S::revoke}))();
  }

  /// Mostly a quarter of the channels, and sometimes all.
  void add_jam() {
    at_s_ = dice_.real(0, 130);
    for_s_ = dice_.real(10, 150);
    std::vector<std::size_t> channels(scenario_.radio.channels);
    std::iota(channels.begin(), channels.end(), 0);
    shuffle(channels, dice_.random());
    channels.resize(std::max<std::size_t>(channels.size() / dice_.pick({4U, 4U, 2U, 1U}), 1));
    const std::string who = anyone();
    add("jam", fmt::format("{}channels = [{}]\nloss = {}\n", who, fmt::join(channels, ", "),
                           dice_.pick({0.6, 1.0, 1.0})));
  }

  void add_excess() {
    at_s_ = dice_.real(60, 100);
    for_s_ = dice_.real(10, 90);
    if (trial_.excess == Excess::hard_shock)
      return add("shock", fmt::format("share = {}\nppm = 5\n", dice_.pick({0.2, 0.5, 1.0})));
    const int first = dice_.whole(0, static_cast<int>(scenario_.layout.tunnels()[0].devices) - 1);
    const char* how = dice_.pick({"offset", "two_faced", "tight", "tight", "edge", "usurp"});
    add("lie", fmt::format("devices = [{}, {}]\nhow = \"{}\"\noffset_us = {}\n", first, first + 1, how,
                           dice_.magnitude(100, 1e5)));
  }

  /// The devices nearest the dead end raise an alarm, and are then buried.
  void add_fall() {
    at_s_ = dice_.real(130, 200);
    for_s_ = 0;
    std::vector<DeviceNumber> buried;
    DeviceNumber next = scenario_.layout.fixed_devices() - 1;
    while (buried.size() < scenario_.layout.tunnels().back().devices && budget_.bury(next))
      buried.push_back(next--);
    if (buried.empty()) return;
    const std::string who = fmt::format("devices = [{}]\n", fmt::join(buried, ", "));
    add("burst", who + "stamps_each = 1\nurgent = true\n");
    at_s_ += dice_.whole(1, 20);
    add("kill", who);
  }

  void add_trouble_of_an_accident() {
    at_s_ = dice_.real(60, 200);
    for_s_ = dice_.real(5, 90);
    using S = Saboteur;
    (this->*dice_.pick({&S::raise_alarms, &S::cut_cables, &S::cut_cables, &S::meddle, &S::scheme, &S::cut,
                        &S::restart}))();
  }

 private:
  /// For a shock or a destruction, `for_s_` is 0.
  void add(std::string_view action, std::string_view keys) {
    trial_.settings += fmt::format("\n[[event]]\nat_s = {}\ndo = \"{}\"\n{}", at_s_, action, keys);
    if (for_s_ > 0 && action != "shock") trial_.settings += fmt::format("for_s = {}\n", for_s_);
    if (signer_off_s_ != 0 && (action == "rotate" || action == "revoke"))
      trial_.settings += fmt::format("signer_off_s = {}\n", signer_off_s_);
    trial_.calm_from_s = std::max(trial_.calm_from_s, at_s_ + for_s_ + extra_s_);
    extra_s_ = 0;
  }

  std::string place() {
    const std::vector<Tunnel>& tunnels = scenario_.layout.tunnels();
    const Tunnel& tunnel = tunnels[dice_.random().next() % tunnels.size()];
    return fmt::format("\"{}@{}\"", tunnel.name, 15 * dice_.whole(1, static_cast<int>(tunnel.length_m) / 15));
  }

  std::string anyone() {
    if (dice_.odds(0.3)) return fmt::format("most_relied_on = {}\n", dice_.whole(1, 5));
    if (dice_.odds(0.5)) return fmt::format("share = {}\n", dice_.pick({0.1, 0.3, 0.6, 1.0}));
    const std::string where = place();
    return fmt::format("where = {}\nradius_m = {}\n", where, dice_.whole(20, 200));
  }

  /// One device, or as many as fit; empty if none does.
  template <class Fits>
  std::string within_budget(std::vector<DeviceNumber> candidates, Fits fits) {
    if (candidates.empty()) {
      candidates.resize(scenario_.devices());
      std::iota(candidates.begin(), candidates.end(), 0);
    }
    shuffle(candidates, dice_.random());
    const bool one = dice_.odds(0.4);
    std::vector<DeviceNumber> chosen;
    for (const DeviceNumber device : candidates) {
      if ((!one || chosen.empty()) && fits(device)) chosen.push_back(device);
    }
    return chosen.empty() ? "" : fmt::format("devices = [{}]\n", fmt::join(chosen, ", "));
  }

  void add_faulty(std::string_view action, const std::string& keys,
                  std::vector<DeviceNumber> candidates = {}) {
    const std::string who = within_budget(
        std::move(candidates), [&](DeviceNumber d) { return budget_.make_faulty(d, at_s_, at_s_ + for_s_); });
    if (!who.empty()) add(action, who + keys);
  }

  std::string shift() {
    const std::string offset = fmt::format("offset_us = {}\n", dice_.magnitude(5, 1e7));
    return dice_.odds(0.3) ? offset + fmt::format("ramp_ppm = {}\n", dice_.magnitude(1, 500)) : offset;
  }

  void cut() {
    std::string keys = "where = [" + place();
    while (dice_.odds(0.4)) keys += ", " + place();
    keys += "]\n";
    if (for_s_ < 20 && dice_.odds(0.5)) {
      const double every_s = std::ceil(for_s_) + dice_.whole(1, 12);
      keys += fmt::format("every_s = {}\ntimes = 4\n", every_s);
      extra_s_ = 3 * every_s;
    }
    add("cut", keys);
  }

  std::string any_lie() {
    // Any change to this list gives every seed other lies, including those kept for a past failure.
    std::vector<std::string_view> lies = lie_names();
    std::erase(lies, name(Lie::meddle));
    const std::string_view how = lies[dice_.random().next() % lies.size()];
    return fmt::format("how = \"{}\"\n{}", how, shift());
  }

  std::string any_clock_fault() {
    double step_us = dice_.odds(0.7) ? dice_.magnitude(10, 1e6) : 0;
    if (dice_.odds(0.25)) step_us = dice_.magnitude(1e6, 1e11);
    return fmt::format("step_us = {}\nrate_ppm = {}\n", step_us,
                       dice_.odds(0.7) ? dice_.magnitude(2, 2000) : 0);
  }

  void lie() { add_faulty("lie", any_lie()); }
  void break_clock() { add_faulty("clock_fault", any_clock_fault()); }

  /// Long enough to show whether it stops the service.
  void lie_in_a_role() {
    at_s_ = dice_.real(60, 130);
    for_s_ = dice_.real(60, 300);
    const char* central = scenario_.devices() < 8 ? "most_relied_on = 5" : "most_relied_on = 8";
    const char* who = dice_.pick({"role = \"member\"", "role = \"member\"", "role = \"voter\"", central});
    if (budget_.make_anyone_faulty(at_s_, at_s_ + for_s_))
      add("lie", fmt::format("{}\ncount = 1\n{}", who, any_lie()));
  }

  /// A liar is there when the mine starts, or starts again, and founds a datum first.
  void lie_at_a_start() {
    at_s_ = 0;
    if (dice_.odds(0.5)) {
      at_s_ = dice_.real(70, 130);
      for_s_ = dice_.real(1, 20);
      black_out();
    }
    for_s_ = dice_.odds(0.5) ? dice_.real(30, 60) : dice_.real(300, 500);
    const bool founds = dice_.odds(0.5);
    add_faulty("lie", fmt::format("how = \"{}\"\noffset_us = {}\n", founds ? "found" : "squat",
                                  founds ? dice_.magnitude(1e5, 1e14) : dice_.magnitude(100, 1e5)));
  }

  /// Liars that share no neighbourhood tell one story, for a vehicle between them or the tips of a neighbour.
  void lie_in_league() {
    const char* how = dice_.pick({"edge", "tight", "misquote", "tips", "names"});
    const int variant = dice_.whole(1, 8);
    add_faulty("lie", fmt::format("how = \"{}\"\nvariant = {}\noffset_us = {}\n", how, variant,
                                  dice_.magnitude(20, 1e4)));
  }

  /// Members of the datum fail one after another, each just as the last has stopped counting.
  void fail_in_turn() {
    at_s_ = dice_.real(60, 130);
    for_s_ = dice_.real(0.5, 30);
    const double every_s = for_s_ + dice_.real(60.1, 70);
    const int times = dice_.whole(2, 4);
    if (!budget_.make_anyone_faulty(at_s_, at_s_ + (times - 1) * every_s + for_s_)) return;
    const bool lies = dice_.odds(0.5);
    extra_s_ = (times - 1) * every_s;
    add(lies ? "lie" : "clock_fault",
        fmt::format("role = \"member\"\ncount = 1\nevery_s = {}\ntimes = {}\n{}", every_s, times,
                    lies ? any_lie() : any_clock_fault()));
  }

  void black_out() { add("kill", ""); }

  void restart() {
    const std::string who = anyone();
    add("kill", who);
  }

  void reboot() {
    for_s_ = dice_.real(1, 30);
    add("kill", fmt::format("share = {}\n", dice_.pick({0.2, 0.4, 0.5, 0.6, 0.8})));
  }

  void stall() {
    for_s_ = dice_.odds(0.7) ? dice_.real(0.002, 0.3) : dice_.real(0.3, 3);
    const double every_s = for_s_ + dice_.real(0.1, 4);
    const int times = dice_.whole(5, 30);
    extra_s_ = (times - 1) * every_s;
    add("pause", fmt::format("{}every_s = {}\ntimes = {}\n", anyone(), every_s, times));
  }

  void set_calendar() {
    for_s_ = 0.001;
    const std::string who = within_budget({}, [&](DeviceNumber d) { return budget_.make_forgetful(d); });
    if (!who.empty()) add("pause", fmt::format("{}rtc_step_s = {}\n", who, dice_.magnitude(1, 1e7)));
  }

  /// Device 0 is spared, as it may have to be given a new era.
  void forget() {
    const std::string who =
        within_budget({}, [&](DeviceNumber d) { return d > 0 && budget_.make_forgetful(d); });
    if (who.empty()) return;
    if (scenario_.mine.range_m > 100 && dice_.odds(0.15)) {
      for_s_ = 0;
      return add("kill", who);
    }
    const char* disk = dice_.pick({"kept", "old", "old", "empty", "empty"});
    const int age_s = dice_.whole(1, 100);
    add("kill", fmt::format("{}disk = \"{}\"\ndisk_age_s = {}\nrtc_step_s = {}\n", who, disk, age_s,
                            dice_.odds(0.7) ? dice_.magnitude(1, 1e7) : 0));
  }

  void upgrade() {
    constexpr double kLongestStopSeconds = 90;
    const int count = dice_.whole(1, 3);
    const int apart_s = dice_.whole(0, 10);
    const char* who = dice_.pick({"role = \"member\"", "role = \"voter\"", "share = 1"});
    extra_s_ = count * (kLongestStopSeconds + apart_s) + (count - 1) * for_s_;
    add("stop", fmt::format("{}\ncount = {}\napart_s = {}\n", who, count, apart_s));
  }

  /// The old keys are retired only once all else has calmed down, as the manual asks.
  void rotate() {
    const std::string who = anyone();
    for_s_ = std::ceil(std::max(trial_.calm_from_s - at_s_, 0.0)) + 120;
    add("rotate", who);
  }

  /// It counts against the voters that the roster may lose, and needs a tunnel that can spare a device.
  void revoke() {
    if (scenario_.mine.range_m < 120) return;
    for_s_ = 0;
    const std::string who =
        within_budget({}, [&](DeviceNumber d) { return d > 0 && budget_.make_forgetful(d); });
    if (!who.empty()) add("revoke", who);
  }

  void freeze() {
    const char* action = dice_.pick({"pause", "pause", "disk_full"});
    add(action, anyone());
  }

  void spoil_links() {
    std::string keys = anyone();
    if (dice_.odds(0.3))
      return add("traffic", keys + fmt::format("background_load = {}\n", dice_.real(0.3, 0.97)));
    if (dice_.odds(0.5)) keys += fmt::format("loss = {}\n", dice_.pick({0.3, 0.6, 0.9, 1.0}));
    if (dice_.odds(0.5)) keys += fmt::format("extra_delay_us = {}\n", std::abs(dice_.magnitude(10, 1e5)));
    if (dice_.odds(0.5)) keys += fmt::format("duplicate = {}\n", dice_.real(0, 0.5));
    if (dice_.odds(0.5)) keys += fmt::format("reorder = {}\n", dice_.real(0, 0.5));
    add("link", keys);
  }

  void strain_crystals() {
    const std::string who = anyone();
    if (!heated_ && dice_.odds(0.4)) {
      heated_ = true;
      return add("heat", fmt::format("{}ppb_s = {}\n", who,
                                     scenario_.oscillator.wander_ppb_s * dice_.pick({-0.5, 0.5})));
    }
    if (std::any_of(shocks_s_.begin(), shocks_s_.end(),
                    [&](double at) { return std::abs(at - at_s_) < kSecondsBetweenShocks; }))
      return;
    shocks_s_.push_back(at_s_);
    for_s_ = 0;
    add("shock", fmt::format("{}ppm = {}\n", who, scenario_.oscillator.shock_ppm));
  }

  void spoil_feeds() {
    if (!scenario_.anchor) return;
    if (dice_.odds(0.5)) return add_faulty("anchor_lie", shift(), anchor_devices(scenario_));
    add("anchor_down", fmt::format("share = {}\n", dice_.pick({0.4, 1.0})));
  }

  void load() {
    const std::string who = anyone();
    for_s_ = 0;
    extra_s_ = 1;
    add("burst", fmt::format("{}stamps_each = {}\nwithin_s = 1\n", who, dice_.whole(1, 10)));
  }

  void raise_alarms() {
    for_s_ = 0;
    extra_s_ = 1;
    add("burst", anyone() + "stamps_each = 1\nurgent = true\n");
  }

  void cut_cables() {
    if (scenario_.gateways.empty()) return cut();
    add("gateway_down", fmt::format("share = {}\n", dice_.pick({0.5, 1.0})));
  }

  void meddle() { add_faulty("lie", "how = \"meddle\"\n"); }

  void scheme() {
    std::vector<std::string_view> ruses = ruse_names();
    std::erase(ruses, "pull_members_apart");  // It takes two, in a datum that is parted between them.
    const std::string_view ruse = ruses[dice_.random().next() % ruses.size()];
    add_faulty("lie", fmt::format("how = \"found\"\nscheme = \"{}\"\n{}", ruse, shift()));
  }

  Trial& trial_;
  const Scenario& scenario_;
  Dice& dice_;
  Budget budget_;
  double at_s_ = 60;
  double for_s_ = 0;
  double extra_s_ = 0;  ///< How long the next event goes on after its first `for_s_`.
  double signer_off_s_ = 0;
  bool heated_ = false;
  std::vector<double> shocks_s_;
};

}  // namespace

void add_faults(Trial& trial, const Scenario& scenario, Dice& dice) {
  Saboteur saboteur(trial, scenario, dice);
  if (trial.excess != Excess::none) return saboteur.add_excess();
  const bool scrambled = dice.odds(0.1);
  if (scrambled) saboteur.scramble();
  for (int left = dice.whole(scrambled ? 0 : 1, scrambled ? 2 : 8); left > 0; --left)
    saboteur.add_random_fault();
  const bool new_era = dice.odds(0.03);
  const int era_after_s = new_era ? dice.whole(20, 60) : 0;
  if (dice.odds(0.2)) saboteur.add_upkeep();
  if (scenario.radio.channels > 1 && dice.odds(0.4)) saboteur.add_jam();
  if (new_era) trial.add_new_era(era_after_s);
}

void add_accident(Trial& trial, const Scenario& scenario, Dice& dice) {
  Saboteur saboteur(trial, scenario, dice);
  saboteur.add_fall();
  for (int left = dice.whole(1, 4); left > 0; --left) saboteur.add_trouble_of_an_accident();
}

void add_faults_of_hosts(Trial& trial, const Scenario& scenario, Dice& dice) {
  Saboteur saboteur(trial, scenario, dice);
  for (int left = dice.whole(1, 5); left > 0; --left) saboteur.add_fault_of_a_host();
  const double signer_off_s = saboteur.misdate();
  if (dice.odds(0.4)) saboteur.add_upkeep();
  if (dice.odds(0.3)) trial.add_new_era(dice.whole(1, 60), signer_off_s);
}

}  // namespace meshtime::lab
