#include "inquiry/judge/lost_flags.h"

#include <fmt/core.h>

namespace meshtime::inquiry {
namespace {

/// Begins the detail of a finding on the whole archive, whose `first` is the device.
constexpr std::string_view kLostJournal = "the archive was damaged, and lacks part of the journal of device ";

/// No flag that counts against the entry's stamps can have been logged in a loss that begins later.
MeshTime last_flag_time(const Entry& entry) {
  MeshTime last;
  for (const Stamp& stamp : entry.stamps)
    last = std::max(last, stamp.answer.interval ? stamp.answer.interval->latest : MeshTime::never());
  return last;
}

}  // namespace

LostFlags::LostFlags(const Judge& judge, std::optional<Interval<MeshTime>> during) : judge_(judge) {
  const Archive& archive = judge.archive();
  if (const Cut* cut = archive.cut()) {
    for (const Finding& each : cut->findings_on(kWholeArchive.device)) {
      has_lost_files_ = has_lost_files_ || each.kind == FindingKind::damaged;
      if (each.detail.starts_with(kLostJournal)) stated_losses_[static_cast<DeviceId>(each.first)] = each;
    }
    if (!has_lost_files_ && stated_losses_.empty()) return;
  } else {
    if (archive.excerpt()) return;
    const archive::SnapshotPtr files = archive.snapshot();
    const auto was_harmed = [](const auto& each) {
      return each->health().damaged || each->cover().mendings > 0;
    };
    has_lost_files_ = !files->losses().empty();
    if (!has_lost_files_ && std::ranges::none_of(files->segments, was_harmed)) return;
  }
  for (const DeviceId device : judge.devices()) journals_[*devices_.insert(device).first];
  // A vigil begins before the stamp, and lasts a minute past it.
  if (during && judge.catalogue() != nullptr)
    places_ = judge.catalogue()->during(Stream::journal, during->widened(kAllowedDelay + kFlagDelay));
}

bool LostFlags::may_bear_on(const Entry& entry) const {
  if (journals_.empty()) return false;
  const MeshTime until = last_flag_time(entry);
  const auto has_lost = [&](DeviceId device) {
    const std::optional<Finding>& loss = loss_of(device);
    return loss && hidden_by(*loss).earliest <= until;
  };
  const std::vector<DeviceId> neighbours = judge_.archive().roster()->links(entry.log.device);
  if (!has_lost_files_ && (neighbours.empty() ? std::ranges::none_of(devices_, has_lost)
                                              : std::ranges::none_of(neighbours, has_lost)))
    return false;
  const When when = occasion_of(entry).stated;
  return std::ranges::none_of(judge_.flags().hearers({entry.log.device, entry.log.boot}),
                              [&](DeviceId watcher) { return has_watched(watcher, entry.log, when); });
}

std::vector<Finding> LostFlags::for_excerpts() const {
  std::vector<Finding> findings;
  for (const DeviceId device : has_lost_files_ ? std::set<DeviceId>() : devices_) {
    if (const auto& loss = loss_of(device)) findings.push_back(*loss);
  }
  return findings;
}

// A flag lasts until it is cleared, so a loss bears on all that follows it.
const std::optional<Finding>& LostFlags::loss_of(DeviceId device) const {
  Journals& its = journals_.at(device);
  std::call_once(its.judged, [&] {
    if (judge_.archive().excerpt()) {
      if (stated_losses_.contains(device)) its.loss = stated_losses_.at(device);
      return;
    }
    MeshTime since = MeshTime::never();
    for (const Dossier dossier = judge_.dossier(device, false); const Finding& each : dossier.findings()) {
      if (is_loss(each.kind) && (each.log.boot == 0 || each.log.stream != Stream::stamps))
        since = std::min(since, each.when.earliest);
    }
    if (since == MeshTime::never()) return;
    its.loss = {.log = kWholeArchive,
                .first = device,
                .last = device,
                .kind = FindingKind::spoilt_copy,
                .detail = fmt::format("{}{}", kLostJournal, device),
                .when = {since, kAllTime.latest}};
  });
  return its.loss;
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
