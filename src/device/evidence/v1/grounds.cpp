#include "device/evidence/v1/grounds.h"

#include "common/base/error.h"
#include "device/evidence/part.h"
#include "device/evidence/v1/timeline.h"

#include "common/base/sorting.h"

namespace meshtime::v1 {
namespace {

template <class T>
void set_once(const T*& slot, const T& value) {
  if (slot != nullptr) throw NotProven("the evidence holds two parts of one kind");
  slot = &value;
}

// The ruler whose bounds are of middling width.
std::optional<std::size_t> typical_ruler(const RulerBounds& rulers) {
  std::vector<std::pair<Nanos, std::size_t>> widths;
  for (std::size_t r = 0; r < rulers.size(); ++r) {
    if (const auto& ruler = rulers[r]) widths.emplace_back(ruler->width(), r);
  }
  if (widths.empty()) return std::nullopt;
  sort_all(widths);
  return widths[widths.size() / 2].second;
}

}  // namespace

std::optional<Interval<MeshTime>> Footing::at(Counter reading) const {
  if (certificate == nullptr || fix == nullptr) return std::nullopt;
  return mesh_bounds(*certificate, fix->at_reading(reading), fix->view.rules);
}

MineWide judge(const Certificate& certificate, Interval<MeshTime> time_line,
               const std::optional<Interval<TrueTime>>& truth) {
  MineWide mine{.time_line = time_line, .interval = time_line};
  mine.in_force = time_line.overlaps({certificate.from - kGrace, certificate.until + kGrace});
  mine.covers = certificate.anchored_from || time_line.earliest < certificate.from ||
                time_line.latest > certificate.until + kGrace;
  if (!mine.covers) return mine;

  Interval<MeshTime> cover{time_line.earliest - kAnchorTolerance, time_line.latest + kAnchorTolerance};
  if (truth) {
    const Interval<MeshTime> known{{truth->earliest.ns}, {truth->latest.ns}};
    cover = {std::max(cover.earliest, known.earliest), std::min(cover.latest, known.latest)};
    mine.anchored = certificate.anchored_from && time_line.earliest >= *certificate.anchored_from &&
                    time_line.latest <= certificate.until && mine.in_force &&
                    known.latest - time_line.earliest <= kAnchorTolerance &&
                    time_line.latest - known.earliest <= kAnchorTolerance;
  }
  mine.interval = time_line.hull(cover);
  return mine;
}

std::optional<Interval<TrueTime>> true_bounds(const Fix* truth, Counter reading) {
  if (truth == nullptr) return std::nullopt;
  const auto bounds = truth->at_reading(reading)[0];
  if (!bounds || bounds->width() < 0) return std::nullopt;
  return Interval<TrueTime>{{bounds->earliest}, {bounds->latest}};
}

Answer conclude(const Grounds& grounds, const Reading& reading) {
  Answer answer{.reason = Reason::no_quorum, .counter = reading.counter, .boot = reading.boot};
  answer.true_interval = true_bounds(grounds.truth, reading.counter);
  const auto time_line = grounds.mine.at(reading.counter);
  if (!reading.time || !time_line) return answer;

  const MineWide mine = judge(*grounds.mine.certificate, *time_line, answer.true_interval);
  answer.status = mine.in_force ? Status::synchronized : Status::holdover;
  answer.reason = mine.in_force ? Reason::none : Reason::lease_expired;
  answer.time = reading.time;
  answer.interval = mine.interval.hull({*reading.time, *reading.time});
  answer.anchored = mine.anchored;
  answer.group_interval = grounds.group.at(reading.counter);
  if (answer.group_interval) answer.group = grounds.group.fix->view.subject;
  return answer;
}

Grounds grounds_of(std::span<const PartPtr> parts, const Reading& reading) {
  Grounds grounds;
  const ProvenCertificate* mine = nullptr;
  const ProvenCertificate* group = nullptr;
  const Fix* followed = nullptr;
  const Fix* former = nullptr;
  for (const PartPtr& part : parts) {
    if (const auto* proven = std::get_if<ProvenCertificate>(&part->content)) {
      set_once(proven->mine_wide() ? mine : group, *proven);
      continue;
    }
    if (!std::holds_alternative<StatedFix>(part->content)) throw NotProven("the evidence mixes two versions");
    const auto& stated = std::get<StatedFix>(part->content);
    if (stated.fix.view.self != Member{reading.device, reading.boot}) {
      throw NotProven("a fix in the evidence is from another device or another start");
    }
    set_once(!stated.fix.view.charter ? grounds.truth : stated.followed ? followed : former, stated.fix);
  }
  const auto footing = [](const ProvenCertificate* proven, const Fix* fix) {
    const bool match = proven != nullptr && fix != nullptr && fix->view.subject == proven->group;
    return match ? Footing{&proven->certificate, fix} : Footing{};
  };
  grounds.mine = footing(mine, followed) ? footing(mine, followed) : footing(mine, former);
  grounds.group = footing(group != nullptr ? group : mine, followed);
  return grounds;
}

std::optional<BoundTerms> terms_of(const Grounds& grounds, const Answer& answer) {
  const auto time_line = grounds.mine.at(answer.counter);
  if (!answer.interval || !time_line) return std::nullopt;
  const Fix& fix = *grounds.mine.fix;
  const RulerBounds rulers = fix.at_reading(answer.counter);
  const std::size_t r = typical_ruler(rulers).value_or(0);
  // Trimming can leave the time line narrower than this ruler.
  const Nanos ruler = std::min(rulers[r].value_or(Interval<Nanos>{}).half_width(), time_line->half_width());
  const Nanos surveyed = std::min(fix.bounds[r].value_or(Interval<Nanos>{}).half_width(), ruler);
  const Nanos member = member_times(*grounds.mine.certificate, rulers, fix.view.rules.ratings)[r]
                           .value_or(Interval<Nanos>{})
                           .half_width();
  const Certificate& certificate = *grounds.mine.certificate;
  const bool inside = time_line->earliest >= certificate.from && time_line->latest <= certificate.until;
  const Nanos expiry = inside ? 0 : std::clamp<Nanos>(member - ruler, 0, time_line->half_width() - ruler);
  Nanos upstream = 0;
  for (const Witness& witness : fix.witnesses) {
    const auto said = claimed(fix.view, witness.statement.claim, r);
    if (said && (witness.rulers >> r & 1U) != 0) upstream = std::max(upstream, said->bounds.half_width());
  }
  upstream = std::min(upstream, surveyed);
  return BoundTerms{.upstream = upstream,
                    .link = surveyed - upstream,
                    .age = ruler - surveyed,
                    .datum = time_line->half_width() - ruler - expiry,
                    .expiry = expiry,
                    .cover = answer.interval->half_width() - time_line->half_width()};
}

}  // namespace meshtime::v1
