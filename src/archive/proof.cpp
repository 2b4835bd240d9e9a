#include "archive/proof.h"

#include <algorithm>

#include "archive/volume.h"
#include "host/os/medium.h"

namespace meshtime::archive {
namespace {

/// Only the files that bear on the places, with the shelved ones among them.
SnapshotPtr files_for(Upkeep& upkeep, const Places& places) {
  const SnapshotPtr now = upkeep.from_disk(places);
  Snapshot files{.opens = now->opens};
  for (auto segment : now->segments) {
    if (!segment->bears_on(places)) continue;
    if (segment->is_retired()) {
      // Its shelf may have been moved since.
      if (const std::filesystem::path shelf = segment->shelf();
          shelf.empty() || (is_in_memory(shelf) && !is_in_memory(segment->file(kListEnding))))
        continue;
      segment = segment->shelved();
      segment->make_durable();
      segment->forget_pages();
    }
    if (!segment->is_retired() && !segment->health().damaged) files.segments.push_back(segment);
  }
  return std::make_shared<const Snapshot>(std::move(files));
}

/// What was salvaged from a file that turns out to be damaged is no proof, so it is read again without that.
template <class Read>
auto from_sound_files(SnapshotPtr files, const Read& read) {
  while (true) {
    auto found = read(files);
    Snapshot sound = *files;
    if (std::erase_if(sound.segments, [](const auto& each) { return each->health().damaged; }) == 0)
      return found;
    files = std::make_shared<const Snapshot>(std::move(sound));
  }
}

bool has_pack(const SnapshotPtr& files, const Items& pack) {
  const auto first = parse_place(pack.front().key);
  const auto last = parse_place(pack.back().key);
  Volume volume(files, log_in(pack.front().key).device);
  if (Table{pack.front().key[0]} == Table::checkpoints) {
    return std::ranges::all_of(pack, [&](const Item& item) {
      const auto checkpoint = decode_checkpoint(item.value);
      return !checkpoint ||
             std::ranges::count(volume.items(keys_under(checkpoint_keys(*checkpoint)[0], SIZE_MAX)),
                                item.value, &Item::value) > 0;
    });
  }
  if (!first || !last) return true;
  Items both = volume.items(place_range(first->log, first->seq, last->seq + 1, SIZE_MAX));
  const std::size_t held = both.size();
  for (const Item& item : pack) {
    const auto entry = entry_of(item);  // Of two for one place, either may have come first.
    both.push_back(entry ? item_of(*entry) : item);
  }
  settle(both);
  return both.size() == held;
}

}  // namespace

Places proven_among(Upkeep upkeep, const Places& places, const std::function<void()>& step) {
  return from_sound_files(files_for(upkeep, places), [&](const SnapshotPtr& files) {
    Places found;
    const auto take = [&](const Entry& entry) {
      found[entry.log].add({entry.seq, entry.seq + 1});
      step();
    };
    for (const auto& [log, seqs] : places) Volume(files, log.device).walk(log, seqs, {.on_entry = take});
    return found;
  });
}

bool proves_all(Upkeep upkeep, const std::vector<Items>& packs) {
  Places places;
  for (const Items& pack : packs) {
    for (const Item& item : pack) {
      if (const auto seq = Arrival{.key = item.key}.place(); seq && *seq <= kMaxSeq)
        places[log_in(item.key)].add({*seq, *seq + 1});
    }
  }
  return from_sound_files(files_for(upkeep, places), [&](const SnapshotPtr& files) {
    return std::ranges::all_of(packs, [&](const Items& pack) { return has_pack(files, pack); });
  });
}

}  // namespace meshtime::archive
