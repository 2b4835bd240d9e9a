#include "device/log/copies/relapses.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Nanos kLookEvery = 10 * kSecond;
constexpr int kMostToldAtOnce = 4;

}  // namespace

void Relapses::run() {
  if (context_.now < look_at_) return;
  look_at_ = context_.now + kLookEvery;
  int left = replicator_.is_crowded() ? 0 : kMostToldAtOnce;
  for (const auto& [log, state] : store_.own_logs()) {
    if (log.stream != Stream::stamps) continue;
    const Seq owed = ledger_.assess(log).first_owed;
    const bool is_current = log.boot == context_.boot();
    auto watched = std::ranges::find(watched_, log, &Watched::log);
    if (watched == watched_.end()) {
      if (!is_current && owed == state.end) continue;
      watched = watched_.insert(watched, {log, is_current ? 0 : state.end});
    }
    review(*watched, state, owed);
    for (const Heir& heir : watched->heirs) {
      const RadioPeer* holder = context_.peer(heir.device);
      if (holder != nullptr && heir.told != holder->boot && left-- > 0) tell(log, *holder, watched->clear);
    }
  }
}

void Relapses::review(Watched& watched, const LogState& state, Seq owed) {
  const bool had_fallen = std::exchange(watched.has_fallen, owed < watched.clear);
  if (owed == watched.clear || (watched.has_fallen && !had_fallen)) return;
  const Seq before = std::exchange(watched.clear, owed);
  if (watched.has_fallen) watched.once_clear = std::max(watched.once_clear, before);
  if (std::min(before, owed) >= watched.once_clear) return;
  for (const Copy& copy : state.copies) {
    if (copy.kind != Copy::Kind::near || copy.held.end() <= std::min(before, owed)) continue;
    std::erase_if(watched.heirs, [&](const Heir& heir) { return heir.device == copy.device; });
    watched.heirs.push_back({copy.device});
  }
}

void Relapses::tell(const LogId& log, const RadioPeer& holder, Seq clear) {
  replicator_.start({.heading = net::Heading::to(holder.device),
                     .priority = Priority::health,
                     .log = log,
                     .request = {.clear_before = clear, .owed_again = true},
                     .patience = kLookEvery / 2},
                    [this, log, holder](const Replicator::Outcome& outcome) {
                      if (outcome.by(holder.device) == nullptr) return;
                      std::vector<Heir>& heirs = std::ranges::find(watched_, log, &Watched::log)->heirs;
                      std::ranges::find(heirs, holder.device, &Heir::device)->told = holder.boot;
                    });
}

}  // namespace meshtime
