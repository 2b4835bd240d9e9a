#include "inquiry/trace_sources.h"

#include "device/evidence/v1/grounds.h"

namespace meshtime::inquiry {
namespace {

std::optional<Interval<Nanos>> plain(const std::optional<Interval<MeshTime>>& time) {
  return time ? std::optional(Interval<Nanos>{time->earliest.ns, time->latest.ns}) : std::nullopt;
}

Source true_source(const Answer& answer, Counter surveyed, const RulerBounds& stated) {
  return {Traced::true_time, answer.anchored, {},
          surveyed,          stated,          [](const RulerBounds& rulers) { return rulers[0]; }};
}

Source source_of(Traced scale, bool required, const v1::Footing& footing, Counter reading) {
  const v1::Fix& fix = *footing.fix;
  const auto time_of = [certificate = *footing.certificate,
                        rules = fix.view.rules](const RulerBounds& rulers) {
    return plain(v1::mesh_bounds(certificate, rulers, rules));
  };
  return {scale,
          required,
          {fix.view.subject, footing.certificate->charter.members},
          {fix.at},
          fix.at_reading(reading),
          time_of};
}

std::vector<Source> sources_of(const v1::Grounds& grounds, const Answer& answer) {
  std::vector<Source> sources;
  const bool own_group = answer.group_interval && grounds.group.certificate != grounds.mine.certificate;
  if (answer.interval) {
    sources.push_back(source_of(Traced::mine, answer.status == Status::synchronized || !own_group,
                                grounds.mine, answer.counter));
  }
  if (own_group) sources.push_back(source_of(Traced::group, true, grounds.group, answer.counter));
  if (answer.true_interval)
    sources.push_back(true_source(answer, {grounds.truth->at}, grounds.truth->at_reading(answer.counter)));
  return sources;
}

}  // namespace

std::vector<Source> sources_of(const Record& record, Verifier& verifier) {
  const Answer& answer = record.stamp().answer;
  const std::vector<PartPtr> parts = verifier.open_parts(record.entry, record.index);
  const Reading reading{record.entry.log.device, answer.boot, answer.counter, answer.time};
  return sources_of(v1::grounds_of(parts, reading), answer);
}

}  // namespace meshtime::inquiry
