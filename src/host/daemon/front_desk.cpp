#include "host/daemon/front_desk.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <functional>
#include <set>

#include "common/base/error.h"
#include "common/base/invariant.h"
#include "device/roster/signed_roster.h"
#include "host/daemon/record_warnings.h"
#include "host/ipc/span_ends.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxIdBytes = 256;
/// A gateway's timer runs every few seconds. One that has stood still for this long may have missed a round.
constexpr Nanos kLongPause = 15 * kSecond;

}  // namespace

FrontDesk::FrontDesk(EventLoop& loop, const std::filesystem::path& folder, Device& device, Platform& platform,
                     ipc::Report& status, DiskThread& disk, const KnownRosters& rosters)
    : device_(device),
      platform_(platform),
      status_(status),
      clients_(loop, folder, std::bind_front(&Platform::reading_since, &platform),
               std::bind_front(&FrontDesk::take, this)),
      logs_(clients_, device, status.device, disk, rosters),
      alarms_(folder, device, platform, disk) {
  const auto counter = platform.host_counter();
  const std::uint64_t clock = counter ? unbroken_name(host_id(), *counter) : 0;
  try {
    if (counter && clock != 0) past_.emplace(past_readings_of(folder), CounterBase{clock, counter->origin});
  } catch (const std::system_error& error) {
    spdlog::warn("{}, so captures will not outlast a restart", error.what());
  }
}

void FrontDesk::note_awake(Counter now) {
  if (now - std::exchange(last_awake_, now) > kLongPause) resumed_ = now;
  if (!lack_of_room(0).empty()) note_refusal(now);
}

void FrontDesk::keep_reading(Counter now) {
  if (!past_) return;
  if (kept_ && kept_->boot == device_.boot() && device_.renewed_at() <= kept_->counter &&
      (kept_->time || !device_.answer(now).time))
    return;
  const auto is_dated = [](const Answer& answer) { return answer.interval || answer.group_interval; };
  if (kept_ && kept_->boot == device_.boot() && is_dated(*kept_) && !is_dated(device_.answer(kept_->counter)))
    past_->forget();
  const Counter later = now + PastReadings::kServes;
  if (is_dated(kept_.emplace(device_.answer(now))))
    past_->keep(*kept_, device_.answer(later), device_.evidence(later), platform_.chip_lead(),
                device_.evidence(now));
}

std::optional<std::pair<Answer, Evidence>> FrontDesk::recall(const ipc::Captured& at,
                                                             PastReadings::Use use) const {
  if (!past_ || at.boot == device_.boot()) return std::nullopt;
  return past_->recall(at.boot, at.counter, {device_.number(), device_.boot()}, *device_.roster(), arrived_,
                       device_.answer(arrived_), platform_.chip_lead(), use);
}

void FrontDesk::take(std::uint64_t client, const ipc::Request& request, Counter arrived) {
  arrived_ = arrived;
  std::visit([&](const auto& body) { handle({client, request.tag}, body); }, request.body);
}

void FrontDesk::handle(const ReplyTo& to, const ipc::Now& /*request*/) {
  clients_.reply(to, device_.answer(platform_.now()));
}

void FrontDesk::handle(const ReplyTo& to, const ipc::Capture& /*request*/) {
  clients_.reply(to, ipc::Captured{arrived_, device_.boot()});
}

void FrontDesk::handle(const ReplyTo& to, const ipc::AnswersAt& request) {
  if (request.readings.size() > ipc::kMaxBatch)
    return clients_.reply(to, ipc::Refusal{fmt::format("a batch has at most {} readings", ipc::kMaxBatch)});
  ipc::Answers found;
  for (const auto& [counter, boot] : request.readings) {
    if (boot == device_.boot() && counter > arrived_)
      return clients_.reply(to, ipc::Refusal{"a counter reading is in the future"});
    Answer answer{.reason = Reason::before_history};
    if (boot == device_.boot() && counter.ns >= 0) answer = device_.answer(counter);
    if (const auto recalled = recall({counter, boot}, PastReadings::Use::answer)) answer = recalled->first;
    answer.counter = counter;
    answer.boot = boot;
    found.answers.push_back(answer);
  }
  clients_.reply(to, std::move(found));
}

