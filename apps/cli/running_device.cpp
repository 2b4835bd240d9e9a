#include "running_device.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "common/base/error.h"
#include "era_check.h"
#include "host/monitor/ask_mine.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "output.h"

namespace meshtime::cli {
namespace {

constexpr Nanos kPatience = 30 * kSecond;
constexpr int kCensusTries = 4;
constexpr std::size_t kOfferBytes = std::size_t{64} << 10U;

std::unique_ptr<RunningDevice> connect(const std::filesystem::path& folder) try {
  return std::make_unique<RunningDevice>(folder);
} catch (const ipc::Unreachable&) {
  return nullptr;
}

[[noreturn]] void refuse(const Roster& held, const Roster& roster) {
  throw NotProven(fmt::format(
      "the device holds roster version {}, {} {}: first run `meshtime roster merge`", held.version(),
      includes(held, roster) ? "and the authority's folder only" : "of another branch than this",
      roster.version()));
}

}  // namespace

bool RunningDevice::is_closed_to_user(const std::filesystem::path& folder) {
  std::error_code error;
  return !exists(folder / kRosterFile, error) && error == std::errc::permission_denied;
}

std::unique_ptr<RunningDevice> RunningDevice::find(const std::filesystem::path& folder,
                                                   const Roster& roster) {
  if (is_closed_to_user(folder))
    warn(fmt::format("this user may not look into {}, so no device checks the roster or the clock",
                     folder.string()));
  std::error_code denied;
  const bool has_roster = exists(folder / kRosterFile, denied);
  if (!has_roster && !exists(folder / kRosterCopyFile, denied)) return nullptr;
  try {
    const RosterPtr held = has_roster ? roster_or_its_copy(folder) : load_roster(folder / kRosterCopyFile);
    if (held->authority() != roster.authority()) return nullptr;
  } catch (const BadInput&) {
    // The files of a device that is not running do not matter, whatever state they are in.
    if (connect(folder)) throw;
    return nullptr;
  }
  return connect(folder);
}

template <class Reply>
Reply RunningDevice::call(ipc::RequestBody request) {
  ipc::ReplyBody reply = daemon_.call(std::move(request), kPatience);
  if (const auto* refusal = std::get_if<ipc::Refusal>(&reply))
    throw NotProven("the daemon refused: " + refusal->reason);
  return std::get<Reply>(std::move(reply));
}

RosterPtr RunningDevice::roster() { return monitor::running_roster(daemon_, kPatience); }

RosterPtr RunningDevice::rival() { return monitor::running_roster(daemon_, kPatience, true); }

std::optional<ipc::Newcomers> RunningDevice::newcomers() {
  ipc::ReplyBody reply = daemon_.call(ipc::AskNewcomers{}, kPatience);
  auto* heard = std::get_if<ipc::Newcomers>(&reply);
  if (heard == nullptr) return std::nullopt;
  std::erase_if(heard->requests, [](const auto& request) { return !is_public_key(request.key); });
  return std::move(*heard);
}

std::uint32_t RunningDevice::offer(const Roster& roster, std::uint32_t confirmed) {
  const RosterPtr held = this->roster();
  if (includes(*held, roster)) return held->version();
  if (!includes(roster, *held)) refuse(*held, roster);
  require_no_era_ahead(roster, folder_, this, confirmed);
  Writer updates;
  for (std::uint32_t version = last_shared_version(roster, *held) + 1; version <= roster.version();
       ++version) {
    // A device on a merged branch keeps each part, and says that it refuses all but the last.
    if (updates.view().size() >= kOfferBytes)
      daemon_.call(ipc::OfferRoster{std::exchange(updates, {}).take()}, kPatience);
    updates.raw(roster.section(version));
  }
  return call<ipc::RosterTaken>(ipc::OfferRoster{updates.take()}).version;
}

void RunningDevice::require_follower_of(const Roster& roster) {
  if (const RosterPtr held = this->roster(); !includes(roster, *held)) refuse(*held, roster);
}

CensusReport RunningDevice::census(const Mine& mine, TrueTime now, Among among) {
  const Roster& roster = mine.roster();
  auto report = call<CensusReport>(ipc::AskCensus{});
  // A device that has restarted learns the last number only from its neighbours' answer to a lower one.
  for (int tries = 0; tries < kCensusTries; ++tries) {
    const std::optional<GroupId> asked = among == Among::all ? std::nullopt : group();
    const std::uint64_t number =
        census_number(std::max(static_cast<std::uint64_t>(now.ns), report.number), asked);
    report = call<CensusReport>(ipc::AskCensus{mine.authority(now).call_census(roster, number)});
    while (!report.finished && report.number == number) {
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
      report = call<CensusReport>(ipc::AskCensus{});
    }
    if (report.number == number && (among == Among::all || group() == asked)) return report;
  }
  throw NotProven("the device keeps changing its group, or somebody else is calling a census: try again");
}

std::optional<GroupId> RunningDevice::group() {
  const Answer answer = now();
  return answer.group_interval ? std::optional(answer.group) : std::nullopt;
}

Answer RunningDevice::now() { return call<Answer>(ipc::Now{}); }

TrueTime RunningDevice::correct(TrueTime time) {
  const auto proven = now().true_interval;
  return proven ? std::clamp(time, proven->earliest, proven->latest) : time;
}

// After a blackout, a group's time is the middle of its devices' calendars.
std::optional<Nanos> RunningDevice::lead_of(TrueTime date) {
  const Answer answer = now();
  const auto& kept = answer.interval ? answer.interval : answer.group_interval;
  const Nanos lead = answer.true_interval ? date - answer.true_interval->latest
                     : kept               ? date.ns - kept->latest.ns
                                          : 0;
  return lead >= kLeap ? std::optional(lead) : std::nullopt;
}

Bytes RunningDevice::stamp(const Digest& digest) {
  return call<ipc::Stamped>(ipc::Stamp{{{.digest = digest, .label = "roster seats"}}}).record;
}

}  // namespace meshtime::cli
