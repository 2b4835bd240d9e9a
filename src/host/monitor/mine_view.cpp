#include "host/monitor/mine_view.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <map>

#include "device/health/roster_counts.h"
#include "device/roster/rules.h"
#include "host/monitor/batteries.h"
#include "host/monitor/falls.h"
#include "host/monitor/silence.h"

namespace meshtime::monitor {
namespace {

/// How each problem reads after a count, as in "3 silent".
constexpr std::array<std::string_view, kProblemNames.size()> kCounted{"silent",
                                                                      "running twice",
                                                                      "on another history of the roster",
                                                                      "flagged",
                                                                      "with lost records",
                                                                      "unsynchronized",
                                                                      "with a failing disk",
                                                                      "with exposed stamps",
                                                                      "in holdover",
                                                                      "with a wide bound",
                                                                      "short of copies",
                                                                      "with stamps that lack copies",
                                                                      "with a long backlog",
                                                                      "with too few neighbours",
                                                                      "on an old roster",
                                                                      "on a newer roster",
                                                                      "with a low battery"};

constexpr Nanos kTimeToInstall = 300 * kSecond;
constexpr std::string_view kForkRemedy = "run `meshtime roster merge` on any running device";

bool by_name(const std::string& a, const std::string& b) { return strverscmp(a.c_str(), b.c_str()) < 0; }

std::string first_of(std::span<const std::string> all, std::size_t most, std::string_view between,
                     std::string_view more) {
  const std::string first = fmt::to_string(fmt::join(all.first(std::min(most, all.size())), between));
  return all.size() > most ? fmt::format("{} and {} {}", first, all.size() - most, more) : first;
}

class Judge {
 public:
  Judge(const MineReport& report, const Roster& roster, DeviceId gateway, Nanos within, TrueTime date)
      : report_(report), roster_(roster), gateway_(gateway), within_(within), date_(date) {}

  MineView run() {
    list_devices();
    take_reports();
    discount_faulty_accusers();
    list_neighbours();
    mine_.tolerated_faults = roster_.rules().tolerated_faults;
    const RosterCounts counts = RosterCounts::of(roster_, gateway_);
    mine_.has_one_outlet = counts.has_one_outlet();
    const bool is_surveyed =
        std::ranges::any_of(views_, [&](const auto& one) { return !roster_.links(one.first).empty(); });
    mine_.knows_links = report_.listening_for >= kNeighboursNamed;
    mine_.gateway = name_of(gateway_);
    mine_.archiving = report_.archiving;
    mine_.archived = report_.archived;
    judge_roster();
    judge_survey();
    judge_time();
    judge_gateways();
    judge_silence();
    for (auto& [device, view] : views_) find_problems(view);
    for (const auto& [said, devices] : alike_) {
      const auto& [problem, what, remedy] = said;
      find(kProblemNames.at(static_cast<std::size_t>(problem)), devices, what, remedy);
    }
    for (auto& [device, view] : views_) count(std::move(view));
    mine_.rests_on_lists =
        !is_surveyed && !counts.is_small_mine() && (counts.gateways < 2 || mine_.backlog > 0);
    judge_falls();
    std::ranges::stable_sort(mine_.findings, std::greater(), &Finding::alarm);
    std::ranges::sort(mine_.devices, [](const DeviceView& a, const DeviceView& b) {
      const auto gravest = [](const DeviceView& view) {
        return view.problems.empty() ? kCounted.size() : static_cast<std::size_t>(view.problems[0]);
      };
      return gravest(a) != gravest(b) ? gravest(a) < gravest(b) : by_name(a.name, b.name);
    });
    summarise();
    std::ranges::sort(parked_, by_name, &DeviceView::name);
    std::ranges::move(parked_, std::back_inserter(mine_.devices));
    return std::move(mine_);
  }

 private:
  [[nodiscard]] std::string name_of(DeviceId device) const {
    const std::string name = roster_.entry(device).value_or(RosterEntry{}).name;
    return name.empty() ? std::to_string(device) : name;
  }

