#include "inquiry/judge/vigils.h"

#include <algorithm>

#include "common/base/wide.h"
#include "inquiry/volume.h"

namespace meshtime::inquiry {
namespace {

/// Adds one journal's vigils to a list.
class JournalVigils {
 public:
  JournalVigils(const std::set<DeviceId>& watched, std::vector<Vigil>& found)
      : watched_(watched), found_(found) {}

  /// Takes the journal's entries in order.
  void take(const Entry& entry);
  void finish() { keep_only({}); }
  auto kept() { return std::tie(found_, open_, last_, next_); }

 private:
  void keep_only(const std::vector<TrailLink>& links);

  const std::set<DeviceId>& watched_;
  std::vector<Vigil>& found_;
  std::vector<Vigil> open_;
  Answer last_;  ///< Of the last trail.
  Seq next_ = 0;
};

void JournalVigils::take(const Entry& entry) {
  if (std::exchange(next_, entry.seq + 1) != entry.seq) finish();
  for (const Trail& trail : trails_in(entry)) {
    // A watcher that skips a trail may have been paused.
    if (Wide{trail.answer.counter.ns} - last_.counter.ns > 2 * kTrailGap) finish();
    keep_only(trail.links);
    for (const TrailLink& link : trail.links) {
      if (watched_.contains(link.neighbour.device) &&
          std::ranges::count(open_, link.neighbour, &Vigil::watched) == 0)
        open_.push_back({entry.log.device, link.neighbour});
    }
    // A watcher may gain a scale after the link has formed.
    const When now = when_of(trail.answer);
    for (Vigil& vigil : open_) vigil.first.insert(now.begin(), now.end());
    last_ = trail.answer;
  }
}

void JournalVigils::keep_only(const std::vector<TrailLink>& links) {
  const auto ended = std::partition(open_.begin(), open_.end(), [&](const Vigil& vigil) {
    return std::ranges::count(links, vigil.watched, &TrailLink::neighbour) > 0;
  });
  for (auto vigil = ended; vigil != open_.end(); ++vigil)
    found_.emplace_back(std::move(*vigil)).last = when_of(last_);
  open_.erase(ended, open_.end());
}

}  // namespace

bool Vigil::spans(const When& moment, Nanos after) const {
  return std::ranges::any_of(moment, [&](const When::value_type& each) {
    const auto& [scale, bounds] = each;
    return first.contains(scale) && last.contains(scale) && first.at(scale).latest <= bounds.earliest &&
           bounds.latest + after <= last.at(scale).earliest;
  });
}

When Vigil::last_between(const When& from, const When& to, Nanos after) const {
  When moment;
  for (const auto& [scale, bounds] : last) {
    const Nanos at = bounds.earliest - after;
    if (from.contains(scale) && to.contains(scale) && from.at(scale).latest <= at &&
        at <= to.at(scale).earliest)
      moment[scale] = {at, at};
  }
  return moment;
}

std::vector<Vigil> vigils_by(DeviceId watcher, const std::set<DeviceId>& watched, const Archive& archive,
                             const CoverBook& covers, const Catalogue* catalogue) {
  std::vector<Vigil> found;
  if (watched.empty()) return found;
  Volume volume = archive.volume(watcher);
  for (const LogSpan& span : volume.logs(watcher)) {
    if (span.log.stream != Stream::journal) continue;
    std::vector<Vigil> its;
    JournalVigils journal(watched, its);
    const auto restore = [&](ByteView state) {
      std::set<DeviceId> then;
      from_kept(state, then);
      if (then == watched) from_kept(state, then, journal);
      return then == watched;
    };
    const auto read = [&](const LogSpan& part) {
      volume.walk(part, {.on_entry = [&](const Entry& entry) {
                    if (covers.stands(entry)) journal.take(entry);
                  }});
    };
    resume(catalogue, Pass::vigils, volume, span.log,
           {restore, read, [&] { return to_kept(watched, journal); }});
    journal.finish();
    std::ranges::move(its, std::back_inserter(found));
  }
  return found;
}

std::vector<Vigil> vigils_among(const archive::Places& places, Rows& volume,
                                const std::set<DeviceId>& watched, const CoverBook& covers) {
  std::vector<Vigil> found;
  for (const auto& [log, its] : places) {
    JournalVigils journal(watched, found);
    volume.walk(log, its, {.on_entry = [&](const Entry& entry) {
                  if (covers.stands(entry)) journal.take(entry);
                }});
    journal.finish();
  }
  return found;
}

}  // namespace meshtime::inquiry
