#include "inquiry/timeline/sides.h"

#include "device/evidence/trail.h"

namespace meshtime::inquiry {
namespace {

/// Of a longer span, only so many instants are looked at.
constexpr std::int64_t kMostInstants = 32;

using Heard = std::map<DeviceId, std::set<DeviceId>>;

std::vector<std::vector<DeviceId>> joined(Heard heard) {
  std::vector<std::vector<DeviceId>> parts;
  while (!heard.empty()) {
    std::vector<DeviceId>& part = parts.emplace_back();
    for (std::vector<DeviceId> next{heard.begin()->first}; !next.empty();) {
      const auto reached = heard.extract(next.back());
      next.pop_back();
      if (reached.empty()) continue;
      part.push_back(reached.key());
      next.insert(next.end(), reached.mapped().begin(), reached.mapped().end());
    }
    std::ranges::sort(part);
  }
  std::ranges::stable_sort(parts, std::greater(), [](const auto& part) { return part.size(); });
  return parts;
}

void add_row(SideTally& side, const TimelineRow& row) {
  const Timing& timing = row.event.timing;
  const auto is_tight = [&](const std::optional<Interval<MeshTime>>& bounds) {
    return !timing.in_doubt && bounds && in_range(bounds) && bounds->half_width() <= kTight ? 1U : 0U;
  };
  ++side.events;
  side.in_doubt += timing.in_doubt ? 1 : 0;
  std::optional<Interval<MeshTime>> shared =
      in_range(timing.answer.interval) ? timing.answer.interval : std::nullopt;
  if (timing.hindsight && (!shared || timing.hindsight->bounds.width() < shared->width()))
    shared = timing.hindsight->bounds;
  side.tight += is_tight(shared);
  side.tight_in_mesh_time += is_tight(timing.answer.interval);
  side.tight_in_group += is_tight(timing.answer.group_interval);
  side.ordered += row.previous.order != Order::cannot_tell ? 1 : 0;
  if (shared) {
    side.half_widths.push_back(shared->half_width());
  } else {
    ++side.no_interval;
  }
}

}  // namespace

Parts parts_during(Interval<Nanos> span, const std::vector<DeviceId>& devices, const TrailSource& trails) {
  // A device that changes its group may skip a round, so an instant has the links of two.
  const std::int64_t first = divide_down(span.earliest, kTrailGap);
  const std::int64_t last = divide_up(span.latest, kTrailGap);
  const std::int64_t step = (last - first) / kMostInstants + 1;
  std::map<std::int64_t, Heard> instants;
  for (const DeviceId device : devices) {
    for (const LoggedLinks& trail : trails(device, {first * kTrailGap, (last + 1) * kTrailGap})) {
      for (const std::int64_t round : {trail.time / kTrailGap - 1, trail.time / kTrailGap}) {
        if (trail.dense || round < first || round > last || (round - first) % step != 0) continue;
        for (const DenseLink& link : trail.links) {
          instants[round][device].insert(link.device);
          instants[round][link.device].insert(device);
        }
      }
    }
  }
  Parts found;
  std::pair<std::size_t, std::size_t> most;
  for (auto& [round, heard] : instants) {
    const std::size_t all = heard.size();
    auto parts = joined(std::move(heard));
    if (const std::pair parted(all - parts.at(0).size(), all); parted > most) {
      most = parted;
      found = {std::move(parts), round * kTrailGap};
    }
  }
  return found;
}

std::vector<SideTally> tally_sides(const Parts& parts, std::span<const TimelineRow> rows,
                                   const std::vector<Finding>& missing) {
  std::vector<SideTally> sides;
  std::map<DeviceId, std::size_t> places;
  for (const std::vector<DeviceId>& part : parts.devices) {
    for (const DeviceId device : part) places[device] = sides.size();
    sides.push_back({part});
  }
  sides.emplace_back();
  const auto side_of = [&](DeviceId device) -> SideTally& {
    const auto [place, is_new] = places.try_emplace(device, sides.size() - 1);
    if (is_new) sides.back().devices.push_back(device);
    return sides[place->second];
  };
  std::set<std::pair<LogId, Seq>> entries;
  for (const TimelineRow& row : rows) {
    const StampId& id = row.event.id;
    SideTally& side = side_of(id.log.device);
    add_row(side, row);
    side.entries += entries.emplace(id.log, id.seq).second ? 1U : 0U;
  }
  for (const Finding& finding : missing) {
    if (finding.log.device == kWholeArchive.device || finding.log.stream != Stream::stamps) continue;
    if (finding.kind == FindingKind::missing_disk || finding.kind == FindingKind::uncovered) {
      ++side_of(finding.log.device).open_tails;
    } else if (finding.log.boot != 0 && (is_loss(finding.kind) || finding.kind == FindingKind::awaited)) {
      side_of(finding.log.device).lost_entries += finding.last - finding.first + 1;
    }
  }
  for (SideTally& side : sides) {
    std::ranges::sort(side.devices);
    std::ranges::sort(side.half_widths);
  }
  return sides;
}

}  // namespace meshtime::inquiry