  /// By their own fresh reports, or by those of devices that hear two of them.
  [[nodiscard]] std::set<DeviceId> running() const {
    std::set<DeviceId> devices;
    for (const HeardDevice& heard : report_.devices) {
      if (heard.age > kSilentAfter) continue;
      devices.insert(heard.device);
      devices.insert(heard.health.twins.begin(), heard.health.twins.end());
    }
    return devices;
  }

  void list_devices() {
    const std::set<DeviceId> runs = running();
    for (DeviceId device = 0; device < roster_.size(); ++device) {
      const RosterEntry entry = roster_.entry(device).value_or(RosterEntry{});
      expects_feed_ = expects_feed_ || (entry.anchor && !entry.parked && !entry.withdrawn);
      if (entry.revoked || entry.collector) continue;
      Site site = roster_.site(device);
      views_[device] = {.device = device,
                        .name = name_of(device),
                        .place = entry.place,
                        .zones = std::move(site.zones),
                        .parked = entry.parked,
                        .role = entry.gateway   ? "gateway"
                                : entry.vehicle ? "vehicle"
                                                : "fixed",
                        .position = site.position};
      if (entry.parked) {
        // Parking excuses only its silence.
        if (!runs.contains(device)) parked_.push_back(std::move(views_.extract(device).mapped()));
        continue;
      }
      expected_.insert(device);
      if (entry.gateway && device != gateway_ && std::ranges::count(report_.gateways_in_touch, device) == 0)
        out_of_touch_.push_back(device);
    }
  }

  void take_reports() {
    for (const HeardDevice& heard : report_.devices) {
      const auto view = views_.find(heard.device);
      if (view == views_.end()) continue;
      view->second.heard = heard;
      if (heard.gateway != gateway_ && heard.gateway != heard.device)
        view->second.on_the_word_of = name_of(heard.gateway);
      if (view->second.health() == nullptr) continue;
      for (const DeviceId accused : std::set(heard.health.accuses.begin(), heard.health.accuses.end())) {
        if (!views_.contains(accused)) continue;
        DeviceView& flagged = views_[accused];
        flagged.flagged_by.push_back(view->second.name);
        flagged.accuser_at_fault = flagged.flagged_by.size() == 1 && is_far(heard.device, accused);
      }
      for (const DeviceId twin : heard.health.twins) {
        if (!is_far(heard.device, twin)) twins_.insert(twin);
      }
    }
    never_heard_ = std::ranges::count_if(views_, [](const auto& each) { return !each.second.heard; });
  }

  void discount_faulty_accusers() {
    for (const HeardDevice& heard : report_.devices) {
      const auto accuser = views_.find(heard.device);
      if (accuser == views_.end() ||
          std::ssize(accuser->second.flagged_by) <= std::max<int>(roster_.rules().tolerated_faults, 1))
        continue;
      for (const DeviceId accused : heard.health.accuses) {
        if (views_.contains(accused) && views_[accused].flagged_by == std::vector{accuser->second.name})
          views_[accused].accuser_at_fault = true;
      }
    }
  }

  void list_neighbours() {
    const auto add = [&](DeviceId device, DeviceId neighbour) {
      const auto view = views_.find(device);
      const auto other = views_.find(neighbour);
      if (view != views_.end() && other != views_.end() && view != other && other->second.role != "vehicle" &&
          std::ranges::count(view->second.neighbours, neighbour) == 0)
        view->second.neighbours.push_back(neighbour);
    };
    // Others' word comes first, so that a liar does not choose who is asked about it.
    for (const HeardDevice& heard : report_.devices) {
      for (const DeviceId neighbour : heard.neighbours) add(neighbour, heard.device);
    }
    for (const HeardDevice& heard : report_.devices) {
      if (heard.health.via) add(heard.device, *heard.health.via);
      for (const DeviceId neighbour : heard.neighbours) add(heard.device, neighbour);
    }
    for (const auto& [device, view] : views_) {
      for (const DeviceId surveyed : roster_.links(device)) add(device, surveyed);
    }
    // A vehicle has left most of those that have named it behind.
    for (auto& [device, view] : views_) {
      const DeviceId via = view.heard ? view.heard->health.via.value_or(device) : device;
      if (view.role != "vehicle" || via == device || !views_.contains(via)) continue;
      view.neighbours.clear();
      add(device, via);
      for (const DeviceId neighbour : views_.at(via).neighbours) add(device, neighbour);
    }
  }

