#include "mirror/seniority.h"

#include <fmt/core.h>

#include <fstream>

#include "common/base/text.h"
#include "host/os/files.h"

namespace meshtime::mirror {
namespace {

struct Known {
  PublicKey key{};
  std::optional<DeviceId> collector;
  std::uint64_t count = 0;
};

std::filesystem::path file_in(const inquiry::Archive& archive) {
  return archive.store().folder() / "mirrors";
}

std::vector<Known> mirrors_of(const inquiry::Archive& archive, const Roster& roster) {
  std::vector<Known> all;
  std::ifstream file(file_in(archive));
  std::string text;
  for (std::uint64_t count = 0; file >> text >> count;) {
    const Bytes bytes = from_hex(text).value_or(Bytes());
    const PublicKey key = Reader(bytes).array<sizeof(PublicKey)>();
    all.push_back({key, roster.holder(key), count});
  }
  return all;
}

}  // namespace

void note_mirror(const inquiry::Archive& archive, const Roster& roster, const PublicKey& key,
                 std::uint64_t count) try {
  const Descriptor alone = archive::lock_within(file_in(archive) += ".lock", std::chrono::seconds(1));
  if (!alone) return;
  std::vector<Known> all = mirrors_of(archive, roster);
  const auto own = std::ranges::find(all, roster.holder(key), &Known::collector);
  (own == all.end() ? all.emplace_back() : *own) = {.key = key, .count = count};
  std::string text;
  for (const Known& each : all) text += fmt::format("{} {}\n", to_hex(each.key), each.count);
  publish_file(file_in(archive), bytes_of(text), Publish::replace);
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): it is noted again later.
}

std::optional<Senior> slowest_senior(const inquiry::Archive& archive, const Roster& roster,
                                     const PublicKey& key) {
  std::optional<Senior> slowest;
  const auto own = roster.holder(key);
  for (const Known& each : mirrors_of(archive, roster)) {
    if (each.collector == own) break;
    const auto entry = each.collector ? roster.entry(*each.collector) : std::nullopt;
    if (entry && entry->collector && !entry->revoked && (!slowest || each.count < slowest->count))
      slowest = {entry->name.empty() ? to_hex(each.key) : std::string(entry->name), each.count};
  }
  return slowest;
}

}  // namespace meshtime::mirror
