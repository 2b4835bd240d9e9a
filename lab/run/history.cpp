#include "lab/run/history.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace meshtime::lab::processes {
namespace {

struct Historian {
  History* history;

  void saw(Nanos at) const {
    if (!history->shifts.empty()) history->shifts.back().to = std::max(history->shifts.back().to, at);
  }
  void end_outages(Nanos at, std::optional<DeviceNumber> device) const {
    for (Outage& outage : history->outages) {
      if (device.value_or(outage.lost.device) == outage.lost.device) outage.to = std::min(outage.to, at);
    }
  }
  void end_silences(Nanos at, std::optional<HostIndex> host) const {
    for (auto& [other, gap] : history->silences) {
      if (host.value_or(other) == other) gap.to = std::min(gap.to, at);
    }
  }

  void operator()(const entry::Opened& opened) const {
    history->opened = opened;
    history->closed.reset();
    history->shifts.push_back({opened.at, opened.at});
    end_outages(opened.at, std::nullopt);
    end_silences(opened.at, std::nullopt);
  }
  void operator()(const entry::Tally& tally) const {
    if (history->shifts.empty()) return;
    const entry::Tally before = std::exchange(history->shifts.back().tally, tally);
    const auto gain = [&](Count what) {
      const auto at = static_cast<std::size_t>(what);
      return static_cast<Nanos>(tally.counts.at(at) - before.counts.at(at));
    };
    history->latest_frames =
        std::max(history->latest_frames, gain(Count::late_ns) / std::max<Nanos>(gain(Count::reached), 1));
    saw(tally.at);
  }
  void operator()(const entry::Behind& spell) const {
    Gap joined{spell.from, spell.to};
    for (; !history->behind.empty() && history->behind.back().to >= joined.from; history->behind.pop_back())
      joined.from = std::min(joined.from, history->behind.back().from);
    history->behind.push_back(joined);
  }
  void operator()(const entry::SlowDisk& disk) const {
    history->slowest_sync = std::max(history->slowest_sync, disk.took);
  }
  void operator()(const Cue& cue) const { history->decided.push_back(cue); }
  void operator()(const entry::Shared& shared) const { history->shared.push_back(shared.cue); }
  void operator()(const entry::Asked& asked) const { saw(asked.seen.at + 1); }
  void operator()(const entry::Stamp& stamp) const { saw(stamp.issued.value_or(stamp.seen.at) + 1); }
  void operator()(const entry::Lost& lost) const { history->outages.push_back({lost}); }
  void operator()(const entry::Back& back) const { end_outages(back.at, back.device); }
  void operator()(const entry::Paused& paused) const { history->pauses.push_back({paused.from, paused.to}); }
  void operator()(const entry::Lapsed& lapse) const { history->lapses.push_back({lapse.from, lapse.to}); }
  void operator()(const entry::Touch& touch) const {
    if (touch.regained) return end_silences(touch.at, touch.other);
    history->silences.emplace_back(touch.other, Gap{touch.at});
  }
  void operator()(const entry::Closed& closed) const { history->closed = closed; }
  void operator()(const auto& /*other*/) const {}
};

}  // namespace

bool History::was_behind(Nanos at) const {
  const auto next = std::ranges::lower_bound(behind, at, {}, &Gap::to);
  return next != behind.end() && next->from <= at;
}

std::string History::why_untimed() const {
  const HostIndex host = opened ? opened->host : 0;
  if (!behind.empty() || latest_frames >= kSecond) return fmt::format("host {} fell behind", host);
  if (slowest_sync > 0)
    return fmt::format("the disk of host {} took {} s to sync", host, slowest_sync / kSecond);
  // The last news of where records were is then missing.
  if (!closed || shifts.size() > 1) return fmt::format("the logbook of host {} has a gap", host);
  return {};
}

History History::read(const std::filesystem::path& folder) {
  History history{.folder = folder};
  if (!std::filesystem::exists(folder / kLogbookFile)) return history;
  history.sound_bytes = read_logbook(folder / kLogbookFile,
                                     [&](const Entry& entry) { std::visit(Historian{&history}, entry); });
  return history;
}

}  // namespace meshtime::lab::processes
