#include "lab/run/history.h"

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
    if (!history->shifts.empty()) history->shifts.back().tally = tally;
    saw(tally.at);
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

History History::read(const std::filesystem::path& folder) {
  History history{.folder = folder};
  if (!std::filesystem::exists(folder / kLogbookFile)) return history;
  history.sound_bytes = read_logbook(folder / kLogbookFile,
                                     [&](const Entry& entry) { std::visit(Historian{&history}, entry); });
  return history;
}

}  // namespace meshtime::lab::processes
