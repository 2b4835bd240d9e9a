#include "inquiry/trace/survey.h"

#include "host/os/workers.h"
#include "inquiry/trace/trail_book.h"

namespace meshtime::inquiry {
namespace {

constexpr std::size_t kLastTrails = 600 * kSecond / kTrailGap;

/// Absent if it has no trail with a time.
std::optional<std::set<DeviceId>> last_heard_by(const Archive& archive, DeviceId device) {
  const Roster& roster = *archive.roster();
  const Verifier verifier(archive.roster());
  std::map<std::pair<std::uint32_t, std::int64_t>, SignedTrail> last;
  const auto take = [&](const Entry& entry) {
    if (!is_signed(verifier, entry)) return;
    for (SignedTrail& trail : linked_trails(entry, roster)) {
      const std::pair order{entry.terms.roster_version, trail.round};
      if (trail.round != 0) last[order] = std::move(trail);
      if (last.size() > kLastTrails) last.erase(last.begin());
    }
  };
  Volume volume = archive.volume(device);
  for (const LogSpan& span : volume.logs(device)) {
    if (span.log.stream == Stream::journal)
      volume.walk({span.log, span.end - std::min<Seq>(span.end, kLastTrails), span.end}, {.on_entry = take});
  }
  if (last.empty()) return std::nullopt;
  std::set<DeviceId> heard;
  for (const auto& [order, trail] : last) {
    // A device that is moved is usually restarted.
    if (trail.member != last.rbegin()->second.member) continue;
    for (const TrailLink& link : trail.links) {
      if (is_fixed_and_in_service(roster, link.neighbour.device)) heard.insert(link.neighbour.device);
    }
  }
  return heard;
}

/// Whether links among these devices alone join them all.
bool are_joined(std::set<DeviceId> around, const LinkLists& mutual) {
  if (around.empty()) return true;
  std::vector<DeviceId> reached{*around.begin()};
  around.erase(reached[0]);
  for (std::size_t next = 0; next < reached.size(); ++next) {
    for (const DeviceId other : mutual.at(reached[next])) {
      if (around.erase(other) > 0) reached.push_back(other);
    }
  }
  return around.empty();
}

}  // namespace

bool is_fixed_and_in_service(const Roster& roster, DeviceId device) {
  const auto entry = roster.entry(device);
  return entry && !entry->vehicle && !entry->revoked;
}

LinkLists reported_links(const Archive& archive, std::size_t threads) {
  std::vector<DeviceId> devices = archive.devices();
  std::erase_if(devices, [&](DeviceId each) { return !is_fixed_and_in_service(*archive.roster(), each); });
  std::vector<std::optional<std::set<DeviceId>>> heard(devices.size());
  run_jobs(threads, devices.size(),
           [&](std::size_t job) { heard[job] = last_heard_by(archive, devices[job]); });
  LinkLists lists;
  for (std::size_t each = 0; each < devices.size(); ++each) {
    if (auto& list = heard[each]) lists[devices[each]] = std::move(*list);
  }
  return lists;
}

AgreedLinks agree_links(const LinkLists& reported) {
  LinkLists hearers;
  for (const auto& [device, heard] : reported) {
    for (const DeviceId other : heard) hearers[other].insert(device);
  }
  LinkLists mutual;
  for (const auto& [device, heard] : reported)
    std::ranges::set_intersection(heard, hearers[device],
                                  std::inserter(mutual[device], mutual[device].end()));
  std::set<DeviceId> in_one_place;
  for (const auto& [device, heard] : reported) {
    // A liar that hides its real links is still heard by a whole neighbourhood. A lone hearer may be lying.
    std::set<DeviceId> around = mutual[device];
    for (const DeviceId hearer : hearers[device]) {
      const auto hears_too = [&, all = &hearers[device]](DeviceId each) { return all->contains(each); };
      if (std::ranges::any_of(mutual[hearer], hears_too)) around.insert(hearer);
    }
    if (are_joined(std::move(around), mutual)) in_one_place.insert(device);
  }
  AgreedLinks agreed{mutual};
  for (const auto& [device, linked] : mutual) {
    for (const DeviceId other : linked) {
      if (in_one_place.contains(device) || in_one_place.contains(other)) continue;
      agreed.lists[device].erase(other);
      if (device < other) agreed.unconfirmed.emplace_back(device, other);
    }
  }
  return agreed;
}

}  // namespace meshtime::inquiry
