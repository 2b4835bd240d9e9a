#include "lab/run/merge.h"

#include <fmt/core.h>

#include <set>
#include <unordered_set>

#include "common/base/error.h"
#include "host/provision/folder.h"
#include "host/store/store.h"
#include "lab/describe/describe.h"
#include "lab/describe/journeys.h"
#include "lab/device/cable.h"
#include "lab/run/mine_folder.h"
#include "lab/run/physical_limit.h"
#include "lab/run/recovery.h"
#include "lab/run/replay.h"

namespace meshtime::lab::processes {
namespace {

constexpr std::size_t kOutagesNamed = 10;
constexpr Nanos kOverloadedWhenLate = 50 * kMillisecond;

/// What the hosts have in common. Throws unless the histories are those of one run.
entry::Opened check_same_run(const std::vector<History>& hosts, bool allow_missing) {
  std::optional<entry::Opened> first;
  std::set<HostIndex> seen;
  for (const History& host : hosts) {
    const std::string folder = host.folder.string();
    if (!host.opened) throw BadInput(folder + " holds no logbook of a mine that has run");
    if (!first) first = host.opened;
    if (host.opened->run != first->run) {
      throw BadInput(folder + " is of another run than " + hosts.front().folder.string());
    }
    if (!seen.insert(host.opened->host).second) {
      throw BadInput(fmt::format("{} is a second folder of host {}", folder, host.opened->host));
    }
  }
  if (!first) throw BadInput("there is no folder to merge");
  std::string missing;
  for (HostIndex host = 0; host < first->hosts; ++host) {
    if (!seen.contains(host)) missing += fmt::format(" {}", host);
  }
  if (missing.empty() || allow_missing) return *first;
  throw BadInput("no folder was given for host" + missing + "; --allow-missing goes on without");
}

/// Takes the rows of logbooks.
struct Rows {
  const Replay* replay;
  const Scenario* scenario;
  Nanos end;
  check::Recorder* recorder;
  std::vector<std::pair<check::StampRow, std::uint64_t>> stamps;  ///< With their records' fingerprints.
  std::unordered_set<std::uint64_t> recovered;
  std::map<DeviceNumber, Work> spent;
  Journeys journeys;
  std::set<DeviceNumber> unread;  ///< Devices whose disks, or whose archives, may exist and were not read.
  bool unlogged = false;          ///< Such a disk may hold what no logbook tells of.

  const History* reading = nullptr;
  std::size_t unanswered_while_behind = 0;

  void operator()(const entry::Asked& asked) {
    const entry::Seen& seen = asked.seen;
    // A process can answer in the moment between the instant of its `kill` and the signal.
    if (seen.at >= end || !replay->director().running(seen.device, seen.at)) return;
    const check::AnswerRow row{asked.round, replay->observe(seen)};
    if (row.seen.answer.reason == Reason::daemon_silent && reading->was_behind(seen.at)) {
      ++unanswered_while_behind;
    } else {
      recorder->add(row);
    }
  }
  void operator()(const entry::Stamp& stamp) {
    if (!stamp.issued && !replay->director().running(stamp.seen.device, stamp.seen.at)) return;
    check::StampRow row{replay->observe(stamp.seen), std::nullopt, stamp.burst, stamp.id, stamp.copies};
    row.urgent = stamp.urgent;
    if (stamp.issued) row.issued_ns = (kStart + *stamp.issued).ns;
    stamps.emplace_back(std::move(row), stamp.record);
  }
  void operator()(const entry::Flag& flag) const {
    if (flag.at >= end) return;
    const Nanos at = (kStart + flag.at).ns;
    if (flag.reason.empty()) return recorder->outcome().cleared.push_back({at, flag.accuser, flag.accused});
    recorder->outcome().flags.push_back({at, flag.accuser, flag.accused, flag.reason});
  }
  void operator()(const entry::Cost& cost) const {
    recorder->outcome().processes.push_back({cost.device, static_cast<double>(cost.cpu) / kSecond,
                                             static_cast<double>(cost.span) / kSecond, cost.private_bytes});
  }
  void operator()(const entry::Recovered& some) {
    recovered.insert(some.records.begin(), some.records.end());
  }
  void operator()(const entry::Spent& some) { spent[some.device] += some.work; }
  void operator()(const entry::Kept& change) { journeys.add(change); }
  void operator()(const entry::Exposed& said) { journeys.add_report(said.device, said.at, said.age); }
  void operator()(const entry::Aired& aired) const { aired.counts.add_to(recorder->outcome().extra); }
  void operator()(const entry::Note& note) const { recorder->outcome().notes.push_back(note.text); }
  void operator()(const auto& /*other*/) const {}

