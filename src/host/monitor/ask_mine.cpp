#include "host/monitor/ask_mine.h"

#include <thread>

#include "device/roster/signed_roster.h"
#include "host/os/entropy.h"
#include "host/os/host_clock.h"
#include "host/provision/folder.h"

namespace meshtime::monitor {
namespace {

template <class Expected>
Expected ask(ipc::Connection& daemon, ipc::RequestBody request, Nanos patience) {
  ipc::ReplyBody reply = daemon.call(std::move(request), patience);
  if (auto* expected = std::get_if<Expected>(&reply)) return std::move(*expected);
  const auto* refusal = std::get_if<ipc::Refusal>(&reply);
  throw ipc::Unreachable("the daemon refuses to answer" + (refusal != nullptr ? ": " + refusal->reason : ""));
}

/// Null if the file is damaged or gone, which the daemon itself warns of.
RosterPtr saved_roster(const std::filesystem::path& folder) {
  try {
    return load_roster(folder / kRosterFile);
  } catch (const std::runtime_error&) {
    return nullptr;
  }
}

}  // namespace

RosterPtr running_roster(ipc::Connection& daemon, Nanos patience, bool rival) {
  for (Bytes file;;) {
    const Bytes more = ask<ipc::RosterBytes>(daemon, ipc::AskRoster{file.size(), rival}, patience).bytes;
    if (more.empty()) return rival && file.empty() ? nullptr : open_roster(std::move(file));
    file.insert(file.end(), more.begin(), more.end());
  }
}

MineView Sighting::judge(Nanos within) const {
  MineView mine = judge_mine(report, *roster, gateway, within, {read_clock(CLOCK_REALTIME)});
  mine.roster_in_doubt = mine.roster_in_doubt || roster_changed;
  return mine;
}

std::optional<Sighting> ask_mine(ipc::Connection& daemon, const std::filesystem::path& folder, Nanos patience,
                                 RosterPtr earlier) {
  // The roster is read first, so that the report does not age meanwhile.
  RosterPtr roster = earlier ? std::move(earlier) : saved_roster(folder);
  auto known = ask<ipc::Mine>(daemon, ipc::AskMine{}, patience);
  if (known.report && (!roster || roster->head() != known.roster_head)) {
    roster = running_roster(daemon, patience);
    known = ask<ipc::Mine>(daemon, ipc::AskMine{}, patience);
  }
  if (!known.report) return std::nullopt;
  return Sighting{known.device, std::move(*known.report), roster, roster->head() != known.roster_head};
}

ipc::Alarms ask_alarms(ipc::Connection& daemon, Nanos patience) {
  return ask<ipc::Alarms>(daemon, ipc::AskAlarms{}, patience);
}

Nanos roll_clock() { return read_clock(CLOCK_BOOTTIME); }

Roll call_roll(ipc::Connection& daemon, const Sighting& seen, std::span<const DeviceId> devices,
               bool in_detail, Nanos patience, std::vector<Panel> panels) {
  RollCall call(seen.report, *seen.roster, seen.gateway, devices, in_detail, random_word, roll_clock(),
                std::move(panels));
  const std::uint64_t client = random_word();
  for (std::vector<Errand> due; !call.finished();) {
    if (due.empty()) due = call.run(roll_clock());
    const auto first = due.end() - std::min<std::ptrdiff_t>(std::ssize(due), ipc::kMaxBatch);
    const auto gathered = ask<Gathered>(daemon, ipc::AskAfar{client, {first, due.end()}}, patience);
    due.erase(first, due.end());
    call.take(gathered, roll_clock());
    if (gathered.answers.empty() && !call.finished())
      std::this_thread::sleep_for(std::chrono::milliseconds(25));
  }
  return call.roll();
}

}  // namespace meshtime::monitor
