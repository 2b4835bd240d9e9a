#include "host/daemon/neighbour_watch.h"

#include <spdlog/spdlog.h>

#include "device/roster/signed_roster.h"

namespace meshtime {

constexpr Nanos kLeastSilence = 5 * kSecond;

void NeighbourWatch::complete(std::vector<NeighbourReport>& listed, const Roster& roster, Counter now) {
  for (const NeighbourReport& neighbour : listed) {
    const bool two_way = neighbour.verdict == Verdict::vouches || neighbour.verdict == Verdict::agrees;
    if (!known_.contains(neighbour.device) && (!two_way || known_.size() == kMaxRemembered)) continue;
    Known& known = known_[neighbour.device];
    known.boot = neighbour.boot;
    known.heard = now - neighbour.silent_for;
  }
  std::erase_if(known_, [&](const auto& each) {
    const auto entry = roster.entry(each.first);
    return !entry || entry->revoked || entry->vehicle;
  });
  for (auto& [device, known] : known_) {
    const auto found = std::ranges::find(listed, device, &NeighbourReport::device);
    const bool silent = found == listed.end() || found->verdict == Verdict::silent;
    if (found == listed.end())
      listed.push_back({.device = device,
                        .boot = known.boot,
                        .verdict = Verdict::silent,
                        .silent_for = now - known.heard});
    // A new era restarts the device, which then lists nobody for a moment.
    if (silent && now - known.heard < kLeastSilence) continue;
    if (std::exchange(known.silent, silent) == silent) continue;
    spdlog::log(silent ? spdlog::level::warn : spdlog::level::info, "{} {}", describe_device(roster, device),
                silent ? "has gone silent" : "is heard again");
  }
}

}  // namespace meshtime