  /// By the word of others, as the accuser may lie. A vehicle could be anywhere.
  [[nodiscard]] bool is_far(DeviceId accuser, DeviceId accused) const {
    if (roster_.rules().tolerated_faults == 0 || report_.listening_for < kNeighboursNamed ||
        roster_.entry(accused).value_or(RosterEntry{}).vehicle)
      return false;
    std::size_t around = 0;
    for (const HeardDevice& other : report_.devices) {
      const auto has = [&](DeviceId device) {
        return other.device == device || std::ranges::count(other.neighbours, device) > 0;
      };
      if (other.device == accuser || !has(accused)) continue;
      if (has(accuser)) return false;
      around += other.device != accused && other.age <= kSilentAfter ? 1U : 0U;
    }
    return around > 1;
  }

  /// Whether this gateway's roster includes the one that the device goes by.
  [[nodiscard]] bool is_known(const Health& health) const {
    return era_of(health, roster_) || std::ranges::any_of(roster_.branches(), [&](const RosterPtr& branch) {
             return era_of(health, *branch).has_value();
           });
  }

  void judge_roster() {
    const auto hearing = reporting([](const Health& health) { return health.hears_fork; });
    if (!hearing.empty())
      find_for_mine("forked_roster", hearing,
                    "the roster has two histories, and these devices have been shown both",
                    std::string(kForkRemedy));
    const auto telling =
        reporting([&](const Health& health) { return health.hears_fork || !is_known(health); });
    mine_.roster_in_doubt =
        std::ssize(telling) > mine_.tolerated_faults || std::ranges::count(hearing, gateway_) > 0;
  }

  /// A link at the edge of range passes over up to three surveyed ones. A device that has none is only new.
  [[nodiscard]] bool is_off_the_survey(DeviceId one, DeviceId other) const {
    const std::vector<DeviceId> first = roster_.links(one);
    if (first.empty() || std::ranges::count(first, other) > 0) return false;
    const std::vector<DeviceId> last = roster_.links(other);
    return !last.empty() && std::ranges::none_of(first, [&](DeviceId step) {
      const std::vector<DeviceId> next = roster_.links(step);
      return std::ranges::count(last, step) > 0 || std::ranges::find_first_of(next, last) != next.end();
    });
  }

  // Either end of a link may lie, so both must name it.
  void judge_survey() {
    std::set<DeviceId> astray;
    for (const auto& [device, view] : views_) {
      for (const DeviceId other :
           view.health() != nullptr ? view.heard->neighbours : std::vector<DeviceId>()) {
        const auto end = views_.find(other);
        if (device < other && end != views_.end() && end->second.health() != nullptr &&
            std::ranges::count(end->second.heard->neighbours, device) > 0 && is_off_the_survey(device, other))
          astray.insert({device, other});
      }
    }
    if (astray.empty()) return;
    find_for_mine("old_survey", {astray.begin(), astray.end()},
                  "these devices hear each other by a way that the survey lacks",
                  "run `meshtime roster survey`; until then, stamps near them are slower to get clear");
  }

  /// The devices whose fresh report meets the test.
  std::vector<DeviceId> reporting(auto test) const {
    std::vector<DeviceId> devices;
    for (const auto& [device, view] : views_) {
      if (view.health() != nullptr && test(*view.health())) devices.push_back(device);
    }
    return devices;
  }

  [[nodiscard]] Finding about(std::vector<DeviceId> devices) const {
    std::ranges::sort(devices, by_name,
                      [&](DeviceId each) -> const std::string& { return views_.at(each).name; });
    Finding finding;
    std::set<std::string_view> places{""};
    for (const DeviceId device : devices) {
      const DeviceView& view = views_.at(device);
      finding.devices.push_back(view.name);
      if (places.insert(view.place).second) finding.places.push_back(view.place);
    }
    return finding;
  }

