#include "inquiry/custody/beside_root.h"

#include "common/base/wide.h"
#include "device/record/accusation.h"
#include "inquiry/judge/flags.h"
#include "inquiry/judge/last_stamps.h"
#include "inquiry/judge/lost_flags.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {
namespace {

/// From each accusation of the device to its clearing, with as much on either side as a flag can reach.
std::vector<Interval<MeshTime>> times_accused(Rows& excerpt, DeviceId device) {
  constexpr Nanos kReach = kFlagDelay + kTrailGap;
  std::vector<Interval<MeshTime>> times;
  for (const LogSpan& span : excerpt.logs()) {
    std::size_t open = times.size();
    const auto take = [&](const Entry& entry) {
      for (const Note& note : entry.notes) {
        const auto logged = note.kind == NoteKind::accusation ? decode_accusation(note.body) : std::nullopt;
        if (!logged || logged->accusation.accused != device) continue;
        Interval<MeshTime> when = logged->when.value_or(kAllTime);
        when = in_range(std::optional(when))
                   ? Interval<MeshTime>{when.earliest - kReach, when.latest + kReach}
                   : kAllTime;
        if (!logged->accusation.cleared) times.push_back({when.earliest, kAllTime.latest});
        for (; logged->accusation.cleared && when != kAllTime && open < times.size(); ++open)
          times[open].latest = when.latest;
      }
    };
    if (span.log.stream == Stream::journal) excerpt.walk(span.log, {.on_entry = take});
  }
  return times;
}

/// Version 0.7 sealed the damage and what that cost a journal, but not that an excerpt must heed them.
bool shows_the_loss(const Manifest& manifest, const Finding& finding) {
  const auto has = [&](Seq device, const auto& is_sought) {
    const auto share = manifest.shares.find(static_cast<DeviceId>(device));
    return device <= kWholeArchive.device && share != manifest.shares.end() &&
           std::ranges::any_of(share->second.findings, is_sought);
  };
  const bool is_mended =
      has(kWholeArchive.device, [](const Finding& each) { return each.kind == FindingKind::unread; });
  return has(finding.first, [&](const Finding& each) {
    return shows_a_lost_journal(each) && each.when.earliest <= finding.when.earliest &&
           (is_mended || each.kind == FindingKind::damaged);
  });
}

}  // namespace

bool may_lie_beside(const Manifest& manifest, const Finding& finding) {
  if (is_of_a_lost_journal(finding)) return shows_the_loss(manifest, finding);
  if (!is_of_last_stamps(finding)) return manifest.version == 1;
  const auto share = manifest.shares.find(finding.log.device);
  const auto is_displaced = [&](const Finding& sealed) {
    return sealed.kind == finding.kind && sealed.log == finding.log && sealed.first <= finding.last &&
           finding.first <= sealed.last;
  };
  return manifest.version < 4 &&
         (share == manifest.shares.end() || std::ranges::none_of(share->second.findings, is_displaced));
}

Backing backing_of(const Finding& finding, Rows& excerpt, const Roster& roster) {
  // The one says only that evidence is lacking, and changes no order. The root itself bears out the other.
  if (is_of_last_stamps(finding) || is_of_a_lost_journal(finding)) return Backing::evidence;
  if (!casts_doubt(finding.kind)) return Backing::word;
  if (finding.kind == FindingKind::disputed &&
      roster.entry(finding.log.device).value_or(RosterEntry{}).revoked)
    return Backing::evidence;
  std::map<Seq, Interval<MeshTime>> unexplained;
  std::map<Seq, Counter> readings;
  const auto date = [&](Seq seq, Interval<MeshTime> when) {
    if (seq <= finding.last) unexplained[seq] = when.hull(unexplained.try_emplace(seq, when).first->second);
  };
  std::map<Seq, Counter> admissions;
  const auto on_entry = [&](const Entry& entry) {
    for (const Stamp& stamp : entry.stamps) {
      date(entry.seq, stamp.answer.interval.value_or(kAllTime));
      readings[entry.seq] = stamp.answer.counter;
      if (stamp.answer.reason == Reason::own_clock_fault)
        admissions[entry.seq] = entry.stamps.back().answer.counter;
    }
  };
  const auto on_receipt = [&](const Receipt& each) {
    if (each.interval && readings.contains(each.seq)) date(each.seq, *each.interval);
  };
  excerpt.walk({finding.log, std::min(finding.first, kMaxSeq), kMaxSeq + 1},
               {.on_entry = on_entry, .on_receipt = on_receipt});
  const bool flagged = finding.kind == FindingKind::flagged;
  const std::vector<Interval<MeshTime>> accused = times_accused(excerpt, finding.log.device);
  if (unexplained.empty()) return flagged && !accused.empty() ? Backing::evidence : Backing::word;
  const auto has_cause = [&](const auto& entry) {
    return std::ranges::any_of(accused, [&](const auto& time) { return time.overlaps(entry.second); }) ||
           std::any_of(admissions.lower_bound(entry.first), admissions.end(), [&](const auto& each) {
             return Wide{each.second.ns} - readings.at(entry.first).ns <= kFlagDelay;
           });
  };
  return flagged && std::ranges::all_of(unexplained, has_cause) ? Backing::evidence : Backing::forged;
}

}  // namespace meshtime::inquiry