void FrontDesk::handle(const ReplyTo& to, const ipc::Stamp& request) {
  if (request.events.empty() || request.events.size() > ipc::kMaxBatch) {
    clients_.reply(to, ipc::Refusal{fmt::format("a batch must have 1 to {} events, not {}", ipc::kMaxBatch,
                                                request.events.size())});
    return;
  }
  clients_.owe(to, request.events.size() - 1);
  const Counter now = platform_.now();
  std::uint32_t index = 0;
  for (const ipc::Event& event : request.events) {
    const bool looks_up = event.at && event.at->boot == ipc::kNoBoot;
    const auto ticket =
        admit({to, index++, !looks_up, request.want_records, event.retry_key.has_value(), event.urgent}, now);
    if (!ticket) continue;
    const bool is_captured = event.at && (!event.at_call || event.at->boot == device_.boot());
    const ipc::Captured at = is_captured ? *event.at : ipc::Captured{arrived_, device_.boot()};
    const auto recalled = recall(at, PastReadings::Use::record);
    const auto is_other_end = [&](const ipc::Event& each) { return ipc::are_ends_of_a_span(event, each); };
    platform_.on_call();
    device_.stamp({.ticket = *ticket,
                   .digest = event.digest,
                   .at = at.counter,
                   .retry_key = event.retry_key,
                   .boot = at.boot,
                   .label = event.label,
                   .second_key = event.second_key,
                   .data = event.data,
                   .urgent = event.urgent,
                   .recalled = recalled ? std::make_shared<std::pair<Answer, Evidence>>(*recalled) : nullptr,
                   .at_call = !event.at || event.at_call,
                   .ends_a_span = std::ranges::any_of(request.events, is_other_end)},
                  now);
  }
}

void FrontDesk::handle(const ReplyTo& to, const ipc::StampUnderTwoKeys& request) {
  handle(to, ipc::Stamp{{request.events.begin(), request.events.end()}});
}

void FrontDesk::handle(const ReplyTo& to, const ipc::KeepTrails& request) {
  if (request.boot == device_.boot() && request.counter <= arrived_ && device_.keep_trails(request.counter))
    return clients_.reply(to, ipc::Captured{request});
  clients_.reply(to, ipc::Refusal{"the device has no dense trails of that moment: it keeps only those of "
                                  "the last 20 s, and only while it is in a group"});
}

void FrontDesk::handle(const ReplyTo& to, const ipc::Get& request) {
  if (request.id.size() > kMaxIdBytes) {
    clients_.reply(to, ipc::Refusal{"that is too long to be a stamp's id"});
  } else if (const auto ticket = admit({to}, platform_.now())) {
    platform_.on_call();
    device_.get(*ticket, request.id, platform_.now(), request.at_once);
  }
}

void FrontDesk::handle(const ReplyTo& to, const ipc::AskReport& /*request*/) { clients_.reply(to, report()); }

void FrontDesk::handle(const ReplyTo& to, const ipc::AskMine& /*request*/) {
  const Counter now = platform_.now();
  std::optional<MineReport> report = device_.mine_report(now);
  note_awake(now);
  if (report) spot_checks_.apply(*report);
  // Its own deafness says nothing of the devices, so it is as if it had just started.
  if (report && resumed_ && now - *resumed_ < std::min(report->listening_for, kSilentAfter)) {
    report->listening_for = now - *resumed_;
    std::erase_if(report->devices, [](const HeardDevice& heard) { return heard.age > kSilentAfter; });
  }
  clients_.reply(to, ipc::Mine{status_.device, std::move(report), device_.roster()->head()});
}