  Finding& find(std::string_view kind, std::vector<DeviceId> devices, std::string what, std::string remedy) {
    Finding& finding = mine_.findings.emplace_back(about(std::move(devices)));
    finding.kind = kind;
    finding.what = std::move(what);
    finding.remedy = std::move(remedy);
    return finding;
  }

  /// A finding that the summary repeats.
  void find_for_mine(std::string_view kind, std::vector<DeviceId> devices, const std::string& what,
                     std::string remedy) {
    clauses_.push_back(what);
    find(kind, std::move(devices), what, std::move(remedy));
  }

  void judge_time() {
    // Only one part of a mine can have a quorum, so two synchronized groups are before and after a hand-over,
    // unless they are in different eras.
    std::set<EraId> eras;
    std::set<GroupId> leased;
    std::set<GroupId> others;
    const auto grouped = reporting([](const Health& health) { return health.group_half_width.has_value(); });
    for (const DeviceId device : grouped) {
      const Health& health = *views_[device].health();
      (health.status == Status::synchronized ? leased : others).insert(health.group);
      const auto era = era_of(health, roster_);
      if (era && health.status == Status::synchronized) eras.insert(*era);
    }
    std::erase_if(others, [&](GroupId group) { return leased.contains(group); });
    mine_.groups = others.size() + (leased.empty() ? 0 : std::max<std::size_t>(eras.size(), 1));
    if (mine_.groups > 1) {
      find_for_mine(
          "split", {}, fmt::format("the mine is in {} groups", mine_.groups),
          "mend the radio links between them; until then, compare group intervals only within a group");
    }

    const auto synchronized = [](const Health& health) { return health.status == Status::synchronized; };
    const std::size_t keeping_time = reporting(synchronized).size();
    const std::size_t anxious =
        reporting([&](const Health& health) { return synchronized(health) && health.no_spare_voter; }).size();
    // Fewer than three have none to spare, however they are seated.
    const auto could_vote =
        std::ranges::count_if(expected_, [&](DeviceId each) { return can_vote(roster_, each); });
    if (2 * anxious > keeping_time && (roster_.voters().size() > roster_.quorum() || could_vote >= 3)) {
      std::vector<DeviceId> absent(roster_.voters().begin(), roster_.voters().end());
      std::erase_if(absent, [&](DeviceId voter) {
        const Health* health = views_.contains(voter) ? views_[voter].health() : nullptr;
        return !views_.contains(voter) ||
               (health != nullptr && synchronized(*health) && !health->disk_failing);
      });
      find_for_mine(
          "no_spare_voter", absent, "one more lost voter would stop mine-wide time",
          "bring back the voters that `meshtime status` calls unheard, or run `meshtime roster reseat`");
    }
    if (expects_feed_ && keeping_time > 0 &&
        reporting([](const Health& health) { return health.anchored; }).empty()) {
      std::vector<DeviceId> anchors(expected_.begin(), expected_.end());
      std::erase_if(anchors,
                    [&](DeviceId each) { return !roster_.entry(each).value_or(RosterEntry{}).anchor; });
      find_for_mine("no_feed", anchors,
                    "no device is anchored to true time, so the mine may be drifting from UTC",
                    "after a restart or a split, allow six minutes. Then run `meshtime status` on these "
                    "anchors, and mend only a feed that it warns of; order within the mine still holds");
    }
  }

  void judge_gateways() {
    std::vector<DeviceId> failing = reporting([](const Health& health) { return health.archive_failing; });
    if (!report_.archiving && views_.contains(gateway_) && std::ranges::count(failing, gateway_) == 0)
      failing.push_back(gateway_);
    for (const DeviceId gateway : failing) {
      find_for_mine("archive_failing", {gateway},
                    fmt::format("the gateway {} cannot write to its archive, wholly or in part, or is "
                                "filling it or another again",
                                name_of(gateway)),
                    "`meshtime status` there gives the cause: free, mount or replace the archive's disk. If "
                    "it gives none, ask the other gateways");
    }
    if (out_of_touch_.empty()) return;
    const Finding named = about(out_of_touch_);
    mine_.gateways_out_of_touch = named.devices;
    find_for_mine(
        "gateway_out_of_touch", out_of_touch_,
        fmt::format("the gateway{} {} {} out of touch", named.devices.size() == 1 ? "" : "s", named.who(),
                    named.devices.size() == 1 ? "is" : "are"),
        "check its power and cable, and that `[gateway]` has `listen` and `peers` on every gateway");
  }

