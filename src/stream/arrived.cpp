#include "stream/arrived.h"

#include <atomic>

#include "host/os/workers.h"
#include "inquiry/intake/absent.h"
#include "inquiry/names.h"
#include "inquiry/order.h"
#include "inquiry/timeline/start_order.h"
#include "inquiry/volume.h"

namespace meshtime::stream {
namespace {

std::vector<Arrived> stamps_of(const Entry& entry, Verifier& verifier, const Roster& roster,
                               const inquiry::CoverBook& covers, std::optional<std::size_t> only = {}) {
  std::vector<Arrived> stamps;
  std::optional<SignatureCheck> signature;
  const auto shared = std::make_shared<const Entry>(entry);
  for (std::size_t index = 0; index < entry.stamps.size(); ++index) {
    if (only.value_or(index) != index) continue;
    Arrived& each = stamps.emplace_back(Arrived{.id = {entry.log, entry.seq, index},
                                                .issuer = inquiry::issuer_now(entry, roster),
                                                .stamp = entry.stamps[index],
                                                .entry = shared});
    const auto capture = capture_of(entry, each.id.index);
    each.start = capture ? capture->boot : entry.log.boot;
    try {
      if (!signature) signature = covers.check_entry(verifier, entry);
      verifier.check_stamp(entry, each.id.index);
      each.signature = signature;
    } catch (const NotProven& failure) {
      each.stamp.answer = {};
      each.verdict.add(failure.what(), true);
    }
  }
  for (const auto& [name, id] : signature ? keyed_stamps(entry) : std::vector<KeyedStamp>()) {
    if (only.value_or(id.index) == id.index) stamps[only ? 0 : id.index].names.push_back(name);
  }
  return stamps;
}

bool is_sound(const Arrived& stamp) { return stamp.signature && !stamp.signature->disowned; }

/// The entries of each damaged file whose arrivals can still be read.
using Readable = std::map<const archive::Segment*, archive::Places>;

Readable readable_before(const archive::Snapshot& files, std::uint64_t count) {
  Readable all;
  for (const auto& segment : files.segments) {
    if (segment->name().end >= count || !segment->health().damaged) continue;
    archive::Places& places = all[segment.get()];
    if (segment->is_retired()) continue;
    for (auto some = segment->arrivals_after(segment->name().first); !some.empty();
         some = segment->arrivals_after(some.back().cursor.count)) {
      for (const archive::Arrival& each : some) {
        if (const auto seq = each.place(); seq && each.is_entry()) places[each.log()].add({*seq, *seq + 1});
      }
    }
  }
  return all;
}

/// An entry may arrive again, once its segment is retired or has lost it. It counts in the first file that
/// has it.
class FirstFiles {
 public:
  /// For the arrivals of the file that has `count`.
  FirstFiles(const archive::Snapshot& files, const Readable& readable, std::uint64_t count, DeviceId device) {
    for (const auto& segment : files.segments) {
      const auto damaged = readable.find(segment.get());
      if (segment->name().first >= count) continue;
      const bool is_own = segment->name().end >= count;
      if (is_own && (segment->is_retired() || (segment->cover().mendings == 0 && !segment->health().damaged)))
        continue;
      archive::Places& places = !is_own ? earlier_ : mended_ ? *mended_ : mended_.emplace();
      for (const auto listing = segment->listing(device); const archive::Run& run : *listing) {
        const LogId log = archive::log_in(run.first_key);
        // A damaged file has given only those of which it has both the row and the arrival.
        const RangeSet given = damaged == readable.end()       ? run.held
                               : damaged->second.contains(log) ? run.held & damaged->second.at(log)
                                                               : RangeSet();
        for (const RangeSet::Range range : given.ranges()) places[log].add(range);
      }
    }
  }

  bool counts_elsewhere(const Entry& entry) {
    return earlier_[entry.log].contains(entry.seq) || (mended_ && !(*mended_)[entry.log].contains(entry.seq));
  }

