// What a segment holds of each device. It is kept in a file of its own, so that it still tells of a segment
// that is damaged, lost or retired. It is only an index, and can be made again from the segment.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "archive/pack.h"
#include "device/log/store/range_set.h"

namespace meshtime::archive {

/// A segment's share of one shelf.
struct Run {
  Bytes first_key;
  Bytes last_key;
  std::uint64_t bytes = 0;  ///< As stored.
  RangeSet held;            ///< The places that have an entry.
  Bytes thin;               ///< See `thin_places`. Few readers want it.

  friend bool operator==(const Run&, const Run&) = default;
};

/// A place in a log of stamps of which a run has something, but not an entry that two holders' receipts date.
struct ThinPlace {
  Seq seq = 0;
  std::map<DeviceId, bool> holders;  ///< Whose receipts it has, and whether any of them dates the entry.
};
void thin_places(const Run& run, const std::function<void(const ThinPlace&)>& visit);

/// Of one device, in order.
using Listing = std::vector<Run>;
using Listings = std::map<DeviceId, Listing>;

/// What the list says of the whole segment.
struct Cover {
  std::int64_t closed_s = 0;  ///< When the last of it had arrived, in POSIX seconds by its host's clock.
  std::uint64_t mendings = 0;
  RangeSet devices;
  std::set<std::string> replaces;  ///< The names of files that it holds all of.
};

/// Whether some keys of one shelf, from the first to the last, may be about any of these places.
bool may_bear_on(const Bytes& first_key, const Bytes& last_key, const LogId& log, const RangeSet& places);

/// Of any number of ranges.
void write_ranges(Writer& out, const RangeSet& set);
RangeSet read_ranges(Reader& in);

Bytes encode_listing(const Listing& listing);
Bytes encode_cover(const Cover& cover);
/// These take untrusted bytes.
std::optional<Listing> decode_listing(ByteView bytes);
std::optional<Cover> decode_cover(ByteView bytes);

class Lister {
 public:
  /// Takes a segment's packs in order.
  void take(std::span<const Item> pack, std::size_t stored_bytes);
  Listings finish();

 private:
  void end_place();

  Listings listings_;
  Run* run_ = nullptr;
  std::optional<ThinPlace> place_;  ///< The last of that run so far, which may yet turn out not to be thin.
  Seq last_thin_ = 0;
};

}  // namespace meshtime::archive
