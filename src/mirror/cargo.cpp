#include "mirror/cargo.h"

#include "archive/order.h"
#include "common/base/text.h"
#include "inquiry/intake/intake.h"
#include "inquiry/intake/remains.h"

namespace meshtime::mirror {
namespace {

/// So that an alarm never waits long behind another gateway's backlog.
constexpr std::size_t kMostArrivals = 1024;
/// An arrival names all the receipts of a place. This many of each are always sent.
constexpr std::size_t kUsual = 32;
/// Once a haul has this many, the tries of further segments wait for the next.
constexpr std::size_t kEnoughTryBytes = 1 << 20;

void add_packs(archive::Items items, Haul& haul) {
  archive::settle(items);
  for (std::span<const archive::Item> rest = items; !rest.empty();) {
    const auto pack = rest.first(archive::pack_length(rest));
    haul.packs.emplace_back(pack.begin(), pack.end());
    rest = rest.subspan(pack.size());
  }
}

/// Why the order of arrival between these counts leaves out something that is here, or may come back.
std::string flaw_in(const inquiry::Archive& archive, RangeSet::Range counts, bool skips) {
  const archive::SnapshotPtr now = archive.snapshot();
  if (archive.has_old_volumes()) return "it has yet to migrate the archive of an earlier release";
  for (const auto& segment : now->segments) {
    if (segment->name().end <= counts.first || segment->name().first >= counts.end) continue;
    if (skips && segment->cover().mendings > 0) segment->check();
    if (const auto health = segment->health();
        health.damaged || health.unordered || (health.bad_list && segment->is_retired()))
      return "its segment " + segment->name().text() + " is damaged or gone";
  }
  if (const std::vector<std::string> losses = now->losses(); !losses.empty()) return losses[0];
  return now->is_mixed() ? "it has the files of two archives" : "";
}

/// Adds those of the retired segments between its cursor and `end`. If that fills the haul, it ends there.
bool fill_with_tries(const archive::Snapshot& files, std::uint64_t end, Haul& haul) {
  for (const auto& segment : files.segments) {
    const archive::SegmentName& name = segment->name();
    if (!segment->is_retired() || name.end <= haul.cursor.count || name.end > end) continue;
    std::ranges::copy(inquiry::retired_tries(*segment), std::back_inserter(haul.tries));
    if (haul.tries.size() < kEnoughTryBytes) continue;
    haul.cursor = {name.end, segment->salt_at(name.end).value_or(0)};
    return haul.skips = true;
  }
  return false;
}

}  // namespace

Haul load(const inquiry::Archive& archive, archive::Cursor after, bool with_tries) {
  const archive::SnapshotPtr now = archive.snapshot();
  Haul haul{.cursor = now->knows(after) ? after : archive::Cursor{}};
  const std::uint64_t first = haul.cursor.count;
  std::vector<archive::Arrival> arrivals = now->arrivals_after(haul.cursor);
  const bool is_full =
      with_tries &&
      fill_with_tries(*now, arrivals.empty() ? now->cursor().count : arrivals[0].cursor.count - 1, haul);
  arrivals.resize(is_full ? 0 : std::min(arrivals.size(), kMostArrivals));
  std::map<DeviceId, std::set<std::string>> keys;
  archive::Places stamps;
  for (const archive::Arrival& arrival : arrivals) {
    // So that an archive which is filled again gives each event under the same try.
    if (archive::would_overtake(arrival, stamps)) break;
    archive::add_stamps(arrival, stamps);
    haul.skips = std::exchange(haul.cursor, arrival.cursor).count + 1 != arrival.cursor.count || haul.skips;
    std::set<std::string>& own = keys[arrival.log().device];
    if (arrival.place()) own.emplace(as_text(arrival.key));
  }
  if (const archive::Cursor end = now->cursor();
      !is_full && arrivals.empty() && haul.cursor.count < end.count) {
    haul.skips = true;
    haul.cursor = end;
  }
  std::size_t spare = kMostItems - kUsual * kMostArrivals;
  for (const auto& [device, prefixes] : keys) {
    archive::Volume volume = archive.volume(device);
    archive::Items items;
    for (const std::string& prefix : prefixes) {
      archive::Items more = volume.items(keys_under({prefix.begin(), prefix.end()}, spare + kUsual));
      spare -= std::max(more.size(), kUsual) - kUsual;
      if (spare == 0) haul.problem = "it has too many receipts for one entry to send";
      std::ranges::move(more, std::back_inserter(items));
    }
    std::erase_if(items, [](const archive::Item& item) { return !inquiry::is_signed_kind(item.key); });
    add_packs(std::move(items), haul);
  }
  if (haul.problem.empty()) haul.problem = flaw_in(archive, {first, haul.cursor.count}, haul.skips);
  haul.at_end = haul.cursor.count >= now->cursor().count;
  return haul;
}

}  // namespace meshtime::mirror
