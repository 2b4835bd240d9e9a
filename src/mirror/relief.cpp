#include "mirror/relief.h"

#include <fmt/core.h>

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
                    const std::optional<inquiry::Retention>& retention, Register& known, const PublicKey& key,
                    const Ask& ask) {
  if (!retention) return {.at_end = true, .problem = "keeps all its records, as it has no gateway.keep_days"};
  if (!ask.proves || !ask.keeper)
    return {.at_end = true, .problem = "keeps all its records until this mirror is upgraded"};
  if (keeper_ != ask.keeper->identity) {
    *this = {};
    if (const std::string objection = known.admit(roster, *retention, key, *ask.keeper); !objection.empty())
      return {.at_end = true, .problem = std::string(kGivesNothingUp) + objection};
    keeper_ = ask.keeper->identity;
  }
  const std::chrono::days age = retention->age;
  if (segment_ && host_now() > lapses_at_)
    throw std::runtime_error("a segment took over an hour to read back");
  if (next_key_) return next_part();
  if (const auto done = std::exchange(segment_, nullptr)) {
    // The gateway retires it on that word. With room for nothing but its remains, that is done here.
    if (!done->is_retired() && !inquiry::give_word(archive, Word::released, inquiry::Speaker::outlet, *done))
      inquiry::retire_released(archive.path(), age, [&] { return std::set{done->name().text()}; });
    if (!done->is_retired() || ask.holds_retired)
      inquiry::give_word(archive, Word::confirmed, inquiry::Speaker::outlet, *done);
  }
  lapses_at_ = host_now() + kLongestReading;
  // Either host may have too late a date.
  const std::int64_t date_s = std::min(inquiry::date_now(), ask.date_s);
  const archive::SnapshotPtr now = archive.snapshot();
  const auto senior = known.slowest_senior(*now, roster, key, ask);
  for (const auto& each : now->segments) {
    if (!sent_.insert(each->name().text()).second || !inquiry::is_old(*each, age, date_s)) continue;
    if (senior && senior->count < each->name().end && !inquiry::is_old(*each, age + kWaitForSenior, date_s)) {
      problem_ =
          fmt::format("keeps some records for up to {} more days, as the mirror of {} has yet to take them",
                      kWaitForSenior.count(), senior->name);
      if (senior->has_same_key)
        problem_ += fmt::format(
            " into another archive. If this one replaces that, {}run `meshtime segments confirm` on it again",
            ask.keeper->found_ns == 0 ? "upgrade this mirror and " : "");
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
