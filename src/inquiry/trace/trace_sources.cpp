#include "inquiry/trace/trace_sources.h"

#include "device/evidence/part.h"
#include "device/evidence/v1/grounds.h"
#include "device/evidence/v1/timeline.h"

namespace meshtime::inquiry {
namespace {

std::optional<Interval<Nanos>> plain(const std::optional<Interval<MeshTime>>& time) {
  return time ? std::optional(Interval<Nanos>{time->earliest.ns, time->latest.ns}) : std::nullopt;
}

/// For a fix of version 1, or a bearing.
template <class Survey>
Source true_source(const Survey& survey, const Answer& answer) {
  return {Traced::true_time,
          answer.anchored,
          {},
          {survey.at},
          survey.at_reading(answer.counter),
          [](const RulerBounds& rulers) { return rulers[0]; }};
}

Source source_of(Traced scale, bool required, const v1::Footing& footing, Counter reading) {
  const auto& fix = *footing.fix;
  const auto time_of = [certificate = *footing.certificate,
                        rules = fix.view.rules](const RulerBounds& rulers) {
    return plain(mesh_bounds(certificate, rulers, rules));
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
  if (answer.true_interval) sources.push_back(true_source(*grounds.truth, answer));
  return sources;
}

std::vector<Source> sources_of(const Grounds& grounds, const Answer& answer) {
  std::vector<Source> sources;
  const Counter reading = answer.counter;
  for (const Footing& footing : {grounds.group, grounds.other}) {
    const auto time = footing ? footing.time(reading) : std::nullopt;
    if (!time) continue;
    const auto time_of = [footing, reading](const RulerBounds& rulers) {
      const Bearing traced{.rules = footing.bearing->rules,
                           .freedom = footing.bearing->freedom,
                           .at = reading.ns,
                           .bounds = rulers};
      return plain(Footing{footing.datum, std::make_shared<const Bearing>(traced)}.time(reading));
    };
    const bool leased = answer.interval && footing.lease(*time).margin;
    sources.push_back({leased ? Traced::mine : Traced::group,
                       sources.empty(),
                       {footing.group(), footing.datum->charter.members},
                       {footing.bearing->at},
                       footing.bearing->at_reading(reading),
                       time_of});
  }
  if (answer.true_interval) sources.push_back(true_source(*grounds.truth, answer));
  return sources;
}

}  // namespace

std::vector<Source> sources_of(const Record& record, Verifier& verifier) {
  const Answer& answer = record.stamp().answer;
  const std::vector<PartPtr> parts = verifier.open_parts(record.entry, record.index);
  const Reading reading{record.entry.log.device, answer.boot, answer.counter, answer.time};
  return is_version_1(parts)
             ? sources_of(v1::grounds_of(parts, reading), answer)
             : sources_of(grounds_of(parts, reading, *verifier.roster_of(record.entry)), answer);
}

}  // namespace meshtime::inquiry