  void read(const History& host) {
    reading = &host;
    read_logbook(host.folder / kLogbookFile, [this](const Entry& entry) { std::visit(*this, entry); });
    if (host.closed && host.closed->disks_read) return;
    if (const std::size_t absent = note_absent_disks(host); absent > 0) {
      unlogged = unlogged || !host.closed;
      (*this)(entry::Note{fmt::format("{} disks of {} were never read back: merge its whole folder", absent,
                                      host.folder.string())});
    }
    if (!is_directory(host.folder / kDevicesFolder)) return;
    const Recovery recovery = recover_records(host.folder);
    recovered.insert(recovery.records.begin(), recovery.records.end());
    for (const std::string& problem : recovery.problems) (*this)(entry::Note{problem});
  }

  std::size_t note_absent_disks(const History& host) {
    std::set<DeviceNumber> absent;
    for (const DeviceNumber device : host.opened.value_or(entry::Opened{}).devices.list()) {
      if (!exists(host.folder / kDevicesFolder / std::to_string(device) / kStoreFile)) absent.insert(device);
    }
    for (const Event& event : replay->events()) {
      if (event.action != Action::kill || event.to != kForever || !event.choice.devices) continue;
      for (const DeviceNumber destroyed : *event.choice.devices) absent.erase(destroyed);
    }
    for (const DeviceNumber device : host.opened.value_or(entry::Opened{}).devices.list()) {
      if (scenario->is_gateway(device) && !exists(host.folder / kArchiveFolder)) absent.insert(device);
    }
    unread.insert(absent.begin(), absent.end());
    return absent.size();
  }

  [[nodiscard]] bool may_be_unread(const check::StampRow& row) const {
    const auto is_unread = [this](DeviceNumber device) { return unread.contains(device); };
    return unlogged || is_unread(row.seen.device) || std::ranges::any_of(journeys.keepers(row), is_unread);
  }

