// The bodies of the letters by which a device gets entries back. Each starts with the asker's present boot,
// so that an old answer cannot be replayed.
#pragma once

#include "device/lineage/items.h"

namespace meshtime {

inline constexpr std::size_t kMaxAnswered = 48;
inline constexpr std::size_t kMaxInventory = 64;
inline constexpr std::size_t kMaxSupplied = 12;

struct Query {
  BootId boot = 0;
  std::uint64_t serial = 0;
  std::vector<DeviceId> answered;  ///< These need not answer again.
};

struct Inventory {
  struct Held {
    BootId log = 0;
    Seq end = 0;
    Seq end_at_start = 0;  ///< What the holder found on its disk when it started.
  };
  BootId boot = 0;
  BootId holder_boot = 0;
  std::vector<Held> logs;  ///< Most recently written first.
};

struct Fetch {
  BootId boot = 0;
  std::uint64_t serial = 0;
  LogId log;
  RangeSet::Range span;
};

struct Supply {
  BootId boot = 0;
  std::uint64_t serial = 0;
  Seq next = 0;  ///< The holder has nothing else before this place.
  ByteView batch;
};

Bytes encode(const Query& query);
Bytes encode(const Inventory& inventory);
Bytes encode(const Fetch& fetch);
Bytes encode(const Supply& supply);

std::optional<Query> decode_query(ByteView body);
std::optional<Inventory> decode_inventory(ByteView body);
std::optional<Fetch> decode_fetch(ByteView body);
std::optional<Supply> decode_supply(ByteView body);

}  // namespace meshtime