  [[nodiscard]] bool is_new(DeviceId device) const {
    return std::ranges::all_of(roster_.keys(device), [&](const KeyTerm& term) {
      return term.began > date_ - kTimeToInstall && term.began < date_ + kTimeToInstall;
    });
  }

  void judge_silence() {
    std::set<DeviceId> due = expected_;
    Silence newcomers{Silence::Cause::enrolled};
    for (const auto& [device, view] : views_) {
      if (view.heard || !is_new(device)) continue;
      due.erase(device);
      newcomers.devices.push_back(device);
    }
    std::vector<Silence> silences =
        explain_silence(report_, roster_, due, {out_of_touch_.begin(), out_of_touch_.end()});
    if (!newcomers.devices.empty()) silences.push_back(std::move(newcomers));
    another_may_run_ = std::ranges::any_of(out_of_touch_, [&](DeviceId gateway) {
      return std::ranges::none_of(silences, [&](const Silence& each) {
        return each.cause == Silence::Cause::gone && std::ranges::count(each.devices, gateway) > 0;
      });
    });
    for (const Silence& silence : silences) tell(silence);
    for (const DeviceId device : disputed_reports(report_, roster_, gateway_)) {
      if (!due.contains(device)) continue;
      DeviceView& view = views_[device];
      view.silent = true;
      view.fate = "dead or cut off";
      check_that(view, true, Problem::silent,
                 fmt::format("its neighbours have lost it, though the gateway {} says that it reports",
                             name_of(std::exchange(view.heard, {}).value().gateway)),
                 "run `meshtime status --of NAME`; if that has no answer, distrust the gateway");
    }
  }

  void tell(const Silence& silence) {
    const auto unknown = [&](std::string_view kind, const char* what, const char* remedy) {
      clauses_.push_back(fmt::format("{} of {} devices {}", silence.devices.size(), views_.size(), what));
      find(kind, silence.devices, fmt::format("these {}", what), remedy).alarm = false;
    };
    switch (silence.cause) {
      case Silence::Cause::late:
        return unknown("late", "are late to report, though their neighbours have not lost them",
                       "the radio is busy or drops reports; if this lasts, stamp less or add a gateway");
      case Silence::Cause::unseen:
        return unknown("unseen", "may be reporting to a gateway that is out of touch",
                       another_may_run_ ? "if that gateway still runs, `meshtime mine` there shows them"
                                        : "bring that gateway back");
      case Silence::Cause::starting:
        return unknown("starting", "are yet to report to this gateway, which has just started",
                       "wait a minute");
      case Silence::Cause::enrolled:
        return unknown("starting", "have just been enrolled, and are yet to report", "wait a few minutes");
      case Silence::Cause::gone:
        return tell_gone(silence);
    }
  }

  void tell_gone(const Silence& silence) {
    std::optional<Nanos> age;
    for (const DeviceId device : silence.devices) {
      if (const auto& heard = views_[device].heard) age = std::min(age.value_or(heard->age), heard->age);
    }
    std::string what = age ? "silent for " + age_text(*age) : "not heard since this gateway started";
    const std::string witnesses = about({silence.witnesses.begin(), silence.witnesses.end()}).who(3);
    const bool stretch = silence.devices.size() > 1 && (age || !witnesses.empty());
    const char* remedy =
        "check power and aerials, or whether it has left the mine; retire what is gone for good";
    std::string_view fate = "dead or cut off";
    if (stretch) {
      fate = "cut off";
      what += fmt::format(": a stretch of {} devices is cut off{}{}", silence.devices.size(),
                          witnesses.empty() ? "" : " beyond ", witnesses);
      remedy = "look there for a fall, a power cut or dead relays; devices beyond may still be stamping";
    } else if (!witnesses.empty() && !age && never_heard_ > 1) {
      // Nothing shows who lies behind it.
      what += fmt::format(": dead, or cut off beyond {}", witnesses);
      remedy = "look there for a fall, a power cut or dead relays; devices beyond may still be stamping";
    } else if (!witnesses.empty()) {
      fate = "dead";
      what += fmt::format(": dead, as its neighbours still report and have lost it ({})", witnesses);
      remedy = "check its power and aerial, or replace it";
    } else {
      what += ": dead, or cut off";
    }
    if (const Battery last = views_[silence.devices[0]].battery();
        silence.devices.size() == 1 && is_low(last)) {
      what += fmt::format("; its battery was running out ({})", battery_text(last));
      remedy = "change its cells";
    }
    if (another_may_run_) what += "; or else moved, and reporting to a gateway that is out of touch";
    find(stretch ? "cut_off" : "silent", silence.devices, what, remedy);
    for (const DeviceId device : silence.devices) {
      views_[device].silent = true;
      views_[device].fate = fate;
      note(views_[device], Problem::silent, what, remedy);
    }
  }

