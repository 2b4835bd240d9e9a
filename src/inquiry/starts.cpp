#include "inquiry/starts.h"

#include <fmt/core.h>

#include "common/base/wide.h"
#include "inquiry/order.h"
#include "inquiry/selection.h"

namespace meshtime::inquiry {
namespace {

/// A running device writes its journal more often than this.
constexpr Nanos kLongestSilence = 180 * kSecond;

}  // namespace

Starts::Starts(const Archive& archive, DeviceId device, std::vector<LogSpan> own_disk,
               const CounterBook& counters, bool astray)
    : archive_(archive),
      device_(device),
      counters_(counters),
      own_disk_(std::move(own_disk)),
      astray_(astray) {
  for (const LogSpan& span : own_disk_) {
    std::optional<Seq>& entries = starts_[span.log.boot].on_own_disk;
    entries = std::max(entries.value_or(0), span.log.stream == Stream::stamps ? span.end : 0);
    Seq& journal = starts_[span.log.boot].journal_on_own_disk;
    if (span.log.stream == Stream::journal) journal = std::max(journal, span.end);
  }
}

bool Starts::was_on_own_disk(const LogSpan& span) const {
  return std::any_of(own_disk_.begin(), own_disk_.end(), [&](const LogSpan& own) {
    return own.log == span.log && own.first < span.end && span.first < own.end;
  });
}

/// Its journal, its stamps or its neighbours show that it ran on after the last that its disk had of it. A
/// new or an old disk gets back the copies of a log of stamps, but never a journal.
bool Starts::Start::outlived_its_disk() const {
  std::optional<Counter> written = last_trail;
  if (!written)
    written = heard ? std::min(heard->earliest, first_stamp.value_or(heard->earliest)) : first_stamp;
  const auto ran_until = std::max(last_stamp, heard ? std::optional(heard->latest) : std::nullopt);
  return (journal > journal_on_own_disk && (on_own_disk || !last_private_trail)) ||
         (written && ran_until && Wide{ran_until->ns} - written->ns > kLongestSilence);
}

/// A device may give a false time for a moment after a fault, and be restarted before it can mend.
bool Starts::is_settled(BootId boot, Counter reading) const {
  const Stretches& counter = counters_.of(boot);
  const auto stretch = counter.around(reading);
  return stretch && (*stretch == counter.unbroken.front() || stretch->width() >= kFlagDelay);
}

bool Starts::Start::covered() const {
  if (on_own_disk || entries == 0) return on_own_disk.value_or(0) >= entries && !outlived_its_disk();
  if (!last_private_trail) return followed;
  return Wide{last_stamp.value_or(*last_private_trail).ns} - last_private_trail->ns <= 3 * Wide{kTrailGap};
}

void Starts::take(const Entry& entry) {
  Start& start = starts_[entry.log.boot];
  const auto mark = [&](const Answer& answer) {
    if (answer.interval && in_range(answer.interval) &&
        (!last_seen_ || answer.interval->earliest > last_seen_->interval.value_or(kAllTime).earliest)) {
      last_seen_ = answer;
      trails_since_ = 0;
    }
    if (!answer.interval || !in_range(answer.interval) || !is_settled(entry.log.boot, answer.counter)) return;
    start.era = answer.era;
    if (!start.running_by || answer.interval->latest < start.running_by->time)
      start.running_by = {answer.interval->latest, entry.log, entry.seq};
    if (!start.running_until || answer.interval->earliest > start.running_until->time)
      start.running_until = {answer.interval->earliest, entry.log, entry.seq};
  };
  for (const Stamp& stamp : entry.stamps) {
    mark(stamp.answer);
    start.first_stamp = start.first_stamp.value_or(stamp.answer.counter);
    start.last_stamp = std::max(start.last_stamp, std::optional(stamp.answer.counter));
  }
  if (entry.log.stream == Stream::journal) start.journal = entry.seq + 1;
  if (const auto dated = dated_span(entry, astray_); dated && !entry.stamps.empty())
    start.last_stamped = dated->earliest;
  for (const Trail& trail : trails_in(entry)) {
    if (last_seen_ && last_seen_->boot == entry.log.boot && trail.answer.counter > last_seen_->counter)
      ++trails_since_;
    mark(trail.answer);
    start.last_trail = std::max(start.last_trail, std::optional(trail.answer.counter));
    if (entry.version() == 1) start.last_private_trail = trail.answer.counter;
  }
  for (const Head& head : entry.follows) starts_[head.boot].followed = true;
}

void Starts::hear(const HeardReadings& readings) {
  for (auto each = readings.lower_bound({device_}); each != readings.end() && each->first.device == device_;
       ++each)
    starts_[each->first.boot].heard = each->second;
}

void Starts::attest(BootId boot, Seq size) { starts_[boot].entries = std::max(starts_[boot].entries, size); }

void Starts::report_overlaps(Rows& volume, const Report& report) const {
  const Verifier verifier(archive_.roster());
  const auto genuine = [&](const Mark& mark) {
    const auto entry = volume.entry(mark.log, mark.seq);
    return entry && is_signed(verifier, *entry);
  };
  // Whether the first was surely running before the second had stopped.
  const auto began_before_end = [](const Start& first, const Start& second) {
    return first.running_by && second.running_until && first.running_by->time < second.running_until->time;
  };
  const auto sound = [&](const Start& start) {
    return start.running_by && start.running_until && genuine(*start.running_by) &&
           genuine(*start.running_until);
  };
  for (const auto& [boot, start] : starts_) {
    for (const auto& [other_boot, other] : starts_) {
      if (boot == other_boot || start.era != other.era || !began_before_end(start, other) ||
          !began_before_end(other, start) || !sound(start) || !sound(other))
        continue;
      report({{device_, boot},
              0,
              std::max<Seq>(start.entries, 1) - 1,
              std::nullopt,
              FindingKind::overlap,
              fmt::format("by its issuer's own signatures, this start ran at the same time as start {}",
                          to_hex(other_boot))});
      break;
    }
  }
}

void Starts::report_uncovered(MeshTime horizon, const Report& report) const {
  if (archive_.roster()->entry(device_).value_or(RosterEntry{.collector = true}).collector) return;
  const bool disk = !own_disk_.empty() || std::any_of(starts_.begin(), starts_.end(), [](const auto& each) {
    return each.second.last_private_trail.has_value();
  });
  bool reported = false;
  for (const auto& [boot, start] : starts_) {
    if (start.covered() || (start.entries == 0 && (!disk || boot == 0))) continue;
    reported = true;
    Finding finding{{device_, boot}, start.entries, kMaxSeq};
    finding.kind = disk ? FindingKind::uncovered : FindingKind::missing_disk;
    finding.detail = fmt::format("{}, and no copy or checkpoint covers what it may have stamped from here on",
                                 disk ? "its disk was not read after this" : "its own disk is not here");
    finding.when.earliest = start.last_stamped.value_or(MeshTime{});
    report(std::move(finding));
  }
  if (reported) return;
  if (disk) {
    if (!last_seen_) return;
    // A device that is alone goes on leaving trails, with no time in them.
    const MeshTime ran_until = last_seen_->interval.value_or(kAllTime).earliest + trails_since_ * kTrailGap;
    if (ran_until + kLongestSilence >= horizon) return;
    const MeshTime last =
        (is_dated(*last_seen_, astray_) ? reach_of(*last_seen_) : std::nullopt).value_or(kAllTime).earliest;
    return report(
        {.log = {device_},
         .kind = FindingKind::uncovered,
         .detail = "its logs end well before the others': it had stopped, or its disk was not read again",
         .when = {last, kAllTime.latest}});
  }
  report({.log = {device_},
          .kind = FindingKind::missing_disk,
          .detail = "its own disk is not here, so it may have made stamps that nobody copied"});
}

}  // namespace meshtime::inquiry
