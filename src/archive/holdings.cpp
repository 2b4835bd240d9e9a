#include "archive/holdings.h"

namespace meshtime::archive {
namespace {

/// Reads these places afresh. Returns the signatures in `signed_span`.
EntrySignatures read_again(LogHolding& known, Volume volume, const RangeSet& places,
                           RangeSet::Range signed_span = {}) {
  ArchiveTally tally;
  const auto on_entry = [&](const Entry& entry) {
    tally.add_entry(entry.seq);
    if (signed_span.first < signed_span.end) tally.add_signature(entry.seq, entry.signature);
  };
  for (const auto& [first, end] : places.ranges()) {
    volume.walk({known.log, first, end},
                {.on_entry = on_entry, .on_receipt = [&](const Receipt& each) { tally.add_receipt(each); }});
  }
  LogHolding found = tally.holding(known.log, signed_span);
  // These sets grow with the archive's age, and most news only adds to their ends.
  const auto replace = [&](RangeSet& all, const RangeSet& there) {
    if (const RangeSet gone = (places & all) - there; !gone.empty()) all = all - gone;
    for (const RangeSet::Range range : there.ranges()) all.add(range);
  };
  replace(known.held, found.held);
  for (std::size_t marks = 0; marks < Thinness::kMarks; ++marks)
    replace(known.thin.lacking[marks], found.thin.lacking[marks]);
  return std::move(found.signatures);
}

LogHolding in_segments(const Snapshot& snapshot, const LogId& log) {
  RangeSet held;
  RangeSet retired;
  RangeSet settled;
  std::map<Seq, std::map<DeviceId, bool>> holders;
  for (const auto& segment : snapshot.segments) {
    const auto listing =
        segment->is_retired() ? segment->as_listed(log.device) : segment->listing(log.device);
    for (const Run& run : *listing) {
      if (log_in(run.first_key) != log) continue;
      for (const RangeSet::Range range : run.held.ranges())
        (segment->is_retired() ? retired : held).add(range);
      if (segment->is_retired()) continue;
      RangeSet thin;
      thin_places(run, [&](const ThinPlace& place) {
        thin.add({place.seq, place.seq + 1});
        for (const auto& [holder, dates] : place.holders) holders[place.seq][holder] |= dates;
      });
      for (const RangeSet rest = run.held - thin; const RangeSet::Range range : rest.ranges())
        settled.add(range);
    }
  }
  ArchiveTally tally;
  for (const RangeSet unsettled = held - settled; const auto& [first, end] : unsettled.ranges()) {
    for (Seq seq = first; seq < end; ++seq) {
      tally.add_entry(seq);
      for (const auto& [holder, dates] : holders[seq]) {
        Receipt receipt{.seq = seq, .holder = holder};
        if (dates) receipt.reading.age = 0;
        tally.add_receipt(receipt);
      }
    }
  }
  return {.log = log, .held = held, .thin = tally.holding(log).thin, .retired = retired};
}

LogHolding first_reading(const SnapshotPtr& snapshot, const LogId& log) {
  LogHolding known = in_segments(*snapshot, log);
  Volume volume(snapshot, log.device);
  read_again(known, volume, volume.in_open_files(log));
  return known;
}

}  // namespace

std::optional<Places> Holdings::follow(SnapshotPtr now) {
  const std::string edition = now->edition();
  const Cursor cursor = now->cursor();
  std::optional<Places> touched;
  if (!snapshot_) touched.emplace();
  if (snapshot_ && edition == edition_ && now->knows(cursor_)) touched = now->touched_since(cursor_);
  if (!touched || (snapshot_ && snapshot_->retired() != now->retired())) logs_.clear();
  for (const auto& [log, places] : touched.value_or(Places())) {
    const auto known = logs_.find(log);
    if (known != logs_.end()) read_again(known->second, {now, log.device}, places);
  }
  snapshot_ = std::move(now);
  cursor_ = cursor;
  edition_ = edition;
  return touched;
}

LogHolding Holdings::holding(const LogId& log, RangeSet::Range reread) {
  // What was read in part says nothing of the rest, so it is put back only in the end.
  auto remembered = logs_.extract(log);
  LogHolding known = remembered ? std::move(remembered.mapped()) : first_reading(snapshot_, log);
  EntrySignatures signatures = read_again(known, {snapshot_, log.device}, RangeSet(reread), reread);
  LogHolding holding = known;
  holding.signatures = std::move(signatures);
  holding.retired = known.retired - holding.held;
  holding.held = holding.held | holding.retired;
  if (!holding.held.empty()) logs_[log] = std::move(known);
  return holding;
}

}  // namespace meshtime::archive