void FrontDesk::handle(const ReplyTo& to, const ipc::AskAfar& request) {
  if (request.errands.size() > ipc::kMaxBatch)
    return clients_.reply(to, ipc::Refusal{fmt::format("a batch has at most {} errands", ipc::kMaxBatch)});
  clients_.reply(to, device_.ask(request.client, request.errands, platform_.now()));
}

void FrontDesk::handle(const ReplyTo& to, const ipc::AskAlarms& /*request*/) {
  clients_.reply(to, alarms_.list());
}

void FrontDesk::handle(const ReplyTo& to, const ipc::AskRoster& request) {
  const RosterPtr roster = request.rival ? device_.rival_roster() : device_.roster();
  clients_.reply(to, ipc::RosterBytes{roster ? roster_bytes(*roster, request.offset, ipc::RosterBytes::kMost)
                                             : Bytes()});
}

ipc::Report FrontDesk::report() {
  const Roster& roster = *device_.roster();
  const Counter now = platform_.now();
  ipc::Report report = status_;
  report.roster_version = roster.version();
  report.calendars_unrated = roster.rules().calendar == CalendarKind::none;
  // Its forecasts say what a cut would do. A client that relies on one asks for an assurance.
  report.keeper = device_.report(now, false);
  neighbours_.complete(report.keeper.neighbours, roster, now);
  report.counters.clients_dropped = clients_.dropped();
  report.air = device_.air_report();
  report.battery = device_.battery();
  report.uplink = device_.uplink_report();
  report.log = device_.log_report(now);
  if (report.disk_error.empty()) report.disk_error = report.log.disk_error;
  report.warnings = record_warnings(report.log, roster);
  if (!device_.has_live_key())
    report.warnings.emplace_back(
        "this device has been revoked, or its key retired, so its neighbours ignore it");
  if (const auto fork = device_.roster_fork()) {
    report.warnings.push_back(fmt::format(
        "some devices hold another branch of the roster, from version {} on: run `meshtime roster merge`",
        *fork));
  }
  if (report.keeper.lone_feed) {
    report.warnings.emplace_back(
        "its feed is live, but no second anchor that agrees with it is within two hops, so nobody believes "
        "it");
  }
  if (const BrokenInvariants broken = broken_invariants(); broken.count > 0) {
    report.warnings.push_back(
        fmt::format("{} of the program's own checks failed, which is a bug to report. The last was that {}",
                    broken.count, broken.last));
  }
  platform_.add_to(report);
  if (const Seats* seats = roster.seats(report.keeper.seating);
      seats != nullptr && report.keeper.votes_to_spare) {
    for (std::size_t seat = 0; seat < seats->voters.size(); ++seat) {
      if ((report.keeper.seats_heard >> seat & 1U) == 0) report.voters_unheard.push_back(seats->voters[seat]);
    }
  }

  std::set<DeviceId> mentioned(report.keeper.datum.begin(), report.keeper.datum.end());
  mentioned.insert({report.device, report.uplink.gateway.value_or(report.device)});
  for (const NeighbourReport& neighbour : report.keeper.neighbours) mentioned.insert(neighbour.device);
  mentioned.insert(report.voters_unheard.begin(), report.voters_unheard.end());
  for (const Accusation& flag : report.flags) mentioned.insert(flag.accused);
  for (const DeviceId device : mentioned) {
    if (const auto entry = roster.entry(device); entry && !entry->name.empty())
      report.names.push_back({device, printable(entry->name)});
  }
  return report;
}

void FrontDesk::handle(const ReplyTo& to, const ipc::AskCensus& request) {
  const auto [report, problem] = device_.census(request.call, platform_.now());
  if (problem) return clients_.reply(to, ipc::Refusal{problem.why()});
  clients_.reply(to, report);
}

