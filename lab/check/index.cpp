#include "lab/check/index.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "common/base/error.h"

namespace meshtime::check {
namespace {

void require_known(const Setup& setup, Device device) {
  if (device >= setup.sites.size()) {
    throw BadInput(
        fmt::format("a row names device {}, but the mine has only {}", device, setup.sites.size()));
  }
}

void require_known(const Setup& setup, const std::vector<Device>& devices) {
  for (const Device device : devices) require_known(setup, device);
}

bool earlier(const Observation* a, const Observation* b) { return a->true_ns < b->true_ns; }

std::vector<Nanos> revocations(const Outcome& outcome) {
  std::vector<Nanos> from(outcome.setup.sites.size(), std::numeric_limits<Nanos>::max());
  for (const Event& event : outcome.events) {
    require_known(outcome.setup, event.devices);
    for (const Device device : event.devices) {
      if (event.action == "revoke") from[device] = std::min(from[device], event.from_ns);
    }
  }
  return from;
}

std::vector<Round> gather_rounds(const Index& index) {
  std::map<std::uint32_t, Round> by_number;
  for (const AnswerRow& row : index.outcome().answers) {
    require_known(index.setup(), row.seen.device);
    if (index.revoked(row.seen)) continue;
    Round& round = by_number.try_emplace(row.round, Round{row.round, row.seen.true_ns}).first->second;
    round.true_ns = std::min(round.true_ns, row.seen.true_ns);
    (row.seen.faulty ? round.faulty : round.sound).push_back(&row.seen);
  }
  std::vector<Round> rounds;
  for (auto& [number, round] : by_number) {
    std::stable_sort(round.sound.begin(), round.sound.end(),
                     [](const Observation* a, const Observation* b) { return a->device < b->device; });
    rounds.push_back(std::move(round));
  }
  std::stable_sort(rounds.begin(), rounds.end(),
                   [](const Round& a, const Round& b) { return a.true_ns < b.true_ns; });
  return rounds;
}

}  // namespace

Index::Index(const Outcome& outcome)
    : outcome_(&outcome),
      revoked_from_(revocations(outcome)),
      rounds_(gather_rounds(*this)),
      tracks_(outcome.setup.sites.size()),
      faults_(outcome.setup.sites.size()) {
  for (const AnswerRow& row : outcome.answers) history_.push_back(&row.seen);
  for (const StampRow& row : outcome.stamps) {
    require_known(setup(), row.seen.device);
    if (row.issued_ns) history_.push_back(&row.seen);
  }
  std::stable_sort(history_.begin(), history_.end(), earlier);
  for (const Observation* seen : history_) {
    require_known(setup(), seen->device);
    tracks_[seen->device].push_back(seen);
  }
  for (const FaultRow& fault : outcome.faults) {
    require_known(setup(), fault.device);
    faults_[fault.device].push_back(&fault);
  }
  for (const FlagRow& flag : outcome.flags) require_known(setup(), std::max(flag.accuser, flag.accused));
  for (const AnswerRow& row : outcome.outlooks) require_known(setup(), row.seen.device);
  for (const Site& site : setup().sites) require_known(setup(), site.neighbours);
  for (const Loss& loss : outcome.losses) require_known(setup(), loss.in_range);
  for (const Seating& seating : outcome.seatings) require_known(setup(), seating.voters);
}

std::span<const Round> Index::rounds(Nanos from, Nanos to) const {
  const auto first_at = [&](Nanos t) {
    return std::partition_point(rounds_.begin(), rounds_.end(),
                                [t](const Round& r) { return r.true_ns < t; });
  };
  return {first_at(from), first_at(std::max(from, to))};
}

std::span<const Observation* const> Index::track(Device device, Nanos from, Nanos to) const {
  const Observations& all = tracks_[device];
  const auto first_at = [&](Nanos t) {
    return std::partition_point(all.begin(), all.end(), [t](const Observation* o) { return o->true_ns < t; });
  };
  return {first_at(from), first_at(std::max(from, to))};
}

bool Index::exempt(Device device, Nanos from, Nanos to) const {
  return std::any_of(faults_[device].begin(), faults_[device].end(), [&](const FaultRow* fault) {
    return fault->from_ns <= to && (!fault->to_ns || from <= *fault->to_ns + kGrace);
  });
}

double Index::seconds(Nanos true_ns) const { return in_seconds(true_ns - setup().start_ns); }

double offset_us(const Observation& seen) {
  return seen.answer.time ? in_micros(seen.answer.time->ns - seen.true_ns) : kNotKnown;
}

bool is_tight(const Answer& answer) {
  return answer.status == Status::synchronized && answer.interval && answer.interval->width() <= 2 * kTight;
}

bool is_group_tight(const Answer& answer) {
  return answer.group_interval && answer.group_interval->width() <= 2 * kTight;
}

GroupId largest_group(const Round& round) {
  std::map<GroupId, std::size_t> sizes{{0, 0}};
  for (const Observation* seen : round.sound)
    sizes[seen->answer.group] += seen->answer.group_interval ? 1U : 0U;
  return std::ranges::max_element(sizes, {}, [](const auto& entry) { return entry.second; })->first;
}

double percentile(std::vector<double>& values, double share) {
  if (values.empty()) return kNotKnown;
  const double rank = std::ceil(share * static_cast<double>(values.size()) - 1e-9);
  const auto place = values.begin() + std::max<std::ptrdiff_t>(static_cast<std::ptrdiff_t>(rank) - 1, 0);
  std::nth_element(values.begin(), place, values.end());
  return *place;
}

bool chose(const Event& event, Device device) {
  return std::find(event.devices.begin(), event.devices.end(), device) != event.devices.end();
}

const std::string& kind_of(const Event& event) { return event.action == "lie" ? event.detail : event.action; }

bool caused(const Event& event, const FaultRow& fault) {
  return std::abs(event.from_ns - fault.from_ns) <= kSecond && kind_of(event) == fault.kind &&
         chose(event, fault.device);
}

bool loses_disks(const Event& event) {
  return event.action == "kill" && (!event.to_ns || event.detail == "old" || event.detail == "empty");
}

bool takes_away(const Event& event) {
  return event.action == "kill" || event.action == "stop" || event.action == "revoke";
}

bool is_loss(const Event& event) { return takes_away(event) || event.action == "cut"; }

bool restarts(const Event& event) { return takes_away(event) && event.to_ns; }

bool jams_much(const Event& event) { return event.action == "jam" && value_of(event, "jammed_share") > 0.25; }

bool drowns(const Event& event) {
  constexpr double kLossOutOfReach = 0.5;
  const double share = event.action == "link" ? 1 : value_of(event, "jammed_share");
  return share * value_of(event, "loss") >= kLossOutOfReach;
}

bool disturbs(const Event& event) {
  return std::ranges::count(std::array{"cut", "traffic", "link", "new_era"}, event.action) > 0 ||
         stops_stamps(event) || jams_much(event);
}

bool stops_stamps(const Event& event) {
  return takes_away(event) || event.action == "pause" || event.action == "disk_full";
}

bool floods(const Event& event) {
  constexpr double kMostStampsPerSecond = 200;
  return event.action == "burst" &&
         value_of(event, "stamps_each") > kMostStampsPerSecond * std::max(value_of(event, "within_s"), 1.0);
}

bool lasts_into(const Event& event, Nanos from, Nanos to) {
  return event.from_ns <= to && (!event.to_ns || *event.to_ns > from);
}

double value_of(const Event& event, const std::string& key) {
  const auto found = event.values.find(key);
  return found == event.values.end() ? 0 : found->second;
}

}  // namespace meshtime::check
