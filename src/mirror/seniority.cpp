#include "mirror/seniority.h"

#include <fmt/core.h>

#include <sstream>

#include "common/base/text.h"
#include "host/os/files.h"
#include "inquiry/intake/retirement.h"
#include "mirror/messages.h"

namespace meshtime::mirror {
namespace {

/// A key cannot be revoked for one of its archives, so that one is taken to be finished after this long.
constexpr std::int64_t kFinishedAfterS = std::int64_t{90} * 86'400;
constexpr std::size_t kMostOfOneKey = 16;

struct Known {
  MirrorId id;
  std::optional<DeviceId> collector;
  std::uint64_t count = 0;
  std::int64_t heard_s = 0;

  [[nodiscard]] bool is(const Known& other) const {
    return collector == other.collector && ((id.place | kOwnPlace) == (other.id.place | kOwnPlace) ||
                                            (id.place == 0 && (other.id.place & kOwnPlace) == 0));
  }
};

std::filesystem::path file_in(const inquiry::Archive& archive) {
  return archive.store().folder() / "mirrors";
}

std::vector<Known> mirrors_of(const inquiry::Archive& archive, const Roster& roster) {
  std::vector<Known> all;
  std::istringstream file(archive::text_in(file_in(archive)));
  std::string text;
  for (Known next; file >> text >> next.id.place >> next.count >> next.heard_s;) {
    const Bytes bytes = from_hex(text).value_or(Bytes());
    next.id.key = Reader(bytes).array<sizeof(PublicKey)>();
    next.collector = roster.holder(next.id.key);
    all.push_back(next);
  }
  return all;
}

}  // namespace

void note_mirror(const inquiry::Archive& archive, const Roster& roster, const MirrorId& mirror,
                 std::uint64_t count) try {
  const Descriptor alone = archive::lock_within(file_in(archive) += ".lock", std::chrono::seconds(1));
  if (!alone) return;
  std::vector<Known> all = mirrors_of(archive, roster);
  const Known now{mirror, roster.holder(mirror.key), count, inquiry::date_now()};
  if (const auto own = std::ranges::find_if(all, [&](const Known& each) { return each.is(now); });
      own != all.end()) {
    *own = now;
  } else {
    // Room is made by whichever of that key's has been silent longest.
    if (std::cmp_greater_equal(std::ranges::count(all, now.collector, &Known::collector), kMostOfOneKey)) {
      all.erase(std::ranges::min_element(all, {}, [&](const Known& each) {
        return std::pair(each.collector != now.collector, each.heard_s);
      }));
    }
    all.push_back(now);
  }
  std::string text;
  for (const Known& each : all)
    text += fmt::format("{} {} {} {}\n", to_hex(each.id.key), each.id.place, each.count, each.heard_s);
  publish_file(file_in(archive), bytes_of(text), Publish::replace);
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): it is noted again later.
}

std::optional<Senior> slowest_senior(const inquiry::Archive& archive, const Roster& roster,
                                     const MirrorId& mirror, std::int64_t its_date_s, bool is_confirmed) {
  std::optional<Senior> slowest;
  const Known own{mirror, roster.holder(mirror.key)};
  for (const Known& each : mirrors_of(archive, roster)) {
    if (each.is(own)) break;
    const auto entry = each.collector ? roster.entry(*each.collector) : std::nullopt;
    if (!entry || !entry->collector || entry->revoked || (slowest && slowest->count <= each.count)) continue;
    const bool has_same_key = each.collector == own.collector;
    if (has_same_key &&
        (is_confirmed || std::min(inquiry::date_now(), its_date_s) > each.heard_s + kFinishedAfterS))
      continue;
    slowest = {entry->name.empty() ? to_hex(each.id.key) : std::string(entry->name), each.count};
    if (has_same_key) slowest->name += " into another archive";
  }
  return slowest;
}

}  // namespace meshtime::mirror
