#include "inquiry/timeline/sides.h"

#include "device/evidence/trail.h"
#include "inquiry/issuers.h"

namespace meshtime::inquiry {
namespace {

/// So many are held in memory at a time.
constexpr std::int64_t kRoundsAtOnce = 1024;

/// The devices that were heard at one instant, in the sets that links join.
class Joined {
 public:
  void link(DeviceId one, DeviceId other) {
    const DeviceId root = root_of(one);
    const DeviceId its_root = root_of(other);
    parents_[its_root] = root;
  }

  /// The largest first.
  std::vector<std::vector<DeviceId>> parts() {
    std::map<DeviceId, std::vector<DeviceId>> by_root;
    for (DeviceId device = 0; device < parents_.size(); ++device) {
      if (parents_[device] != kUnheard) by_root[root_of(device)].push_back(device);
    }
    std::vector<std::vector<DeviceId>> parts;
    parts.reserve(by_root.size());
    for (auto& [root, part] : by_root) parts.push_back(std::move(part));
    std::ranges::sort(parts, {}, [](const auto& part) { return std::pair(-std::ssize(part), part[0]); });
    return parts;
  }

 private:
  static constexpr DeviceId kUnheard = ~DeviceId{0};

  DeviceId root_of(DeviceId device) {
    if (device >= parents_.size()) parents_.resize(device + 1, kUnheard);
    if (parents_[device] == kUnheard) parents_[device] = device;
    while (parents_[device] != device) device = parents_[device] = parents_[parents_[device]];
    return device;
  }

  std::vector<DeviceId> parents_;
};

/// Tells apart two devices that had one number before their rosters were merged.
class Numbers {
 public:
  explicit Numbers(const Archive& archive) : enrolled_(archive.roster()->size()) {
    for (const DeviceId device : archive.devices()) {
      if (holders_of(device, *archive.roster()).size() == 1) continue;
      const Issuers issuers(archive, device);
      for (const LogSpan& span : archive.volume(device).logs(device))
        now_[tag_of({device, span.log.boot})] = *issuers.of(span.log.boot).begin();
    }
  }

  /// Absent for a number that no device has.
  [[nodiscard]] std::optional<DeviceId> of(StartTag start) const {
    if (start.first >= enrolled_) return std::nullopt;
    return now_.contains(start) ? now_.at(start) : start.first;
  }

 private:
  std::size_t enrolled_;
  std::map<StartTag, DeviceId> now_;
};

/// A device that changes its group may skip a round, so an instant has the links of two.
std::map<std::int64_t, Joined> instants_of(std::int64_t first, std::int64_t last, const Archive& archive,
                                           const Numbers& numbers, const TrailSource& trails) {
  std::map<std::int64_t, Joined> instants;
  for (const DeviceId device : archive.devices()) {
    for (const LoggedLinks& trail : trails(device, {first * kTrailGap, (last + 1) * kTrailGap})) {
      for (const std::int64_t round : {trail.time / kTrailGap - 1, trail.time / kTrailGap}) {
        if (trail.dense || round < first || round > last) continue;
        const auto own = numbers.of(tag_of(trail.member));
        for (const DenseLink& link : trail.links) {
          if (const auto other = numbers.of({link.device, link.start}); own && other)
            instants[round].link(*own, *other);
        }
      }
    }
  }
  return instants;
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

Parts parts_during(const std::set<Nanos>& times, const Archive& archive, const TrailSource& trails) {
  const Numbers numbers(archive);
  Parts found;
  std::pair<std::size_t, std::size_t> most;
  std::int64_t first = times.empty() ? 0 : divide_down(*times.begin(), kTrailGap);
  // Rows may be years apart, so a batch begins no sooner than its own length before the next.
  for (auto next = times.begin(); next != times.end(); next = times.upper_bound((first - 1) * kTrailGap)) {
    first = std::max(first, divide_up(*next, kTrailGap) - kRoundsAtOnce);
    const std::int64_t last = std::min(first + kRoundsAtOnce, divide_up(*times.rbegin(), kTrailGap));
    for (auto& [round, joined] : instants_of(first, last, archive, numbers, trails)) {
      auto parts = joined.parts();
      std::size_t all = 0;
      for (const std::vector<DeviceId>& part : parts) all += part.size();
      if (const std::pair parted(all - parts.at(0).size(), all); parted > most) {
        most = parted;
        found = {std::move(parts), round * kTrailGap};
      }
    }
    first = last + 1;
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
    SideTally& side = side_of(row.event.issuer);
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
