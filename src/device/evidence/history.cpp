#include "device/evidence/history.h"

namespace meshtime {
namespace {

constexpr std::size_t kEncodedKept = 12;

}  // namespace

History::Kept History::keep(const std::shared_ptr<const Bearing>& bearing) {
  if (!bearing) return nullptr;
  const auto known = std::ranges::find(unpacked_, bearing, &KeptBearing::whole);
  if (known != unpacked_.end()) return *known;
  if (!rules_ || *rules_ != bearing->rules) rules_ = std::make_shared<const MineRules>(bearing->rules);
  return unpacked_.emplace_back(std::make_shared<KeptBearing>(bearing, rules_));
}

std::shared_ptr<const Bearing> History::recall(const Kept& kept) const {
  if (!kept) return nullptr;
  if (!kept->whole()) unpacked_.emplace_back(kept)->unpack();
  return kept->whole();
}

void History::pack_unused() const {
  std::erase_if(unpacked_, [](const Kept& kept) { return kept.use_count() == 1 || kept->pack(); });
}

void History::add(const Grounds& grounds, Counter now) {
  while (!entries_.empty() && entries_.back().since >= now) entries_.pop_back();
  if (!entries_.empty()) {
    for (const Kept& kept : {entries_.back().group, entries_.back().other, entries_.back().truth}) {
      if (kept) kept->serves_until(now);
    }
  }
  entries_.push_back({now, grounds.group.datum, grounds.other.datum, keep(grounds.group.bearing),
                      keep(grounds.other.bearing), keep(grounds.truth), grounds.mark, grounds.seam});
  while (entries_.size() > 1 && now - entries_[1].since > kHistory) entries_.pop_front();
  latest_ = grounds;
  pack_unused();
}

void History::clear() {
  entries_.clear();
  latest_ = {};
}

const Grounds& History::at(Counter reading) const {
  if (entries_.empty() || entries_.back().since <= reading) return latest_;
  const auto after = std::ranges::upper_bound(entries_, reading, {}, &Entry::since);
  if (after == entries_.begin()) return recalled_ = {};
  const Entry& entry = *std::prev(after);
  recalled_ = {{entry.group_datum, recall(entry.group)},
               {entry.other_datum, recall(entry.other)},
               entry.mark,
               recall(entry.truth),
               entry.seam};
  pack_unused();
  return recalled_;
}

template <class Source>
SharedBytes History::encoded(Role role, const std::shared_ptr<const Source>& source) const {
  auto found = std::find_if(encoded_.begin(), encoded_.end(),
                            [&](const Encoded& each) { return each.source == source && each.role == role; });
  if (found != encoded_.end()) {
    std::rotate(found, found + 1, encoded_.end());
  } else {
    if (encoded_.size() == kEncodedKept) encoded_.erase(encoded_.begin());
    encoded_.push_back({source, role, std::make_shared<const Bytes>(encode_part(role, *source))});
  }
  return encoded_.back().bytes;
}

Evidence History::evidence(const Grounds& grounds, Counter reading, bool has_time,
                           const Ratings& ratings) const {
  Evidence parts;
  const auto add_bearing = [&](Role role, const std::shared_ptr<const Bearing>& bearing) {
    if (reading.ns <= bearing->ageing.whole_until) return parts.push_back(encoded(role, bearing));
    Bearing aged = *bearing;
    aged.ageing.apply(aged.at, aged.bounds, aged.baselines, aged.freedom, reading.ns);
    parts.push_back(std::make_shared<const Bytes>(encode_part(role, aged)));
  };
  if (grounds.truth) add_bearing(Role::truth, grounds.truth);
  const auto add_footing = [&](Role role, const Footing& footing) {
    parts.push_back(encoded(role, footing.datum));
    add_bearing(role, footing.bearing);
  };
  if (grounds.group && grounds.group.time(reading)) add_footing(Role::group, grounds.group);
  const auto mine = has_time ? mine_wide(grounds, reading, ratings) : std::nullopt;
  if (mine && mine->uses_other) add_footing(Role::other, grounds.other);
  if (mine && mine->uses_mark && grounds.mark)
    parts.push_back(std::make_shared<const Bytes>(encode_part(*grounds.mark)));
  if (grounds.seam == Seam{}) return parts;
  if (encoded_seam_.first != grounds.seam)
    encoded_seam_ = {grounds.seam, std::make_shared<const Bytes>(encode_part(grounds.seam))};
  parts.push_back(encoded_seam_.second);
  return parts;
}

}  // namespace meshtime