  static void note(DeviceView& view, Problem problem, std::string_view what, std::string_view remedy) {
    view.problems.push_back(problem);
    view.advice += fmt::format("{}{}. To do: {}", view.advice.empty() ? "" : ". ", what, remedy);
  }

  void check_that(DeviceView& view, bool holds, Problem problem, std::string_view what,
                  std::string_view remedy) {
    if (!holds) return;
    note(view, problem, what, remedy);
    alike_[{problem, std::string(what), std::string(remedy)}].push_back(view.device);
  }

  void find_problems(DeviceView& view) {
    const auto check = std::bind_front(&Judge::check_that, this, std::ref(view));
    const Health* health = view.health();
    // The rest of such a report is of either unit.
    if ((health != nullptr && health->cloned) || twins_.contains(view.device)) {
      return check(
          true, Problem::cloned, "two units run under the same key, as when a disk has been copied",
          "switch the copy off and collect its records; then empty its folder, and enrol it with a new key");
    }
    check(health != nullptr && health->roster_version <= roster_.version() && !is_known(*health),
          Problem::forked_roster,
          "it holds another history of the roster, so its stamps neither verify with this one nor reach this "
          "archive",
          kForkRemedy);
    check(!view.flagged_by.empty(), Problem::flagged,
          fmt::format("flagged, on the word of {}", fmt::join(view.flagged_by, ", ")),
          "if several flag it, replace and revoke it; if one does, run `meshtime neighbours --of NAME` for "
          "both");
    if (health == nullptr) return;
    const std::string_view cure =
        advice(health->reason).empty() ? "wait, as this passes" : advice(health->reason);
    check(health->unrefillable > 0, Problem::records_lost,
          "an archive has lost records that it no longer has",
          "`meshtime status` there names them; merge in a backup or another archive with `meshtime collect`");
    check(health->status == Status::unsynchronized, Problem::unsynchronized,
          fmt::format("unsynchronized: {}", describe(health->reason)), cure);
    check(health->disk_failing, Problem::disk_failing, "its disk is full or failing, so it refuses stamps",
          "free the disk with `meshtime collect --free`, or replace it");
    // A warning that nothing can end would hide the next.
    const bool can_be_helped = !mine_.has_one_outlet || health->backlog_age > 0;
    check(health->exposed_for > kClearWithin && can_be_helped, Problem::exposed,
          fmt::format("its stamps have been exposed to one fall for over {}", age_text(kClearWithin)),
          "mend the radio links out of its part of the mine; if they are sound, stamp less there, or add a "
          "gateway");
    check(health->status == Status::holdover, Problem::holdover,
          fmt::format("in holdover: {}", describe(health->reason)), cure);
    // The half-width was rounded up on its way, so only one that is past the limit without that counts.
    check(health->status == Status::synchronized && health->half_width > within_ + within_ / 8, Problem::wide,
          fmt::format("its half-width is beyond {} us", within_ / kMicrosecond),
          "wait two minutes after a split or a death; then see which part of the bound is large in `meshtime "
          "status --of NAME`");
    check(health->short_of_copies, Problem::short_of_copies,
          "it holds damaged records, or has no room for its neighbours' copies",
          "run `meshtime collect --free` there; replace its disk if `meshtime status` counts damage");
    check(health->overdue_copies, Problem::overdue_copies, "its stamps have had too few copies for minutes",
          "run `meshtime status` there; bring two neighbours with sound disks into its reach");
    check(health->backlog_age >= kLongWait, Problem::backlog,
          fmt::format("its records have waited over {} for an archive", age_text(kLongWait)),
          "check the gateways' archives; if they are sound, add a gateway, or fetch them with `meshtime "
          "collect`");
    check(health->too_thin, Problem::too_thin, "too few neighbours to keep a tight bound beside one liar",
          "add or move devices, until it hears three on each side");
    check(health->roster_version < roster_.version() && is_known(*health), Problem::old_roster,
          fmt::format("it has version {} of the roster, not {}", health->roster_version, roster_.version()),
          "wait five minutes; then run `sudo meshtime roster install` there");
    // A gateway takes no roster from the cable, so such a device may be in an era that this gateway knows
    // nothing of.
    check(
        health->roster_version > roster_.version(), Problem::newer_roster,
        fmt::format("it has version {} of the roster, and this gateway only {}, so it may keep another time",
                    health->roster_version, roster_.version()),
        "wait five minutes; then run `sudo meshtime roster install` on this gateway");
    check(is_low(health->battery), Problem::low_battery, "its battery is running out", "change its cells");
  }