 private:
  archive::Places earlier_;
  std::optional<archive::Places> mended_;  ///< What that file has, if it may have lost any.
};

/// How many of these counts, which have no arrival, may have been of events.
std::uint64_t left_out(const archive::Snapshot& files, RangeSet counts) {
  for (const auto& segment : files.segments) {
    if (segment->is_retired() && segment->name().end > counts.first() && segment->name().first < counts.end())
      counts.remove({segment->end_of_stamps(), segment->name().end});
  }
  return counts.count();
}

std::uint64_t mended_among(const archive::Snapshot& files, const RangeSet& counts) {
  std::uint64_t mended = 0;
  for (const auto& segment : files.segments) {
    if (!segment->is_retired() && segment->cover().mendings > 0 && !segment->health().damaged)
      mended += (counts & RangeSet(segment->name().first, segment->name().end)).count();
  }
  return mended;
}

bool came_first(const Arrived& one, const Arrived& other, inquiry::StartOrder& starts) {
  std::set<StampId> read;
  if (one.start != other.start)
    return starts.is_before({one.start, one.id.seq, {one.stamp.answer}},
                            {other.start, other.id.seq, {other.stamp.answer}}, read);
  return inquiry::compare({.device = 0, .answer = one.stamp.answer},
                          {.device = 1, .answer = other.stamp.answer})
             .order == inquiry::Order::before;
}

}  // namespace

Batch read_batch(const inquiry::Archive& archive, archive::Cursor after, std::size_t threads,
                 const inquiry::CoverBook& covers, Entries wanted) {
  const std::vector<archive::Arrival> arrivals = archive.snapshot()->arrivals_after(after);
  std::map<DeviceId, std::vector<std::size_t>> by_device;
  for (std::size_t each = 0; each < arrivals.size(); ++each) {
    if (const LogId log = arrivals[each].log(); arrivals[each].is_entry() && log.stream == Stream::stamps)
      by_device[log.device].push_back(each);
  }
  const std::vector shares(by_device.begin(), by_device.end());
  std::vector<std::vector<Arrived>> entries(arrivals.size());
  const Readable readable =
      shares.empty() ? Readable() : readable_before(*archive.snapshot(), arrivals[0].cursor.count);
  std::atomic<std::uint64_t> unreadable = 0;
  run_jobs(threads, shares.size(), [&](std::size_t job) {
    archive::Volume volume = archive.volume(shares[job].first);
    Verifier verifier(archive.roster());
    std::map<std::size_t, std::optional<Entry>> read;
    for (const std::size_t each : shares[job].second) read.emplace(each, volume.entry_of(arrivals[each]));
    // Only now is any damage to them known.
    FirstFiles files(*archive.snapshot(), readable, arrivals[0].cursor.count, shares[job].first);
    for (const auto& [each, entry] : read) {
      if (entry && wanted == Entries::with_keys && keyed_stamps(*entry).empty()) continue;
      if (entry && files.counts_elsewhere(*entry) && arrivals[each].key == entry_key(entry->log, entry->seq))
        continue;
      entry ? void(entries[each] = stamps_of(*entry, verifier, *archive.roster(), covers))
            : void(++unreadable);
    }
  });

  Batch batch{.start = after, .end = after, .skipped = unreadable};
  RangeSet passed;
  for (std::size_t each = 0; each < arrivals.size(); ++each) {
    const auto& [cursor, key] = arrivals[each];
    for (Arrived& stamp : entries[each]) {
      const std::size_t done = stamp.id.index + 1;
      stamp.position =
          done == entries[each].size() ? Position{cursor} : Position{batch.end, {done, cursor.salt}};
      stamp.count = cursor.count;
      stamp.is_fork = key != entry_key(stamp.id.log, stamp.id.seq);
      batch.stamps.push_back(std::move(stamp));
    }
    if (Table{key[0]} == inquiry::kAbsentTriesTable) {
      archive::Volume volume = archive.volume(arrivals[each].log().device);
      inquiry::each_absent_try(volume, keys_under(key, 1), [&](DeviceId issuer, const KeyedStamp& stamp) {
        batch.absent.emplace_back(issuer, stamp);
      });
    }
    passed.add({std::exchange(batch.end, cursor).count, cursor.count - 1});
  }
  if (const archive::Cursor end = arrivals.empty() ? archive.snapshot()->cursor() : after;
      end.count > after.count)
    passed.add({after.count, (batch.end = end).count});
  batch.mended = mended_among(*archive.snapshot(), passed);
  batch.skipped += left_out(*archive.snapshot(), std::move(passed));
  return batch;
}

std::vector<Arrived> look_up(const inquiry::Archive& archive, const inquiry::CoverBook& covers,
                             const std::vector<StampId>& ids) {
  std::vector<Arrived> found;
  Verifier verifier(archive.roster());
  for (auto id = ids.begin(); id != ids.end();) {
    const auto end = std::find_if(
        id, ids.end(), [&](const StampId& each) { return each.log != id->log || each.seq != id->seq; });
    const auto entry = archive.volume(id->log.device).entry(id->log, id->seq);
    std::optional<std::size_t> only;
    if (end - id == 1) only = id->index;
    for (Arrived& each :
         entry ? stamps_of(*entry, verifier, *archive.roster(), covers, only) : std::vector<Arrived>()) {
      if (std::find(id, end, each.id) != end) found.push_back(std::move(each));
    }
    id = end;
  }
  return found;
}

void heed_rival(const inquiry::Archive& archive, const inquiry::CoverBook& covers, const StampId& rival,
                Arrived& event) {
  if (rival.log == event.id.log && rival >= event.id) return;
  // Another consumer may have entered one that is newer than this one's view.
  archive::Volume theirs(archive.store().snapshot(), rival.log.device, archive.roster());
  std::string how = " is not in this archive, and may have come first";
  if (const auto entry = theirs.entry(rival.log, rival.seq)) {
    Verifier verifier(archive.roster());
    const auto stamp_at = [&](const Entry& each, std::size_t index) {
      return stamps_of(each, verifier, *archive.roster(), covers, index).at(0);
    };
    if (rival.index >= entry->stamps.size()) return;
    const Arrived other = stamp_at(*entry, rival.index);
    if (!is_sound(other) || other.issuer != event.issuer ||
        std::ranges::find_first_of(other.names, event.names) == other.names.end())
      return;
    archive::Volume ours = archive.volume(event.id.log.device);
    inquiry::StartOrder starts(
        {{rival.log, &theirs}, {event.id.log, &ours}},
        [&](const Entry& each, std::size_t index) { return is_sound(stamp_at(each, index)); });
    if (came_first(other, event, starts)) {
      how = " came first";
    } else if (other.start != event.start && !came_first(event, other, starts)) {
      how = " cannot be ordered against it, and may have come first";
    } else {
      return;
    }
  }
  event.verdict.add("its try " + to_string(rival) + how, event.start == event.id.log.boot);
}

}  // namespace meshtime::stream
