#include "inquiry/judge/lost_flags.h"

namespace meshtime::inquiry {

LostFlags::LostFlags(const Judge& judge, std::optional<Interval<MeshTime>> during) : judge_(judge) {
  if (judge.archive().excerpt()) return;
  const archive::SnapshotPtr files = judge.archive().snapshot();
  const auto was_harmed = [](const auto& each) {
    return each->health().damaged || each->cover().mendings > 0;
  };
  has_lost_files_ = !files->losses().empty();
  if (!has_lost_files_ && files->holes().empty() && std::ranges::none_of(files->segments, was_harmed)) return;
  for (const DeviceId device : judge.devices()) journals_[*devices_.insert(device).first];
  // A vigil begins before the stamp, and lasts a minute past it.
  if (during && judge.catalogue() != nullptr)
    places_ = judge.catalogue()->during(Stream::journal, during->widened(kAllowedDelay + kFlagDelay));
}

bool LostFlags::may_bear_on(const Entry& entry) const {
  if (journals_.empty()) return false;
  const auto has_lost = [&](DeviceId device) { return has_a_loss(device); };
  const std::vector<DeviceId> neighbours = judge_.archive().roster()->links(entry.log.device);
  if (!has_lost_files_ && (neighbours.empty() ? std::ranges::none_of(devices_, has_lost)
                                              : std::ranges::none_of(neighbours, has_lost)))
    return false;
  const When when = occasion_of(entry).stated;
  return std::ranges::none_of(judge_.flags().hearers({entry.log.device, entry.log.boot}),
                              [&](DeviceId watcher) { return has_watched(watcher, entry.log, when); });
}

bool LostFlags::has_a_loss(DeviceId device) const {
  Journals& its = journals_.at(device);
  std::call_once(its.judged, [&] {
    const Dossier dossier = judge_.dossier(device, false);
    its.have_a_loss = std::ranges::any_of(dossier.findings(), [](const Finding& each) {
      return is_loss(each.kind) && (each.log.boot == 0 || each.log.stream != Stream::stamps);
    });
  });
  return its.have_a_loss;
}

bool LostFlags::has_watched(DeviceId watcher, const LogId& log, const When& when) const {
  Journals& its = journals_.at(watcher);
  std::call_once(its.read, [&] {
    Volume volume = judge_.archive().volume(watcher);
    archive::Places places = places_ ? archive::Places() : all_places(volume, watcher, Stream::journal);
    if (places_) add_places(places, *places_, watcher);
    for (Vigil& vigil : vigils_among(places, volume, devices_, judge_.covers()))
      its.vigils.emplace(vigil.watched.device, std::move(vigil));
  });
  const auto [first, end] = its.vigils.equal_range(log.device);
  return std::any_of(first, end, [&](const auto& each) {
    return each.second.watched.boot == log.boot && each.second.spans(when, kFlagDelay);
  });
}

}  // namespace meshtime::inquiry
