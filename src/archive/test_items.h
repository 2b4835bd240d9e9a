// What the archive's seeded tests share.
#pragma once

#include <cstdlib>

#include "archive/volume.h"
#include "common/base/random.h"
#include "common/base/text.h"

namespace meshtime::archive {

using Keys = std::set<std::string>;

inline std::uint64_t seeds_wanted(std::uint64_t usual) {
  const char* given = std::getenv("MESHTIME_SEEDS");  // NOLINT(concurrency-mt-unsafe): nothing sets it.
  return parse_number<std::uint64_t>(given != nullptr ? given : "").value_or(usual);
}

/// Its evidence does not compress.
inline Item item_at(DeviceId device, Seq seq) {
  Random random(seq * 10 + device);
  Bytes evidence(300);
  for (std::uint8_t& byte : evidence) byte = static_cast<std::uint8_t>(random.below(256));
  return item_of(Entry{.log = {device, 7},
                       .seq = seq,
                       .parts = {std::make_shared<const Bytes>(evidence)},
                       .stamps = {{sha256(evidence), {.boot = 7}, {0}}}});
}

/// A commit's worth, of two devices.
inline Items drawn_items(Random& random, std::int64_t places) {
  Items items;
  for (auto left = 1 + random.below(40); left > 0; --left)
    items.push_back(item_at(static_cast<DeviceId>(random.below(2)), static_cast<Seq>(random.below(places))));
  return items;
}

inline Keys entries_in(const SnapshotPtr& files) {
  Keys keys;
  for (const DeviceId device : files->devices()) {
    for (const Item& item : Volume(files, device).items({.to = {0xFF}, .limit = SIZE_MAX}))
      keys.insert(to_hex(item.key));
  }
  return keys;
}

}  // namespace meshtime::archive