void FrontDesk::give_assurances(const std::function<void(std::span<const Outlook>)>& publish) {
  for (const auto& [to, until] : std::exchange(to_assure_, {})) {
    try {
      const Counter now = platform_.now();
      const std::vector<Outlook> outlooks = device_.assure(until, now);
      if (!outlooks.empty()) publish(outlooks);
      if ((outlooks.empty() ? now : outlooks.back().base + outlooks.back().horizon) < until)
        throw std::runtime_error("its forecast no longer reaches so far");
      handle(to, ipc::Now{});
    } catch (const std::runtime_error& error) {
      clients_.reply(to, ipc::Refusal{error.what()});
    }
  }
}

void FrontDesk::list_newcomers() {
  for (const JoinRequest& request : device_.take_join_requests()) newcomers_.add(request, platform_.now());
}

void FrontDesk::handle(const ReplyTo& to, const ipc::AskNewcomers& /*request*/) {
  if (!device_.roster()->entry(status_.device).value_or(RosterEntry{}).gateway)
    return clients_.reply(to, ipc::Refusal{"this device is no gateway"});
  clients_.reply(to, newcomers_.list(platform_.now()));
}

void FrontDesk::handle(const ReplyTo& to, const ipc::OfferRoster& request) {
  if (const Problem problem = device_.offer_roster(request.update, platform_.now()))
    return clients_.reply(to, ipc::Refusal{problem.why()});
  clients_.reply(to, ipc::RosterTaken{device_.roster()->version()});
}

std::string FrontDesk::lack_of_room(std::size_t reserve) const {
  if (reserve == 0 && clients_.is_crowded())
    return fmt::format("the daemon already has its limit of {} clients: try again",
                       ClientServer::kMaxClients);
  if (pending_.size() < ipc::kMaxPending + reserve) return "";
  return fmt::format("the device is busy with {} requests: try again", ipc::kMaxPending);
}

void FrontDesk::note_refusal(Counter now) {
  // A flood is refused by the thousand.
  if (refused_ && std::abs(now - *refused_) < 100 * kMillisecond) return;
  refused_ = now;
  device_.note_refusal(now);
}

std::optional<std::uint64_t> FrontDesk::admit(const Pending& pending, Counter now) {
  // A flood of ordinary stamps must not shut an alarm out.
  // Nor must it shut out the question whether an alarm is delivered, which in turn leaves room for alarms.
  const std::size_t reserve = pending.urgent                      ? 2 * ipc::kMaxBatch
                              : pending.is_stamp || pending.keyed ? 0
                                                                  : ipc::kMaxBatch;
  if (std::string why = lack_of_room(reserve); !why.empty()) {
    note_refusal(now);
    // A retry key that has not been looked up may have a stamp already.
    conclude(pending, {.error = std::move(why), .in_doubt = pending.keyed || !pending.is_stamp});
    return std::nullopt;
  }
  pending_.emplace(++last_ticket_, pending);
  return last_ticket_;
}

void FrontDesk::finish(StampResult result) {
  if (const auto entry = pending_.extract(result.ticket)) conclude(entry.mapped(), std::move(result));
}

void FrontDesk::conclude(const Pending& pending, StampResult result) {
  if (pending.is_stamp)
    ++(result.error.empty() ? status_.counters.stamps_issued : status_.counters.stamps_failed);
  clients_.reply(pending.to,
                 ipc::Stamped{.index = pending.index,
                              .error = std::move(result.error),
                              .id = std::move(result.id),
                              .answer = result.answer,
                              .copies = result.settled ? ipc::Stamped::kArchived : result.copies,
                              .record = pending.want_record ? std::move(result.record) : Bytes(),
                              .receipts = pending.want_record ? encode_receipts(result.receipts) : Bytes(),
                              .in_doubt = result.in_doubt,
                              .clear = result.clear,
                              .delivered = result.delivered,
                              .data = std::move(result.data),
                              .urgent = result.urgent});
}

}  // namespace meshtime
