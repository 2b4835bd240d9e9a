#include "inquiry/judge/lost_flags.h"

#include <fmt/core.h>

#include "inquiry/order.h"

namespace meshtime::inquiry {
namespace {

/// Begins the detail of a finding on the whole archive, whose `first` is the device.
constexpr std::string_view kLostJournal = "the archive was damaged, and lacks part of the journal of device ";

Finding lost_journal(DeviceId device, Interval<MeshTime> when) {
  return {.log = kWholeArchive,
          .first = device,
          .last = device,
          .kind = FindingKind::spoilt_copy,
          .detail = fmt::format("{}{}", kLostJournal, device),
          .when = when};
}

Interval<MeshTime> span_of(const Entry& entry) {
  Interval<MeshTime> span{kAllTime.latest, kAllTime.earliest};
  for (const Stamp& stamp : entry.stamps) {
    span = span.hull(rough_interval(stamp.answer).value_or(kAllTime));
    if (!is_dated(stamp.answer, false)) span.latest = kAllTime.latest;
  }
  return span;
}

}  // namespace

bool is_of_a_lost_journal(const Finding& finding) {
  return finding.log == kWholeArchive && finding.kind == FindingKind::spoilt_copy &&
         finding.detail == fmt::format("{}{}", kLostJournal, finding.first);
}

bool shows_a_lost_journal(const Finding& finding) {
  return is_loss(finding.kind) && (finding.log.boot == 0 || finding.log.stream != Stream::stamps);
}

LostFlags::LostFlags(const Judge& judge, std::optional<Interval<MeshTime>> during) : judge_(judge) {
  const Archive& archive = judge.archive();
  if (const Cut* cut = archive.cut()) {
    for (const Finding& each : cut->findings_on(kWholeArchive.device)) {
      has_lost_files_ = has_lost_files_ || each.kind == FindingKind::damaged;
      if (is_of_a_lost_journal(each)) stated_losses_[static_cast<DeviceId>(each.first)].push_back(each);
    }
    if (!has_lost_files_ && stated_losses_.empty()) return;
  } else {
    if (archive.excerpt()) return;
    const archive::SnapshotPtr files = archive.snapshot();
    const auto was_harmed = [](const auto& each) {
      return each->health().damaged || each->cover().mendings > 0;
    };
    has_lost_files_ = !files->losses().empty();
    arrears_.emplace(archive);
    if (!has_lost_files_ && arrears_->empty() && std::ranges::none_of(files->segments, was_harmed)) return;
  }
  for (const DeviceId device : judge.devices()) journals_[*devices_.insert(device).first];
  // A vigil begins before the stamp, and lasts a minute past it.
  if (during && judge.catalogue() != nullptr)
    places_ = judge.catalogue()->during(Stream::journal, during->widened(kAllowedDelay + kFlagDelay));
}

bool LostFlags::may_bear_on(const Entry& entry) const {
  if (journals_.empty()) return false;
  const auto reaches_it = [span = span_of(entry)](Interval<MeshTime> loss) { return loss.overlaps(span); };
  if (std::ranges::none_of(losses_around(entry.log.device), reaches_it)) return false;
  const When when = occasion_of(entry).stated;
  return std::ranges::none_of(judge_.flags().hearers({entry.log.device, entry.log.boot}),
                              [&](DeviceId watcher) { return has_watched(watcher, entry.log, when); });
}

std::optional<Interval<MeshTime>> LostFlags::reach(DeviceId issuer) const {
  std::optional<Interval<MeshTime>> all;
  for (const Interval<MeshTime> loss : losses_around(issuer)) all = loss.hull(all.value_or(loss));
  return all;
}

std::vector<Interval<MeshTime>> LostFlags::losses_around(DeviceId issuer) const {
  if (has_lost_files_) return {kAllTime};
  if (journals_.empty()) return {};
  std::vector<DeviceId> neighbours = judge_.archive().roster()->links(issuer);
  if (neighbours.empty()) neighbours.assign(devices_.begin(), devices_.end());
  std::vector<Interval<MeshTime>> times;
  for (const DeviceId each : neighbours)
    std::ranges::transform(losses_of(each), std::back_inserter(times), hidden_by);
  return times;
}

std::vector<Finding> LostFlags::for_excerpts() const {
  std::vector<Finding> findings;
  for (const DeviceId device : has_lost_files_ ? std::set<DeviceId>() : devices_)
    std::ranges::copy(losses_of(device), std::back_inserter(findings));
  return findings;
}

const std::vector<Finding>& LostFlags::losses_of(DeviceId device) const {
  Journals& its = journals_.at(device);
  std::call_once(its.judged, [&] {
    if (!arrears_) {
      if (stated_losses_.contains(device)) its.losses = stated_losses_.at(device);
      return;
    }
    MeshTime since = MeshTime::never();
    for (const Dossier dossier = judge_.dossier(device, false); const Finding& each : dossier.findings()) {
      if (shows_a_lost_journal(each)) since = std::min(since, each.when.earliest);
    }
    // A flag lasts until it is cleared, so a gap bears on all that follows it.
    if (since < MeshTime::never()) its.losses.push_back(lost_journal(device, {since, kAllTime.latest}));
    if (const auto owed = arrears_->of_journal(device); owed && owed->earliest < since)
      its.losses.push_back(lost_journal(device, *owed));
  });
  return its.losses;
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
