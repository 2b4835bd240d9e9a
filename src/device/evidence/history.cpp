#include "device/evidence/history.h"

namespace meshtime {
namespace {

constexpr std::size_t kEncodedKept = 12;

}  // namespace

void History::add(const Grounds& grounds, Counter now) {
  while (!entries_.empty() && entries_.back().first >= now) entries_.pop_back();
  entries_.emplace_back(now, grounds);
  while (entries_.size() > 1 && now - entries_[1].first > kHistory) entries_.pop_front();
}

const Grounds& History::at(Counter reading) const {
  if (!entries_.empty() && entries_.back().first <= reading) return entries_.back().second;
  const auto after = std::partition_point(entries_.begin(), entries_.end(),
                                          [&](const auto& entry) { return entry.first <= reading; });
  return after == entries_.begin() ? none_ : std::prev(after)->second;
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
  return parts;
}

}  // namespace meshtime
