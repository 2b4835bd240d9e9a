#include "inquiry/selection.h"

#include "inquiry/judge/dating.h"
#include "inquiry/order.h"
#include "inquiry/volume.h"

namespace meshtime::inquiry {
namespace {

std::optional<Interval<MeshTime>> true_span(const Answer& answer) {
  const auto& truth = answer.true_interval;
  if (!truth || !in_range(truth)) return std::nullopt;
  return Interval<MeshTime>{{truth->earliest.ns}, {truth->latest.ns}};
}

}  // namespace

bool Selection::has_issuer(DeviceId device) const {
  return devices.empty() || std::ranges::count(devices, device) > 0;
}

bool Selection::has(DeviceId number) const {
  return has_issuer(number) || std::ranges::count(former, number) > 0;
}

bool Selection::has(const Answer& answer) const {
  if (!during) return true;
  const auto rough = rough_interval(answer);
  const auto truth = true_span(answer);
  return (rough && rough->overlaps(*during)) || (truth && truth->overlaps(*during));
}

bool Selection::has(const Timing& timing) const {
  return has(timing.answer) || (during && timing.estimate && timing.estimate->overlaps(*during));
}

bool Selection::covers(const Selection& other) const {
  const bool span = !during || (other.during && during->hull(*other.during) == *during);
  return span && (devices.empty() || (!other.devices.empty() &&
                                      std::all_of(other.devices.begin(), other.devices.end(),
                                                  [&](DeviceId device) { return has_issuer(device); })));
}

bool Selection::may_miss(const Finding& finding) const {
  if (!is_loss(finding.kind) && !is_blind_spot(finding.kind)) return false;
  if (finding.kind == FindingKind::past_head && !during) return false;
  return (bears_on_all_devices(finding) || has(finding.log.device)) &&
         (!during || hidden_by(finding).overlaps(*during));
}

bool bears_on_all_devices(const Finding& finding) {
  return finding.log == kWholeArchive || finding.log.stream == Stream::journal;
}

Interval<MeshTime> hidden_by(const Finding& finding) {
  // A capture from before a head may be stamped after it, but none is stamped before it is taken.
  const Nanos after = finding.kind == FindingKind::past_head            ? 0
                      : finding.detail.starts_with(kBeforeAPromptEntry) ? kLongestCopying
                                                                        : kDisorder;
  return {std::max(finding.when.earliest, MeshTime{kDisorder}) - kDisorder,
          std::min(finding.when.latest, kAllTime.latest - after) + after};
}

std::optional<Interval<MeshTime>> reach_of(const Answer& answer) {
  const auto rough = rough_interval(answer);
  return rough ? std::optional(rough->hull(true_span(answer).value_or(*rough))) : std::nullopt;
}

std::optional<Interval<MeshTime>> dated_span(const Entry& entry, bool astray) {
  std::optional<Interval<MeshTime>> span;
  const auto add = [&](const Answer& answer) {
    if (const auto reach = reach_of(answer); reach && is_dated(answer, astray))
      span = reach->hull(span.value_or(*reach));
  };
  for (const Stamp& stamp : entry.stamps) add(stamp.answer);
  for (const Trail& trail : trails_in(entry)) add(trail.answer);
  return span;
}

}  // namespace meshtime::inquiry
