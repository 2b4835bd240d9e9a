#include "mirror/cargo.h"

#include "common/base/text.h"

namespace meshtime::mirror {
namespace {

/// So that an alarm never waits long behind another gateway's backlog.
constexpr std::size_t kMostArrivals = 1024;

bool is_signed_kind(const Bytes& key) { return parse_place(key) || Table{key.at(0)} == Table::checkpoints; }

void add_packs(archive::Items items, Haul& haul) {
  archive::settle(items);
  for (std::span<const archive::Item> rest = items; !rest.empty();) {
    const auto pack = rest.first(archive::pack_length(rest));
    haul.packs.emplace_back(pack.begin(), pack.end());
    rest = rest.subspan(pack.size());
  }
}

}  // namespace

Haul load(const inquiry::Archive& archive, archive::Cursor after) {
  const archive::SnapshotPtr now = archive.snapshot();
  Haul haul{.cursor = now->knows(after) ? after : archive::Cursor{}};
  std::vector<archive::Arrival> arrivals = now->arrivals_after(haul.cursor);
  arrivals.resize(std::min(arrivals.size(), kMostArrivals));
  std::map<DeviceId, std::set<std::string>> keys;
  for (const archive::Arrival& arrival : arrivals) {
    haul.skips = std::exchange(haul.cursor, arrival.cursor).count + 1 != arrival.cursor.count || haul.skips;
    std::set<std::string>& own = keys[arrival.log().device];
    if (arrival.place()) own.emplace(as_text(arrival.key));
  }
  if (const archive::Cursor end = now->cursor(); arrivals.empty() && haul.cursor.count < end.count) {
    haul.skips = true;
    haul.cursor = end;
  }
  for (const auto& [device, prefixes] : keys) {
    archive::Volume volume = archive.volume(device);
    archive::Items items;
    for (const std::string& prefix : prefixes)
      std::ranges::move(volume.items(keys_under({prefix.begin(), prefix.end()}, SIZE_MAX)),
                        std::back_inserter(items));
    std::erase_if(items, [](const archive::Item& item) { return !is_signed_kind(item.key); });
    add_packs(std::move(items), haul);
    if (haul.problem.empty()) haul.problem = volume.breakage();
  }
  haul.at_end = haul.cursor.count >= now->cursor().count;
  return haul;
}

void unload(std::vector<archive::Items> packs, const std::string& source, inquiry::Intake& intake) {
  if (packs.empty()) return;
  std::map<DeviceId, std::vector<archive::Items>> shares;
  for (archive::Items& pack : packs) {
    const Bytes key = pack.front().key;
    if (is_signed_kind(key)) shares[archive::log_in(key).device].push_back(std::move(pack));
  }
  for (auto& [device, share] : shares) {
    archive::Volume volume(std::move(share), device);
    intake.merge(volume, device, source);
  }
  intake.commit();
}

}  // namespace meshtime::mirror
