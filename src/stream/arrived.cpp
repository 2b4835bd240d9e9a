#include "stream/arrived.h"

#include <atomic>

#include "host/os/workers.h"
#include "inquiry/names.h"
#include "inquiry/volume.h"

namespace meshtime::stream {
namespace {

std::vector<Arrived> stamps_of(const Entry& entry, Verifier& verifier, const Roster& roster) {
  std::vector<Arrived> stamps;
  std::optional<SignatureCheck> signature;
  for (const Stamp& stamp : entry.stamps) {
    Arrived& each = stamps.emplace_back(Arrived{.id = {entry.log, entry.seq, stamps.size()},
                                                .issuer = inquiry::issuer_now(entry, roster),
                                                .stamp = stamp});
    try {
      if (!signature) signature = verifier.check_signature(entry);
      verifier.check_stamp(entry, each.id.index);
      each.in_doubt = signature->disowned;
      each.caution = signature->disowned ? describe_disowned(entry.log.device) : signature->caution;
    } catch (const NotProven& failure) {
      each.stamp.answer = {};
      each.caution = failure.what();
      each.in_doubt = true;
    }
  }
  for (const auto& [name, id] : signature ? keyed_stamps(entry) : std::vector<KeyedStamp>())
    stamps[id.index].names.push_back(name);
  return stamps;
}

/// An entry whose segment is retired may arrive again, as from a second gateway.
archive::Places arrived_before(const archive::Snapshot& files, std::uint64_t count, DeviceId device) {
  archive::Places places;
  for (const auto& segment : files.segments) {
    if (segment->name().end >= count || segment->health().damaged) continue;
    for (const auto listing = segment->listing(device); const archive::Run& run : *listing) {
      for (const RangeSet::Range range : run.held.ranges()) places[archive::log_in(run.first_key)].add(range);
    }
  }
  return places;
}

}  // namespace

Batch read_batch(const inquiry::Archive& archive, archive::Cursor after, std::size_t threads) {
  const std::vector<archive::Arrival> arrivals = archive.snapshot()->arrivals_after(after);
  std::map<DeviceId, std::vector<std::size_t>> by_device;
  for (std::size_t each = 0; each < arrivals.size(); ++each) {
    if (const LogId log = arrivals[each].log(); arrivals[each].is_entry() && log.stream == Stream::stamps)
      by_device[log.device].push_back(each);
  }
  const std::vector shares(by_device.begin(), by_device.end());
  std::vector<std::vector<Arrived>> entries(arrivals.size());
  std::atomic<std::uint64_t> unreadable = 0;
  run_jobs(threads, shares.size(), [&](std::size_t job) {
    archive::Volume volume = archive.volume(shares[job].first);
    Verifier verifier(archive.roster());
    archive::Places told = arrived_before(*archive.snapshot(), arrivals[0].cursor.count, shares[job].first);
    for (const std::size_t each : shares[job].second) {
      const auto entry = volume.entry_of(arrivals[each]);
      if (entry && told[entry->log].contains(entry->seq) &&
          arrivals[each].key == entry_key(entry->log, entry->seq))
        continue;
      entry ? void(entries[each] = stamps_of(*entry, verifier, *archive.roster())) : void(++unreadable);
    }
  });

  Batch batch{.end = after, .skipped = unreadable};
  for (std::size_t each = 0; each < arrivals.size(); ++each) {
    const auto& [cursor, key] = arrivals[each];
    for (Arrived& stamp : entries[each]) {
      const std::size_t done = stamp.id.index + 1;
      stamp.position =
          done == entries[each].size() ? Position{cursor} : Position{batch.end, {done, cursor.salt}};
      stamp.is_fork = key != entry_key(stamp.id.log, stamp.id.seq);
      batch.stamps.push_back(std::move(stamp));
    }
    batch.skipped += cursor.count - std::exchange(batch.end, cursor).count - 1;
  }
  return batch;
}

}  // namespace meshtime::stream
