#include "host/monitor/ask_mine.h"

#include "device/roster/signed_roster.h"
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

std::optional<MineView> ask_mine(const std::filesystem::path& folder, Nanos within, Nanos patience) {
  ipc::Connection daemon(folder);
  // The roster is read first, so that the report does not age meanwhile.
  RosterPtr roster = saved_roster(folder);
  auto known = ask<ipc::Mine>(daemon, ipc::AskMine{}, patience);
  if (known.report && (!roster || roster->head() != known.roster_head)) {
    roster = running_roster(daemon, patience);
    known = ask<ipc::Mine>(daemon, ipc::AskMine{}, patience);
  }
  if (!known.report) return std::nullopt;
  MineView mine = judge_mine(*known.report, *roster, known.device, within);
  mine.roster_in_doubt = mine.roster_in_doubt || roster->head() != known.roster_head;
  return mine;
}

}  // namespace meshtime::monitor