  void count(DeviceView view) {
    for (const Problem problem : view.problems) ++mine_.with_problem.at(static_cast<std::size_t>(problem));
    if (const Health* health = view.health())
      mine_.oldest_exposed = std::max(mine_.oldest_exposed, health->exposed_for);
    if (const Health* health = view.current()) {
      mine_.backlog += health->backlog;
      mine_.drains_in = std::max(mine_.drains_in, health->drains_in);
      if (health->room_lasts && *health->room_lasts < mine_.room_lasts.value_or(INT64_MAX)) {
        mine_.room_lasts = health->room_lasts;
        mine_.least_room_on = view.name;
      }
      mine_.oldest_waiting = std::max(mine_.oldest_waiting, health->backlog_age);
    } else {
      ++mine_.unheard;
    }
    mine_.devices.push_back(std::move(view));
  }

  /// The map shows a fall once those beyond it have missed one report. They are silent only after two.
  void judge_falls() {
    if (mine_.unheard == 0) return;
    std::set<std::string_view> named;
    for (const Finding& finding : mine_.findings)
      named.insert(finding.devices.begin(), finding.devices.end());
    std::vector<std::string> missing;
    for (const DeviceView& view : mine_.devices) {
      if (view.current() == nullptr && !named.contains(view.name)) missing.push_back(view.name);
    }
    if (missing.empty() || find_falls(mine_).empty()) return;
    clauses_.push_back(
        fmt::format("links have broken as in a fall, and {} of {} devices have missed a report",
                    missing.size(), mine_.devices.size()));
    Finding& finding = find("late", {}, "these have missed a report, and links have broken as in a fall",
                            "see the map; within a minute they report or are called silent");
    finding.alarm = false;
    finding.devices = std::move(missing);
    std::ranges::sort(finding.devices, by_name);
  }

  void summarise() {
    const auto troubled =
        std::ranges::count_if(mine_.devices, [](const DeviceView& view) { return !view.problems.empty(); });
    std::vector<std::string> kinds;
    for (std::size_t i = 0; i < kCounted.size(); ++i) {
      if (mine_.with_problem[i] > 0)
        kinds.push_back(fmt::format("{} {}", mine_.with_problem[i], kCounted[i]));
    }
    if (troubled > 0) {
      clauses_.insert(clauses_.begin(),
                      fmt::format("{} of {} devices need{} attention ({})", troubled, mine_.devices.size(),
                                  troubled == 1 ? "s" : "", fmt::join(kinds, ", ")));
    }
    mine_.healthy = mine_.findings.empty();
    if (mine_.healthy)
      clauses_.push_back(fmt::format("all {} devices are synchronized and reporting", mine_.devices.size()));
    mine_.summary = fmt::format("{}.", fmt::join(clauses_, "; "));
    mine_.summary[0] = static_cast<char>(std::toupper(mine_.summary[0]));
  }

