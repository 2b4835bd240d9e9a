#include "mirror/relief.h"

#include <fmt/core.h>

#include "common/base/text.h"
#include "device/roster/signed_roster.h"
#include "inquiry/intake/retention.h"
#include "inquiry/intake/retirement.h"

namespace meshtime::mirror {
namespace {

using inquiry::Word;

/// Alarms wait behind each answer.
constexpr std::size_t kMostPacks = 32;
/// After so long, what the mirror has read back of a segment no longer counts.
constexpr Nanos kLongestReading = 3600 * kSecond;
constexpr std::chrono::hours kConfirmAhead(25);
constexpr std::chrono::days kWaitForSenior(30);

/// Why nothing may be given up to that mirror. Empty if it may.
std::string admit(const inquiry::Archive& archive, const Roster& roster, const inquiry::Retention& retention,
                  const PublicKey& key, const archive::Keeper& keeper) {
  const DeviceId collector = roster.holder(key).value();
  const std::filesystem::path& folder = archive.store().folder();
  const archive::Keepers keepers(folder / archive::kKeepersFile, std::to_string(collector));
  if (!retention.relievers.empty()) {
    return std::ranges::count(retention.relievers, roster.entry(collector).value().name) > 0
               ? keepers.admit(keeper, folder)
               : "gateway.relieved_by does not name its key";
  }
  for (const std::string& scope : keepers.scopes()) {
    const auto first = parse_number<DeviceId>(scope);
    if (first == collector) break;
    if (const auto entry = first ? roster.entry(*first) : std::nullopt;
        entry && entry->collector && !entry->revoked)
      return fmt::format("the key of {} relieves it. Name those that may in gateway.relieved_by",
                         describe_device(roster, *first));
  }
  return keepers.admit(keeper, folder);
}

}  // namespace

Haul Relief::next_part() {
  Haul haul;
  while (next_key_ && haul.packs.size() < kMostPacks) {
    const auto pack = segment_->pack({*next_key_, {0xFF}});
    next_key_ = pack ? std::optional(key_after(haul.packs.emplace_back(*pack).back().key)) : std::nullopt;
  }
  if (segment_->health().damaged)
    throw std::runtime_error("it has a damaged segment, and must mend that first");
  return haul;
}

std::optional<Haul> Relief::next_places(const inquiry::Archive& archive) {
  const std::set<std::string> fresh = inquiry::standing_word(archive.path(), Word::confirmed, kConfirmAhead);
  for (const archive::SnapshotPtr now = archive.snapshot(); const auto& each : now->segments) {
    const std::string name = each->name().text();
    if (!each->is_retired() || fresh.contains(name) || !listed_.insert(name).second) continue;
    Haul haul;
    (segment_ = each)->add_entries_to(haul.retired);
    return haul;
  }
  return std::nullopt;
}

Haul Relief::answer(const inquiry::Archive& archive, const Roster& roster,
                    const std::optional<inquiry::Retention>& retention, const PublicKey& key,
                    const Ask& ask) {
  if (!retention) return {.at_end = true, .problem = "keeps all its records, as it has no gateway.keep_days"};
  if (!ask.proves || !ask.keeper)
    return {.at_end = true, .problem = "keeps all its records until this mirror is upgraded"};
  if (keeper_ != ask.keeper->identity) {
    *this = {};
    if (const std::string objection = admit(archive, roster, *retention, key, *ask.keeper);
        !objection.empty())
      return {.at_end = true, .problem = std::string(kGivesNothingUp) + objection};
    keeper_ = ask.keeper->identity;
    senior_ = slowest_senior(archive, roster, {key, ask.place}, ask.date_s,
                             ask.keeper->trust == archive::Trust::confirmed);
  }
  const std::chrono::days age = retention->age;
  if (segment_ && host_now() > lapses_at_)
    throw std::runtime_error("a segment took over an hour to read back");
  if (next_key_) return next_part();
  if (const auto done = std::exchange(segment_, nullptr)) {
    if (!done->is_retired()) inquiry::give_word(archive, Word::released, inquiry::Speaker::outlet, *done);
    if (!done->is_retired() || ask.holds_retired)
      inquiry::give_word(archive, Word::confirmed, inquiry::Speaker::outlet, *done);
  }
  lapses_at_ = host_now() + kLongestReading;
  // Either host may have too late a date.
  const std::int64_t date_s = std::min(inquiry::date_now(), ask.date_s);
  for (const archive::SnapshotPtr now = archive.snapshot(); const auto& each : now->segments) {
    if (!sent_.insert(each->name().text()).second || !inquiry::is_old(*each, age, date_s)) continue;
    if (senior_ && senior_->count < each->name().end &&
        !inquiry::is_old(*each, age + kWaitForSenior, date_s)) {
      problem_ =
          fmt::format("keeps some records for up to {} more days, as the mirror of {} has yet to take them",
                      kWaitForSenior.count(), senior_->name);
      continue;
    }
    segment_ = each;
    next_key_.emplace();
    return next_part();
  }
  if (auto haul = next_places(archive)) return std::move(*haul);
  return {.at_end = true, .problem = std::exchange(*this, {}).problem_};
}

}  // namespace meshtime::mirror
