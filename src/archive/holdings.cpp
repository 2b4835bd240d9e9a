#include "archive/holdings.h"

namespace meshtime::archive {
namespace {

void count(Volume& volume, const LogId& log, const RangeSet& places, ArchiveTally& tally,
           bool with_signatures) {
  const auto on_entry = [&](const Entry& entry) {
    tally.add_entry(entry.seq);
    if (with_signatures) tally.add_signature(entry.seq, entry.signature);
  };
  for (const auto& [first, end] : places.ranges()) {
    volume.walk({log, first, end},
                {.on_entry = on_entry, .on_receipt = [&](const Receipt& each) { tally.add_receipt(each); }});
  }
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
    if (known == logs_.end()) continue;
    Volume volume(now, log.device);
    count(volume, log, places - known->second.settled, known->second.rest, false);
  }
  snapshot_ = std::move(now);
  cursor_ = cursor;
  edition_ = edition;
  return touched;
}

LogHolding Holdings::holding(const LogId& log, RangeSet::Range reread) {
  Volume volume(snapshot_, log.device);
  // What was read in part says nothing of the rest, so it is put back only in the end.
  auto remembered = logs_.extract(log);
  Known known = remembered ? std::move(remembered.mapped()) : Known();
  if (!remembered) {
    const Volume::Listed listed = volume.listed()[log];
    // Nobody asks about the receipts of a journal.
    known = {log.stream == Stream::stamps ? listed.settled : listed.held, listed.retired};
    count(volume, log, (listed.held | listed.open) - known.settled, known.rest, false);
  }
  if (reread.first < reread.end) {
    known.settled.remove(reread);
    known.rest.forget(reread);
    count(volume, log, RangeSet(reread), known.rest, true);
  }
  LogHolding holding = known.rest.holding(log, reread);
  known.rest.drop_signatures();
  holding.held = holding.held | known.settled;
  holding.retired = known.retired - holding.held;
  holding.held = holding.held | holding.retired;
  if (!holding.held.empty()) logs_[log] = std::move(known);
  return holding;
}

}  // namespace meshtime::archive
