#include "inquiry/judge/overdue.h"

#include "common/utc/utc.h"
#include "inquiry/intake/readings.h"

namespace meshtime::inquiry {

std::size_t count_overdue(const std::vector<Finding>& blind_spots, const std::vector<Provenance>& sources,
                          std::optional<MeshTime> heard_until, Nanos now) {
  constexpr Nanos kDay = 86'400 * kSecond;
  const auto is_old = [yesterday = format_utc(now - kDay)](const Provenance& each) {
    return !each.taken.empty() && each.taken < yesterday;
  };
  // Any entry may be with an unread gateway. A gateway's own archive never reads the others.
  if (std::ranges::count(blind_spots, FindingKind::missing_gateway, &Finding::kind) > 0) {
    if (is_fed_by_a_gateway(sources) || std::ranges::none_of(sources, is_old)) return 0;
    const MeshTime today = std::max(heard_until.value_or(MeshTime{}), MeshTime{now});
    return static_cast<std::size_t>(std::ranges::count_if(blind_spots, [&](const Finding& each) {
      return each.kind == FindingKind::missing_gateway && today - each.when.earliest > kDay;
    }));
  }
  // An archive is not owed what was retired before it was begun.
  const auto has_missed = [&](const Provenance& failed) {
    return is_old(failed) && lack_behind(failed, sources) &&
           std::ranges::find(sources, std::pair(failed.kind, failed.name), [](const Provenance& each) {
             return std::pair(each.kind, each.name);
           })->problem.empty();
  };
  if (const auto missed = std::ranges::count_if(failed_readings(sources), has_missed))
    return static_cast<std::size_t>(missed);
  // The mine's clock stands still in an archive that takes nothing in.
  const MeshTime today =
      std::max(heard_until.value_or(MeshTime{}), MeshTime{std::ranges::all_of(sources, is_old) ? now : 0});
  return static_cast<std::size_t>(std::ranges::count_if(blind_spots, [&](const Finding& each) {
    const MeshTime since = each.when.latest < kAllTime.latest ? each.when.latest : each.when.earliest;
    return each.detail.ends_with(kStillInTheMine) && since > MeshTime{} && today - since > kDay;
  }));
}

}  // namespace meshtime::inquiry