  const MineReport& report_;
  const Roster& roster_;
  DeviceId gateway_;
  Nanos within_;
  TrueTime date_;
  MineView mine_;
  std::map<DeviceId, DeviceView> views_;
  std::vector<DeviceView> parked_;  ///< Those that do not run are only listed.
  std::set<DeviceId> expected_;
  bool expects_feed_ = false;
  std::set<DeviceId> twins_;  ///< By their neighbours' word.
  std::ptrdiff_t never_heard_ = 0;
  std::vector<DeviceId> out_of_touch_;
  bool another_may_run_ = false;  ///< One of those is not known to be dead or cut off.
  /// Devices with the same problem, in the same words, share a finding.
  std::map<std::tuple<Problem, std::string, std::string>, std::vector<DeviceId>> alike_;
  std::vector<std::string> clauses_;
};

}  // namespace

bool DeviceView::has(Problem problem) const { return std::ranges::count(problems, problem) > 0; }

std::string_view DeviceView::status() const {
  if (parked) return "parked";
  return health() != nullptr ? meshtime::name(health()->status) : silent ? "silent" : "unknown";
}

std::string DeviceView::troubles() const {
  std::vector<std::string_view> words;
  words.reserve(problems.size());
  for (const Problem problem : problems)
    words.push_back(problem == Problem::silent ? fate : kCounted.at(static_cast<std::size_t>(problem)));
  return fmt::to_string(fmt::join(words, ", "));
}

std::string Finding::who(std::size_t most) const { return first_of(devices, most, ", ", "more"); }

std::string Finding::where(std::size_t most) const { return first_of(places, most, "; ", "more places"); }

std::string_view MineView::verdict() const {
  return healthy ? "Healthy" : std::ranges::any_of(findings, &Finding::alarm) ? "Not healthy" : "Unknown";
}

std::string MineView::records() const {
  std::string text = fmt::format("Entries archived here: {}. Waiting: ", archived);
  if (unheard > 0) text += fmt::format("unknown for the {} not reporting; on the others, ", unheard);
  text += std::to_string(backlog);
  if (oldest_waiting > 0) text += fmt::format(", the oldest for at least {}", age_text(oldest_waiting));
  if (drains_in)
    text += fmt::format(". The backlogs that shrink will be archived in about {}", age_text(*drains_in));
  if (room_lasts)
    text += fmt::format(". {} has room for a cut of only {}", least_room_on, age_text(*room_lasts));
  if (has_one_outlet && oldest_exposed > 0)
    text +=
        ". The mine is no longer than a fall and has one gateway, so even its archived stamps count as "
        "exposed";
  return fmt::format(
      "{}. Oldest stamp exposed to a fall: {}.", text,
      oldest_exposed > 0 ? age_text(oldest_exposed)
      : rests_on_lists
          ? "none that is known, but only `meshtime roster survey` can prove how far apart the copies lie"
      : unheard > 0 ? "none that is known"
                    : "none");
}

bool MineView::has(std::string_view kind) const {
  return std::ranges::count(findings, kind, &Finding::kind) > 0;
}

MineView judge_mine(const MineReport& report, const Roster& roster, DeviceId gateway, Nanos within,
                    TrueTime date) {
  return Judge(report, roster, gateway, within, date).run();
}

std::string age_text(Nanos age) {
  const Nanos seconds = age / kSecond;
  if (seconds < 180) return fmt::format("{} s", seconds);
  return seconds < 10'800 ? fmt::format("{} min", seconds / 60) : fmt::format("{} h", seconds / 3'600);
}

std::string group_text(GroupId group) { return fmt::format("{:04x}", group.high >> 48U); }

std::string software_text(std::uint32_t number) {
  constexpr std::uint32_t kMajor = software_number(1, 0, 0);
  constexpr std::uint32_t kMinor = software_number(0, 1, 0);
  return fmt::format("{}.{}.{}", number / kMajor, number % kMajor / kMinor, number % kMinor);
}

}  // namespace meshtime::monitor
