#include "running_device.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "common/base/error.h"
#include "host/provision/folder.h"

namespace meshtime::cli {
namespace {

constexpr Nanos kPatience = 30 * kSecond;
constexpr std::size_t kOfferBytes = std::size_t{64} << 10U;

}  // namespace

std::unique_ptr<RunningDevice> RunningDevice::find(const std::filesystem::path& folder,
                                                   const Roster& roster) {
  std::error_code denied;
  if ((!exists(folder / kRosterFile, denied) && !exists(folder / kRosterCopyFile, denied)) ||
      roster_or_its_copy(folder)->authority() != roster.authority())
    return nullptr;
  try {
    return std::make_unique<RunningDevice>(folder);
  } catch (const ipc::Unreachable&) {
    return nullptr;
  }
}

template <class Reply>
Reply RunningDevice::call(ipc::RequestBody request) {
  ipc::ReplyBody reply = daemon_.call(std::move(request), kPatience);
  if (const auto* refusal = std::get_if<ipc::Refusal>(&reply))
    throw NotProven("the daemon refused: " + refusal->reason);
  return std::get<Reply>(std::move(reply));
}

std::uint32_t RunningDevice::offer(const Roster& roster) {
  // The first offer is empty, and only learns where the daemon is.
  for (Writer updates;;) {
    const std::uint32_t held = call<ipc::RosterTaken>(ipc::OfferRoster{updates.take()}).version;
    if (held >= roster.version()) return held;
    updates = {};
    for (std::uint32_t version = held + 1; version <= roster.version() && updates.view().size() < kOfferBytes;
         ++version) {
      updates.raw(roster.section(version));
    }
  }
}

void RunningDevice::require_follower_of(const Roster& roster) {
  const std::uint32_t held = call<ipc::RosterTaken>(ipc::OfferRoster{}).version;
  if (held > roster.version()) {
    throw NotProven(
        fmt::format("the device holds roster version {}, and the authority's folder only {}: first copy "
                    "the device's roster into that folder",
                    held, roster.version()));
  }
  // It refuses an update that differs from its own of that version.
  const ByteView last = held > roster_format::kFirstVersion ? roster.section(held) : ByteView();
  call<ipc::RosterTaken>(ipc::OfferRoster{{last.begin(), last.end()}});
}

CensusReport RunningDevice::census(const Mine& mine, TrueTime now) {
  const Roster& roster = mine.roster();
  const std::uint64_t number =
      std::max(static_cast<std::uint64_t>(now.ns), call<CensusReport>(ipc::AskCensus{}).number + 1);
  auto report = call<CensusReport>(ipc::AskCensus{mine.authority(now).call_census(roster, number)});
  while (!report.finished && report.number == number) {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    report = call<CensusReport>(ipc::AskCensus{});
  }
  if (report.number != number) throw NotProven("somebody else called a census meanwhile: try again");
  return report;
}

Answer RunningDevice::now() { return call<Answer>(ipc::Now{}); }

TrueTime RunningDevice::correct(TrueTime time) {
  const std::optional<Interval<TrueTime>> proven = now().true_interval;
  return proven ? std::clamp(time, proven->earliest, proven->latest) : time;
}

Bytes RunningDevice::stamp(const Digest& digest) {
  return call<ipc::Stamped>(ipc::Stamp{{{.digest = digest, .label = "roster seats"}}}).record;
}

}  // namespace meshtime::cli
