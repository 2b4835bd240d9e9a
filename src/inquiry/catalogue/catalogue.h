// Says where in a large archive to look for a span, a digest or a retry key, and keeps what was found in the
// logs so far. It only ever points to entries: those are read from the archive and verified as always.
#pragma once

#include "inquiry/catalogue/memo_file.h"

namespace meshtime::inquiry {

/// While one lives, other commands of the same user wait before they bring it up to date. Safe from any
/// thread.
class Catalogue {
 public:
  /// About `kBlockPlaces` places of a log of stamps.
  struct Block {
    RangeSet::Range places;
    Interval<Counter> readings;
    Interval<MeshTime> reach;
    std::uint64_t undated = 0;
  };

  /// Null if the archive is small, or the user has no cache.
  static std::unique_ptr<Catalogue> of(const Archive& archive);
  Catalogue(const Archive& archive, std::unique_ptr<MemoFile> file)
      : archive_(archive), file_(std::move(file)) {}

  [[nodiscard]] MemoFile& file() const { return *file_; }
  /// Indexes these places, or all, and drops the bookmarks that lie past them.
  void take(const std::optional<archive::Places>& news, std::size_t threads) const;

  // Each of these may name more places than it must.

  /// Those whose entries an excerpt of that span may need, but for the tries of retry keys.
  [[nodiscard]] archive::Places during(Stream stream, Interval<MeshTime> span) const;
  [[nodiscard]] archive::Places with_digest(const Digest& digest) const;
  /// Those of the device's with a stamp whose event has another try.
  [[nodiscard]] archive::Places with_tries(DeviceId device) const;
  /// Those that have undated stamps, or reach into the span. For `astray`, see `FlagBook::is_astray`.
  [[nodiscard]] std::vector<Block> blocks(const LogId& log, bool astray, Interval<MeshTime> span) const;
  [[nodiscard]] std::vector<Block> undated_blocks(const LogId& log, bool astray) const;
  /// Those with any of these readings.
  [[nodiscard]] RangeSet at_readings(const LogId& log, Interval<Counter> readings) const;
  /// How many stamps of each device are not `is_dated`.
  [[nodiscard]] std::map<DeviceId, std::uint64_t> undated(bool astray) const;

 private:
  void take(Rows& volume, const LogId& log, const RangeSet& places) const;
  void index(const Entry& entry, const MemoFile::Value& log) const;

  const Archive& archive_;
  std::unique_ptr<MemoFile> file_;
};

/// Every place of each of the device's logs of one kind.
archive::Places all_places(Rows& volume, DeviceId device, Stream stream);
/// With no list of news, all is new.
inline bool has_news(const std::optional<archive::Places>& news, DeviceId device) {
  return !news || news->lower_bound({device}) != news->lower_bound({device + 1});
}
/// Adds those of one device.
void add_places(archive::Places& places, const archive::Places& more, DeviceId device);

}  // namespace meshtime::inquiry