  void finish() {
    if (unanswered_while_behind > 0) {
      (*this)(
          entry::Note{fmt::format("NOT CHECKED: {} questions that got no answer while their host was behind",
                                  unanswered_while_behind)});
    }
    std::stable_sort(stamps.begin(), stamps.end(), [](const auto& a, const auto& b) {
      return a.first.seen.true_ns < b.first.seen.true_ns;
    });
    for (auto& [row, record] : std::exchange(stamps, {})) {
      row.recovered = row.issued_ns && recovered.contains(record);
      row.unread = row.issued_ns && !row.recovered && may_be_unread(row);
      recorder->outcome().stamps.push_back(std::move(row));
    }
  }
};

void add_radio(const std::vector<History>& hosts, check::Outcome& outcome) {
  const auto sum = [&](Count what) {
    std::uint64_t total = 0;
    for (const History& host : hosts) {
      for (const Shift& shift : host.shifts) total += shift.tally.counts.at(static_cast<std::size_t>(what));
    }
    return total;
  };
  const auto ratio = [](std::uint64_t part, std::uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(std::max<std::uint64_t>(whole, 1));
  };
  outcome.radio.time_frames = sum(Count::time_frames);
  outcome.radio.time_bytes = sum(Count::time_bytes);
  outcome.radio.all_frames = sum(Count::all_frames);
  outcome.radio.all_bytes = sum(Count::all_bytes);
  const std::uint64_t reached = sum(Count::reached);
  outcome.extra["collided_share"] = ratio(sum(Count::collided), reached);
  outcome.extra["misjudged_share"] = ratio(sum(Count::misjudged), reached);
  const double late_ns = ratio(sum(Count::late_ns), reached - sum(Count::collided));
  outcome.extra["handed_over_late_us"] = late_ns / kMicrosecond;
  if (late_ns < kOverloadedWhenLate) return;
  outcome.untimed = "the machine did not keep up";
  outcome.notes.push_back(
      fmt::format("the machine did not keep up: frames were handed over {:.0f} ms late on average, which "
                  "lengthens waits; try a lower --speed, or more hosts",
                  late_ns / kMillisecond));
}

void add_partitions(const Replay& replay, check::Outcome& outcome) {
  for (const Partition& partition : replay.partitions()) {
    outcome.events.push_back(replay.describe(partition));
    const auto [one, other] = partition.pairs.front();
    outcome.notes.push_back(fmt::format(
        "from {} to {} s the network parted hosts {} and {}, and {} more pairs", partition.from / kSecond,
        partition.to / kSecond, one, other, partition.pairs.size() - 1));
  }
  std::ranges::stable_sort(outcome.events, {}, &check::Event::from_ns);
}

/// Returns the number of crashes.
std::size_t note_outages(const std::vector<History>& hosts, check::Outcome& outcome) {
  std::size_t crashes = 0;
  std::size_t lost = 0;
  for (const History& host : hosts) {
    const HostIndex index = host.opened ? host.opened->host : 0;
    if (outcome.untimed.empty()) outcome.untimed = host.why_untimed();
    if (host.shifts.size() > 1)
      outcome.notes.push_back(fmt::format("host {} started {} times", index, host.shifts.size()));
    if (!host.closed) outcome.notes.push_back(fmt::format("the logbook of host {} ends abruptly", index));
    for (const Gap pause : host.pauses) {
      outcome.notes.push_back(fmt::format("host {} stood still from {} to {} s", index, pause.from / kSecond,
                                          pause.to / kSecond));
    }
    if (const Nanos busy = time_too_busy(host); busy >= kSecond) {
      outcome.notes.push_back(fmt::format(
          "host {} was too busy to keep in touch for {} s, which excuses nothing", index, busy / kSecond));
    }
    for (const Outage& outage : host.outages) {
      if (outage.lost.crashed) ++crashes;
      if (++lost > kOutagesNamed) continue;
      outcome.notes.push_back(fmt::format("device {} {} at {} s ({})", outage.lost.device,
                                          outage.lost.crashed ? "crashed" : "was stopped from outside",
                                          outage.lost.at / kSecond, outage.lost.how));
    }
  }
  outcome.extra["crashes"] = static_cast<double>(crashes);
  outcome.extra["stopped_from_outside"] = static_cast<double>(lost - crashes);
  return crashes;
}

}  // namespace

Merged merge_logbooks(const std::vector<std::filesystem::path>& folders, const std::filesystem::path& out,
                      bool allow_missing) {
  std::vector<History> hosts;
  hosts.reserve(folders.size());
  for (const std::filesystem::path& folder : folders) hosts.push_back(History::read(folder));
  const entry::Opened run = check_same_run(hosts, allow_missing);
  const Scenario scenario = run.source.parse();
  Nanos end = 0;
  for (const History& host : hosts) end = std::max(end, std::min(host.shifts.back().to, scenario.duration));

  Mine mine(scenario);
  const Replay replay(mine, hosts, end);
  check::Setup setup = describe_setup(mine, "run");
  setup.duration_ns = end;
  check::Recorder recorder(std::move(setup), out);
  Rows rows{.replay = &replay, .scenario = &scenario, .end = end, .recorder = &recorder};
  rows.unlogged = hosts.size() < run.hosts;
  for (const History& host : hosts) rows.read(host);
  rows.finish();

  check::Outcome& outcome = recorder.outcome();
  for (const Event& event : replay.events()) {
    if (event.action == Action::stop) continue;  // Each device's outage is an event of its own.
    outcome.events.push_back(
        describe_event(scenario, event, event.choice.devices.value_or(std::vector<DeviceNumber>{})));
  }
  add_partitions(replay, outcome);
  outcome.faults = describe_faults(replay.director());
  mine.plan(end + kFaultAftermath);  // Some stamps are issued after the end.
  outcome.vehicles = describe_vehicles(mine, end);
  rows.journeys.describe(mine, outcome);
  outcome.losses = rows.journeys.losses(mine, outcome);
  const Cast cast(scenario);
  // A host may have handed in its logbook alone.
  const std::filesystem::path saved = hosts.front().folder / kRosterFile;
  outcome.seatings = describe_seatings(cast, *(exists(saved) ? load_roster(saved) : cast.roster(ed25519())));
  add_physical_limits(mine, outcome);
  add_radio(hosts, outcome);
  outcome.radio.device_seconds = replay.device_seconds(scenario.settle, end);
  for (const auto& [device, work] : rows.spent) {
    const Nanos running = replay.director().time_running(device, scenario.settle, end);
    if (const auto row = describe_power(scenario, device, work, running)) outcome.power.push_back(*row);
  }
  outcome.extra["hosts"] = run.hosts;
  outcome.extra["speed"] = run.speed;
  if (hosts.size() < run.hosts)
    outcome.untimed =
        outcome.notes.emplace_back(fmt::format("{} hosts left no logbook", run.hosts - hosts.size()));
  if (end < scenario.duration)
    outcome.notes.push_back(fmt::format("the run was stopped at {} s", end / kSecond));
  const std::size_t crashes = note_outages(hosts, outcome);
  const bool mostly_unanswered = rows.unanswered_while_behind > outcome.answers.size();
  Merged merged{recorder.finish(), crashes};
  merged.judgement.unread = merged.judgement.unread || mostly_unanswered;
  return merged;
}

}  // namespace meshtime::lab::processes
