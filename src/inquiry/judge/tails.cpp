#include "inquiry/judge/tails.h"

#include <fmt/core.h>

#include "common/base/wide.h"
#include "inquiry/judge/clean_stop.h"
#include "inquiry/order.h"
#include "inquiry/selection.h"

namespace meshtime::inquiry {

Activity activity_of(Rows& volume, DeviceId device) {
  Activity found;
  const auto take = [&](const Entry& entry) {
    const auto span = dated_span(entry, false);
    if (!span) return;
    // Devices are stopped one after another, so a trail counts only well after the rest.
    const Interval<MeshTime> surely = entry.stamps.empty()
                                          ? Interval<MeshTime>{{kMaxTime}, span->earliest - kDisorder}
                                          : Interval<MeshTime>{span->latest, span->earliest};
    found.stamping = surely.hull(found.stamping.value_or(surely));
    found.reached = std::max(found.reached, span->earliest);
    for (const Trail& trail : trails_in(entry))
      found.reached = std::max(found.reached, rough_interval(trail.answer).value_or(*span).earliest);
  };
  for (const LogSpan& span : volume.logs(device)) {
    // A journal may end with a head, which has no trail.
    for (const Seq seq : {span.first, std::max<Seq>(span.end, 2) - 2})
      volume.walk({span.log, seq, seq + 2}, {.on_entry = take});
  }
  return found;
}

Tails::Tails(RosterPtr roster, DeviceId device, std::vector<LogSpan> own_disk, bool astray)
    : roster_(std::move(roster)), device_(device), own_disk_(std::move(own_disk)), astray_(astray) {}

MeshTime Tails::note(const Answer& answer, Start& start) const {
  start.first_reading = std::min(start.first_reading, answer.counter);
  const auto reach = is_dated(answer, astray_) ? reach_of(answer) : std::nullopt;
  if (!reach) return {};
  const Wide first = Wide{reach->earliest.ns} - answer.counter.ns + start.first_reading.ns;
  const Interval<MeshTime> known = start.began.value_or(*reach);
  start.began = {std::min(known.earliest, MeshTime{static_cast<Nanos>(std::max<Wide>(first, 0))}),
                 std::min(known.latest, reach->latest)};
  start.ran_until = std::max(start.ran_until, reach->earliest);
  return reach->earliest;
}

void Tails::take(const Entry& entry) {
  Start& start = starts_[entry.log.boot];
  for (const Stamp& stamp : entry.stamps)
    start.stamped_until = std::max(start.stamped_until, note(stamp.answer, start));
  MeshTime date;
  for (const Trail& trail : trails_in(entry)) date = std::max(date, note(trail.answer, start));
  has_disk_ = has_disk_ || shows_own_disk(entry);
  for (const Note& each : entry.notes) {
    const auto head = entry.log.stream == Stream::journal ? decode_head(each) : std::nullopt;
    if (!head) continue;
    start.head = head;
    start.head_at = entry.seq;
    // A span selects by either time, so the earlier counts.
    if (const MeshTime truth{head->true_time.ns}; truth > MeshTime{}) {
      date = head->mesh_time > MeshTime{} ? std::min(head->mesh_time, truth) : truth;
    } else if (!astray_) {
      date = std::max(date, head->mesh_time);
    }
    if (date == MeshTime{}) continue;
    start.began = start.began.value_or(Interval<MeshTime>{date, std::max(date, head->mesh_time)});
    start.ran_until = std::max(start.ran_until, date);
    start.signed_until = date;
    start.dated_at = entry.seq;
  }
  for (const Head& head : entry.follows) starts_[head.boot].followers.insert(entry.log.boot);
}

void Tails::take_again(const LogId& log, const Start& seen, const std::vector<Head>& follows) {
  Start& start = starts_[log.boot];
  // Its stamps are taken before its journal, and there may be more of them by now.
  const Start now = std::exchange(start, seen);
  start.followers = now.followers;
  start.ran_until = std::max(start.ran_until, now.ran_until);
  start.stamped_until = std::max(start.stamped_until, now.stamped_until);
  if (const auto& began = now.began) {
    const Interval<MeshTime> then = seen.began.value_or(*began);
    start.began = {std::min(then.earliest, began->earliest), std::min(then.latest, began->latest)};
  }
  for (const Head& head : follows) starts_[head.boot].followers.insert(log.boot);
}

std::map<BootId, Seq> Tails::settle(Rows& volume) {
  const Verifier verifier(roster_);
  std::map<BootId, Seq> sizes;
  for (auto& [boot, start] : starts_) {
    for (const Seq seq : start.head ? std::set{start.head_at, start.signed_until > MeshTime{} ? start.dated_at
                                                                                              : start.head_at}
                                    : std::set<Seq>()) {
      if (const auto entry = volume.entry({device_, boot, Stream::journal}, seq);
          entry && is_signed(verifier, *entry))
        continue;
      start.head.reset();
      start.signed_until = {};
    }
    if (start.head) sizes[boot] = start.head->size;
  }
  return sizes;
}

void Tails::attest(BootId boot, Seq size) { starts_[boot].entries = std::max(starts_[boot].entries, size); }

bool Tails::was_on_own_disk(const LogSpan& span) const {
  return std::ranges::any_of(own_disk_, [&](const LogSpan& own) {
    return own.log == span.log && own.first < span.end && span.first < own.end;
  });
}

Seq Tails::end_on_own_disk(const LogId& log) const {
  Seq end = 0;
  for (const LogSpan& own : own_disk_) end = std::max(end, own.log == log ? own.end : 0);
  return end;
}

MeshTime Tails::end_of(const Start& start) const {
  MeshTime end = kAllTime.latest;
  for (const auto& [boot, other] : starts_) {
    if (other.began && (start.followers.contains(boot) || (start.began && other.ran_until > start.ran_until &&
                                                           other.began->latest > start.ran_until)))
      end = std::min(end, other.began->latest);
  }
  return std::max(end, start.ran_until);
}

bool Tails::was_cut_short(BootId boot) const {
  const Start start = seen_of(boot);
  return !start.has(SignedHead::Occasion::closing) &&
         (!start.followers.empty() || end_of(start) != kAllTime.latest ||
          (has_disk_ && !start.has(SignedHead::Occasion::asked)));
}

Finding Tails::tail_of(BootId boot, const Start& start, MeshTime last_stamp) const {
  const MeshTime from =
      std::max({start.began.value_or(kAllTime).earliest, start.stamped_until, start.signed_until});
  Finding tail{.log = {device_, boot},
               .first = start.entries,
               .last = kMaxSeq,
               .kind = has_disk_ ? FindingKind::uncovered : FindingKind::missing_disk,
               .when = {from, std::max(from, end_of(start))}};
  const bool is_last = tail.when.latest == kAllTime.latest;
  if (start.has(SignedHead::Occasion::closing)) {
    tail.detail = kStoppedCleanly;
    if (!is_last || from >= last_stamp) tail.kind = FindingKind::past_head;
  } else if (start.has(SignedHead::Occasion::asked) && is_last) {
    tail.detail = "it was read this far while it ran, and may have stamped since";
    if (from >= last_stamp) tail.kind = FindingKind::past_head;
  } else {
    tail.detail = fmt::format("{}nothing signed says that this log ended here",
                              has_disk_ ? "" : "its own disk is not here, and ");
  }
  return tail;
}

void Tails::report(const std::optional<Interval<MeshTime>>& stamping, const Report& report) const {
  if (roster_->entry(device_).value_or(RosterEntry{.collector = true}).collector) return;
  Finding unseen{.log = {device_}, .kind = has_disk_ ? FindingKind::uncovered : FindingKind::missing_disk};
  for (const auto& [boot, start] : starts_) {
    if (start.began) unseen.when.latest = std::min(unseen.when.latest, start.began->earliest);
  }
  const bool is_dated = unseen.when.latest < kAllTime.latest;
  for (const auto& [boot, start] : starts_) {
    // The time around a closed log that has no date is told of with the starts that have one.
    if (start.began || !is_dated || !start.has(SignedHead::Occasion::closing))
      report(tail_of(boot, start, stamping ? stamping->latest : MeshTime{}));
  }
  // A disk that was replaced looks like one that was new.
  if (!is_dated && !starts_.empty()) return;
  if (is_dated && (!stamping || unseen.when.latest <= stamping->earliest + kDisorder))
    unseen.kind = FindingKind::past_head;
  unseen.detail = unseen.kind == FindingKind::missing_disk
                      ? "its own disk is not here, so it may have made stamps that nobody copied"
                      : "no start of it is known, but it may have run with another disk";
  report(std::move(unseen));
}

}  // namespace meshtime::inquiry
