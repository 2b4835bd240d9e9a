#include "mirror/relief.h"

#include "inquiry/intake/retirement.h"

namespace meshtime::mirror {
namespace {

/// Alarms wait behind each answer.
constexpr std::size_t kMostPacks = 32;

}  // namespace

Haul Relief::answer(const inquiry::Archive& archive, const Ask& ask) {
  const auto age = inquiry::retention_of(archive);
  if (!age) return {.at_end = true, .problem = "keeps all its records, as it has no gateway.keep_days"};
  if (std::exchange(has_listed_, false) && ask.holds_retired) {
    inquiry::confirm_retired(archive);
    return {.at_end = true};
  }
  for (const auto& old : segment_ ? archive::Segments() : inquiry::old_segments(*archive.snapshot(), *age)) {
    if (!segment_ && !released_.contains(old->name().text())) segment_ = old;
  }
  if (!segment_) {
    released_.clear();
    has_listed_ = true;
    return {.at_end = true, .retired = inquiry::retired_places(*archive.snapshot())};
  }
  Haul haul;
  while (const auto pack = haul.packs.size() < kMostPacks ? segment_->pack({next_key_, {0xFF}}) : nullptr) {
    next_key_ = key_after(pack->back().key);
    haul.packs.push_back(*pack);
  }
  if (!haul.packs.empty()) return haul;
  next_key_.clear();
  const auto done = std::exchange(segment_, nullptr);
  if (done->health().damaged)
    return {.at_end = true, .problem = "has a damaged segment, and must mend that first"};
  released_.insert(done->name().text());
  inquiry::release(archive, released_);
  return haul;
}

}  // namespace meshtime::mirror
